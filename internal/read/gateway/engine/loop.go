package engine

import (
	"context"
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/gateway/timing"
	"harborline.example/tidemark/internal/read/shared/split"
	"harborline.example/tidemark/internal/sched"
)

// This file runs a query until an attempt needs no revision. An attempt may rest on a guess: that the map stays, that a summary can
// be used, that the samples fit in memory. If that proves wrong, the query runs again in a safer way, and gives no wrong answer.
//
// A split divides a query into leaves, which the shards evaluate, and the rest. Its mode says how much it assumes about the series,
// and split.Termwise assumes least. A slice is a part of the range, and large queries take turns with theirs. Marks say where a
// native histogram's counter resets. They matter only for Prometheus' warning about a sum of histograms that disagree on that.

// cautiousFor is how long a text keeps a more cautious split, before the usual one is tried again.
const cautiousFor = 10 * time.Minute

// planFor is how long a query may wait before its summaries are chosen anew.
const planFor = 100 * time.Millisecond

// A revision is why an attempt at a query has stopped, to be made again in another way. Each leaves the query fewer ways, so
// the loop in answerRevising ends.
type revision string

const (
	wrongSplit revision = "the series of a leaf are not as its split assumed"
	newSources revision = "a summary, a join or cached steps cannot be used after all" // Whoever returns it has ruled one out.
	tooWide    revision = "the range must be evaluated in slices"
	overtaken  revision = "summaries now cover the query"
)

func (r revision) Error() string { return string(r) }

// answer plans the query and admits it. Identical queries that wait together then share one's attempts.
func (r *run) answer(ctx context.Context) (*outcome, error) {
	if err := r.begin(ctx); err != nil {
		return nil, err
	}
	var err error
	if r.ticket, err = r.admit(ctx); err != nil {
		return nil, err
	}
	defer func() { r.ticket.Done(r.worked) }()
	ctx, stop := r.ticket.Watch(ctx)
	defer stop()
	out, shared, err := r.e.rounds[xxhash.Sum64String(r.req.Query)%uint64(len(r.e.rounds))].Do(ctx, r.req, r.attempts)
	if shared {
		timing.Of(ctx).Lap(timing.Queue)
		r.e.sharedRounds.Inc()
		if err == nil {
			err = r.e.holdAnswer(ctx, r.req, &out.Result)
		}
	}
	if err != nil && errors.Is(context.Cause(ctx), sched.ErrOverdue) {
		r.e.shed.WithLabelValues(r.ticket.Class.String()).Inc()
		return nil, sched.ErrOverdue
	}
	return out, err
}

// attempts goes on until one needs no revision. Nothing else runs a query again.
func (r *run) attempts(ctx context.Context) (*outcome, error) {
	if r.e.cfg.Now().Sub(r.now) > planFor {
		if err := r.begin(ctx); err != nil {
			return nil, err
		}
	}
	attempt, stop := r.watchSummaries(ctx)
	defer stop()
	defer r.end()
	r.marksHeld.e = r.e
	defer r.marksHeld.release()
	defer func() { r.q.fetched.Store(r.fetched + 1) }()
	out, err := r.answerRevising(ctx, attempt)
	if err != nil {
		return nil, err
	}
	if r.marksUnused {
		out = r.answerWithMarks(ctx, out)
	}
	return out, r.e.holdAnswer(ctx, r.req, &out.Result)
}

// answerRevising makes its attempts under the second context, until summaries overtake that.
func (r *run) answerRevising(ctx, attempt context.Context) (*outcome, error) {
	for {
		out, err := r.answerOnce(attempt)
		if err == nil {
			return out, nil
		}
		if errors.Is(context.Cause(attempt), overtaken) {
			attempt, err = ctx, overtaken
		}
		if err = r.revise(ctx, err); err != nil {
			return nil, err
		}
	}
}

// revise changes the way in which the query runs, after an attempt has ended with cause. It returns an error if there is no other.
func (r *run) revise(ctx context.Context, cause error) (err error) {
	switch {
	case errors.Is(cause, newSources):
		return nil
	case errors.Is(cause, gather.ErrMoved): // Nothing that was read under the old map holds.
	case errors.Is(cause, overtaken):
		r.e.overtaken.Inc()
	case errors.Is(cause, wrongSplit) && r.q.mode != split.Termwise: // Try the mode that assumes less.
		r.q.refuted.Store(r.e.cfg.Now().UnixMilli())
		r.marks = nil // They are by the sites of this split.
		if r.q, err = r.e.split(r.req, r.q.mode.Next()); err != nil {
			return err
		}
		if err = r.q.check(r.req); err != nil {
			return err
		}
	case fault.KindOf(cause) == fault.KindLimit && r.q.ForResets && !r.lenient:
		// The raw samples do not fit, and were wanted only for that warning. The shards sum them, and it is looked for apart.
		r.lenient = true
		if r.q, err = r.e.split(r.req, split.Plain); err != nil {
			return err
		}
	case errors.Is(cause, tooWide) || (r.mayFitInTurns(cause) && !r.memory.inTurn): // Wait for a turn, and go slice by slice.
		if fault.KindOf(cause) == fault.KindLimit {
			r.narrow(r.tried)
		}
		return r.queue(ctx)
	default:
		return cause
	}
	r.end()
	return r.begin(ctx)
}

// end gives back all that the run holds, and forgets its slices.
func (r *run) end() {
	r.memory.release()
	if r.memory.inTurn {
		r.kept.release()
	}
	if r.loaded != nil {
		r.loaded()
	}
	r.memory.inTurn = false
	r.loaded = nil
	r.ceiling = 0
	r.fixed = nil
	r.misses = nil
}
