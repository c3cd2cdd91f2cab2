package engine

import (
	"context"
	"errors"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/split"
)

// cautiousFor is how long a text keeps a more cautious split, before the usual one is tried again.
const cautiousFor = 10 * time.Minute

// A revision is why an attempt at a query has stopped, to be made again in another way. Each leaves the query fewer ways, so
// the loop in answer ends.
type revision string

const (
	wrongSplit revision = "the series of a leaf are not as its split assumed"
	newSources revision = "the leaves cannot all keep their sources" // Whoever returns it has ruled one out.
	tooWide    revision = "the range must be evaluated in slices"
	overtaken  revision = "summaries now cover the query"
)

func (r revision) Error() string { return string(r) }

// answer plans the query, admits it, and makes attempts until one needs no revision. Nothing else runs a query again.
func (r *run) answer(ctx context.Context) (*outcome, error) {
	if err := r.begin(ctx); err != nil {
		return nil, err
	}
	ticket, err := r.admit(ctx)
	if err != nil {
		return nil, err
	}
	r.class, r.cost = ticket.Class, ticket.Cost
	attempt, stop := r.watchSummaries(ctx)
	defer func() {
		stop()
		r.end()
		ticket.Done(r.worked)
	}()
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
	case errors.Is(cause, overtaken):
		r.e.overtaken.Inc()
	case errors.Is(cause, wrongSplit) && r.q.mode != split.Cautious:
		r.q.refuted.Store(r.e.cfg.Now().UnixMilli())
		if r.q, err = r.e.split(r.req, r.q.mode+1); err != nil {
			return err
		}
	case errors.Is(cause, tooWide) || r.mayFitInTurns(cause) && !r.memory.inTurn:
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
	if r.memory.release(); r.memory.inTurn {
		r.kept.release()
	}
	if r.loaded != nil {
		r.loaded()
	}
	r.memory.inTurn, r.loaded, r.ceiling, r.fixed, r.misses = false, nil, 0, nil, nil
}
