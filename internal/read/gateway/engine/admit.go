package engine

import (
	"cmp"
	"context"
	"math/bits"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/sched"
)

const (
	// displacedFor is how long after a summary last answered a leaf its query is never refused for the lack of one.
	displacedFor = 2 * time.Minute
	// A query that pauses for unusedFor would have lost its summary under any plan.
	unusedFor = 10 * time.Minute
	// A waiting query holds its connection, its stack and its frames. openBytes is what one is allowed of Config.Memory.
	openBytes = 256 << 10
)

// admit asks once whether the whole query may run. Unless it fails, the caller must end the ticket.
func (r *run) admit(ctx context.Context) (sched.Ticket, error) {
	var displaced, bereft bool
	for i := 0; i < len(r.reads) && !r.req.Exact; i++ {
		lately := r.displaced(i)
		longAgo := r.bereft(i)
		if (lately || longAgo) && r.wasServed(i) {
			displaced, bereft = displaced || lately, bereft || longAgo
		}
	}
	if !r.req.Exact {
		r.q.lastAsked.Store(r.now.UnixMilli())
	}
	return r.e.admit(ctx, sched.Query{
		Tenant: r.req.scope, History: r.q.history, Shape: r.q.shape*31 + uint64(bits.Len64(uint64(r.req.End-r.req.Start))), Dashboard: scoped(r.req.scope, r.dashboard),
		Rule: r.req.Rule, OfClient: r.req.OfClient, Instant: r.req.Step == 0,
		Displaced: displaced, Bereft: bereft, Crowded: r.req.Crowded, LastFiles: r.req.LastFiles,
		Delay: func(class sched.Class, work time.Duration) time.Duration {
			bytes := cmp.Or(r.q.fetched.Load(), work.Nanoseconds()) // At a guess, a node makes a byte in a nanosecond.
			delay := max(r.e.gatherer.Delay(r.shards, class, work), r.e.gatherer.LinkDelay(class, bytes))
			if work > class.Turn() || r.want.N > r.width() {
				delay = max(delay, r.e.large.turns.PressureOf(class).Delay(work))
			}
			return delay
		},
	})
}

// shards gives those that the query reads, each with whether it is first asked for a summary.
func (r *run) shards(yield func(cluster.ShardID, bool) bool) {
	for _, rd := range r.reads {
		var shards []cluster.ShardID
		if r.req.Exact {
			shards = r.m.ShardsFor(rd.Leaf.Matchers)
		} else {
			shards = r.e.gatherer.LikelyShards(r.m, &rd)
		}
		for _, id := range shards {
			if !yield(id, len(rd.Candidates) > 0) {
				return
			}
		}
	}
}

func (e *Engine) admit(ctx context.Context, q sched.Query) (sched.Ticket, error) {
	q.AllCalm = e.gatherer.Calm() && e.large.turns.PressureOf(sched.Fresh).Backlog <= sched.Calm
	ticket, err := e.admission.Admit(ctx, q)
	if err != nil && ctx.Err() == nil {
		e.shed.WithLabelValues(ticket.Class.String()).Inc()
	}
	return ticket, err
}

// hadSummary reports whether one has answered leaf i lately.
func (r *run) hadSummary(i int) bool {
	hit := r.q.leaves[i].lastHit.Load()
	return hit != 0 && r.now.UnixMilli()-hit < displacedFor.Milliseconds()
}

// wasServed reports whether a summary that has answered leaf i would reach this range, now or when the last one answered.
// Any other range of the same text has lost none.
func (r *run) wasServed(i int) bool {
	windows, cover := &r.q.leaves[i].windows, r.reads[i].Cover
	return !windows.miss(cover, r.e.onNodes(r.now)) || !windows.miss(cover, r.e.onNodes(time.UnixMilli(r.q.leaves[i].lastHit.Load())))
}

// displaced reports whether leaf i has lost its summary: the one that answered last is not its first choice, or did not answer.
// That lasts for as long as another in the plan has yet to answer, however long it takes to warm.
func (r *run) displaced(i int) bool {
	candidates := r.reads[i].Candidates
	if len(candidates) == 0 {
		return r.hadSummary(i)
	}
	return r.q.leaves[i].lastHit.Load() != 0 && uint64(candidates[0].ID) != r.q.leaves[i].lastSource.Load()
}

// bereft reports whether leaf i once had a summary, has none in the plan, and has kept being asked for meanwhile.
func (r *run) bereft(i int) bool {
	if len(r.reads[i].Candidates) > 0 || r.q.leaves[i].lastHit.Load() == 0 {
		return false
	}
	if r.now.UnixMilli()-r.q.lastAsked.Load() >= unusedFor.Milliseconds() {
		r.q.leaves[i].lastHit.Store(0)
		return false
	}
	return true
}

// Admission returns what decides which queries the engine takes on.
func (e *Engine) Admission() *sched.Admission { return e.admission }
