package gather

import (
	"fmt"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
)

// A shard is stuck while it has no replica to ask. A round keeps trying it, since a failover takes seconds. Each shard has its
// own wait of Config.Timeout: what other shards do neither lengthens nor shortens that.

// A stuckShard is one that a round is waiting for.
type stuckShard struct {
	id    cluster.ShardID
	since time.Duration
	why   outcome
}

func (s stuckShard) err() error {
	if s.why.err != nil {
		return fmt.Errorf("no replica of shard %d answers (%w)", s.id, s.why.err)
	}
	return fmt.Errorf("no replica of shard %d is in sync and holds a read lease", s.id)
}

// waitingSince returns when the wait for a job's i-th shard began, which is stuck now.
func (r *readRound) waitingSince(j *job, i int, now time.Duration) time.Duration {
	if j.stuckSince == nil {
		j.stuckSince = map[int]time.Duration{}
	}
	if j.stuckSince[i] == 0 {
		j.stuckSince[i] = now
		// It takes a few seconds to find a shard stuck whose nodes have just died, as the survivor holds the read until its lease ends.
		if now-r.began < r.g.cfg.Timeout/2 {
			j.stuckSince[i] = r.began
		}
	}
	// If another round has given the shard up since this query arrived, the query has been waiting for it all along, as behind
	// an identical one.
	if at, ok := r.g.gaveUp.Load(j.shards[i]); ok && r.arrived != 0 && at.(time.Duration) >= r.arrived {
		return r.arrived
	}
	return j.stuckSince[i]
}

// waitOut schedules another try of the stuck shards. It refuses the query once the wait for any of them is over.
func (r *readRound) waitOut(stuck []stuckShard, now time.Duration) error {
	var refusal error
	var longest time.Duration
	for _, s := range stuck {
		waited := now - s.since
		longest = max(longest, waited)
		if waited < r.g.cfg.Timeout {
			continue
		}
		r.g.gaveUp.Store(s.id, now)
		if refusal == nil {
			refusal = fault.Refused("%w, and an answer without it would be partial", s.err())
		}
	}
	if refusal != nil || len(stuck) == 0 || r.retryAt != 0 {
		return refusal
	}
	r.retryAt = now + min(retryPause+longest/8, 5*retryPause)
	if !r.waiting {
		r.waiting = true
		r.retryAt = now + retryPause/4
		r.g.retries.Inc()
	}
	r.g.cfg.Source.Refresh()
	return nil
}
