package route

import (
	"cmp"
	"time"

	"github.com/cespare/xxhash/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/write/batch"
)

// Shards choose among the replicas of a pair (see package store/pair). A gateway only says which one a sample is from,
// and keeps two that send their backlogs from overtaking each other.
const (
	// backlogAge is the age of a sample beyond which something other than its sender's batching has held it up. Then the
	// writer's may be held up too.
	backlogAge = 7 * time.Second
	// replayAge is beyond any scrape's length, so a sample that old has been kept through an outage.
	replayAge = time.Minute
	// A round that takes longer than stalledRound has met a shard that was away, for the writer as well.
	stalledRound = time.Second
	// writerGrace is how long a replica with a backlog waits for the writer's. It outlasts Prometheus' longest backoff.
	writerGrace = 6 * time.Second
	// graceEvery is the time after which a replica that waited in vain will wait again.
	graceEvery    = time.Minute
	overdueRetry  = 250 * time.Millisecond
	knownReplicas = 1 << 12
	golden        = 0x9e3779b97f4a7c15
)

// Origin is what a request's URL says about its sender.
type Origin struct {
	// Pair and Replica name the sender, together with any label that does. Without either it is no part of a pair.
	Pair, Replica string
	// KeepLabel makes those that do name one labels like any other.
	KeepLabel bool
	// History marks a restore or an import, as in batch.History.
	History bool
	// Source is that of a history's series which name no replica. It and Interval are as in batch.Sender.
	Source   uint32
	Interval uint16
}

func replicaID(pair, name string) uint32 {
	return oddID(uint32(xxhash.Sum64String(pair + "\xff" + name)))
}

// oddID is never batch.History.
func oddID(hash uint32) uint32 { return max(hash|1, batch.History+2) }

// From names the request's sender. It must come before Resolve.
func (r *Request) From(o Origin) {
	r.keepLabel = o.KeepLabel
	if o.History {
		r.replica = batch.History
		r.source = o.Source
		r.interval = o.Interval
	} else if o.Replica != "" {
		r.replica = replicaID(o.Pair, o.Replica)
	}
}

func (r *Request) sender(s *series) batch.Sender {
	if r.replica == batch.History {
		return batch.Sender{Replica: batch.History, Source: cmp.Or(s.replica, r.source), Interval: r.interval}
	}
	replica := cmp.Or(s.replica, r.replica)
	if s.replica%2 == 1 && r.replica != 0 { // two senders are two replicas if either the label or the URL says so
		replica = oddID(uint32((uint64(s.replica)<<32 | uint64(r.replica)) * golden >> 32))
	}
	from := batch.Sender{Replica: replica}
	if from.Exclusive() {
		return r.exclusiveSender(s)
	} else if replica != 0 {
		from.Patient = r.patient
		from.Replaying = r.replaying
		from.Eager = r.eager
	}
	return from
}

// cutReplica takes the labels that name a replica out of list, and returns that replica, or 0.
func (r *Request) cutReplica() uint32 {
	if r.keepLabel {
		return 0
	}
	if name := batch.CutReplica(r.list); name != "" {
		return replicaID("", name)
	}
	return 0
}

// graces holds when each replica began to wait for a writer, and under its id less 1, for a second replica of a new series.
type graces struct{ began *lru.Cache[uint32, time.Time] }

func newGraces() graces {
	began, _ := lru.New[uint32, time.Time](knownReplicas) // fails only for a size below 1
	return graces{began}
}

// left reports whether a replica should wait now.
func (g graces) left(replica uint32) bool {
	began, ok := g.began.Get(replica)
	if !ok || time.Since(began) > graceEvery {
		g.began.Add(replica, time.Now())
		return true
	}
	return time.Since(began) < writerGrace
}

// judgeBacklog goes by the age of the request's first sample.
func (r *Request) judgeBacklog() {
	olderThan := func(age time.Duration) bool {
		cutoff := r.w.cfg.Now().Add(-age).UnixMilli()
		return (len(r.floats) > 0 && r.floats[0].t < cutoff) || (len(r.histograms) > 0 && r.histograms[0].t < cutoff)
	}
	r.patient = olderThan(backlogAge)
	if r.patient {
		r.replaying = olderThan(replayAge)
	}
}

// awaitOthers follows a round. If that found another replica missing, it waits a little or ends the request's timeout.
func (r *Request) awaitOthers(round time.Duration) {
	g, waits := r.w.graces, false
	if r.alone != 0 {
		waits = g.left(r.alone - 1)
		r.eager = !waits
	}
	switch {
	case r.overdue != 0:
		if r.waited != 0 && round > stalledRound {
			g.began.Remove(r.overdue)
		}
		r.patient = g.left(r.overdue)
		if r.waited == 0 {
			r.waitsUntil = time.Now().Add(writerGrace)
		}
		// Other requests renew the grace while the writer's backlog moves. The shard holds the samples meanwhile, as durably as any.
		r.waited, r.leavesHeld = r.overdue, r.patient && (!time.Now().Before(r.waitsUntil) || time.Until(r.deadline) < stalledRound)
		waits = waits || (r.patient && !r.leavesHeld)
	case r.waited != 0 && r.patient && !r.leavesHeld: // the writer came, and is worth a whole wait again
		g.began.Remove(r.waited)
	}
	r.overdue = 0
	r.alone = 0
	if waits {
		pulse.Sleep(r.w.ctx, overdueRetry)
	}
}
