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

// A shardWait begins when a shard gets stuck.
type shardWait struct {
	since time.Duration
	// retried says that replicas have had the shard since triedAt, and it has not been found stuck again.
	retried bool
	triedAt time.Duration
}

// noteTry says that a replica is asked for the i-th shard.
func (j *job) noteTry(i int, now time.Duration) {
	if w, ok := j.waits[i]; ok && !w.retried {
		j.waits[i] = shardWait{since: w.since, retried: true, triedAt: now}
	}
}

// waitingSince returns when the wait for a job's i-th shard began, which is stuck now.
func (r *readRound) waitingSince(j *job, i int, now time.Duration) time.Duration {
	if j.waits == nil {
		j.waits = map[int]shardWait{}
	}
	w, ok := j.waits[i]
	if !ok {
		w = shardWait{since: r.began, retried: true, triedAt: r.began}
	}
	// It takes a few seconds to find a shard stuck whose nodes have just died, as the survivor holds the read until its lease ends.
	// A replica that held it for longer had taken it on, so this is a new fault.
	if w.retried && now-w.triedAt >= r.g.cfg.Timeout/2 {
		w.since = now
	}
	j.waits[i] = shardWait{since: w.since}
	// If another round has given the shard up since this query arrived, the query has been waiting for it all along, as behind
	// an identical one.
	if at, ok := r.g.gaveUp.Load(j.shards[i]); ok && r.arrived != 0 && at.(time.Duration) >= r.arrived {
		return r.arrived
	}
	return w.since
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
