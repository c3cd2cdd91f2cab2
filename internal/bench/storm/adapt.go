package storm

import (
	"context"
	"encoding/json"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/run"
	"harborline.example/tidemark/internal/bench/traffic"
)

// adapt asks a one-hour panel once a second until a summary answers, and times the two halves of promise 5.
// Every answer is checked, so a summary that answered while it was too young would show.
func adapt(ctx context.Context, session *run.Session, plans *planWatch, expr string) Adaptation {
	plans.waiting.Add(1)
	defer plans.waiting.Add(-1)
	a := Adaptation{Expr: expr}
	var thirdMiss time.Time
	for at := time.Now(); client.SleepUntil(ctx, at); at = time.Now().Add(time.Second) {
		r := traffic.Request{Class: "quiet", Form: "sum of rate", Scope: "service", Query: hourPanel(expr, at)}
		o := session.Send(context.WithoutCancel(ctx), at, r, true)
		if o.Err != nil || o.Answer.Path != "summary" {
			a.Misses++
			if a.Misses <= 3 {
				thirdMiss = time.Now()
			}
			continue
		}
		answered := time.Now()
		a.Served = true
		if a.Misses > 0 {
			covered := plans.coveredBy(summaryOf(o.Answer.Body), answered)
			a.ToCoverage, a.ToAnswer = max(0, covered.Sub(thirdMiss).Seconds()), answered.Sub(covered).Seconds()
		}
		break
	}
	return a
}

// summaryOf returns the id of the summary that answered a query of one leaf.
func summaryOf(body []byte) uint64 {
	var answer struct {
		Tidemark struct{ Leaves []struct{ Summary uint64 } }
	}
	if json.Unmarshal(body, &answer) != nil || len(answer.Tidemark.Leaves) == 0 {
		return 0
	}
	return answer.Tidemark.Leaves[0].Summary
}

// planWatch follows the plan. Listing it costs the controller CPU, so it looks every five seconds, and every second
// only while a quiet shape is waiting.
type planWatch struct {
	waiting atomic.Int32

	mu sync.Mutex
	// covered holds when each summary was first seen to cover its whole window.
	covered map[uint64]time.Time
}

// coveredBy returns when a summary that has answered gained its coverage. The plan may not show that yet.
func (w *planWatch) coveredBy(id uint64, answered time.Time) time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	if t, ok := w.covered[id]; ok && t.Before(answered) {
		return t
	}
	return answered
}

func (w *planWatch) follow(ctx context.Context, c *client.Client) PlanChurn {
	var history planHistory
	for second := 0; ctx.Err() == nil; second++ {
		if second%5 == 0 || w.waiting.Load() > 0 {
			w.look(ctx, c, &history)
		}
		client.SleepUntil(ctx, time.Now().Add(time.Second))
	}
	w.look(context.WithoutCancel(ctx), c, &history)
	return history.churn
}

func (w *planWatch) look(ctx context.Context, c *client.Client, history *planHistory) {
	plan, err := c.Plan(ctx)
	if err != nil {
		return
	}
	now := time.Now()
	history.add(plan, now)
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range plan.Summaries {
		if _, known := w.covered[s.ID]; !known && s.Coverage.State == "serving" {
			w.covered[s.ID] = now
		}
	}
}

// planHistory counts the changes in a sequence of plans.
type planHistory struct {
	churn PlanChurn
	last  client.Plan
	began time.Time
	// gone holds the expressions that have lost their last summary.
	gone map[string]bool
}

func (h *planHistory) add(plan client.Plan, now time.Time) {
	if h.began.IsZero() {
		h.last = plan
		h.began = now
		h.gone = map[string]bool{}
	}
	if plan.Version < h.last.Version {
		return // from a gateway that is behind
	}
	added, removed := plan.Changes(h.last)
	h.churn.Versions += plan.Version - h.last.Version
	h.churn.Added = h.churn.Added + len(added)
	h.churn.Removed = h.churn.Removed + len(removed)
	h.churn.Summaries = len(plan.Summaries)
	h.last = plan
	if elapsed := now.Sub(h.began); elapsed > 0 {
		h.churn.VersionsPerMinute = float64(h.churn.Versions) / elapsed.Minutes()
	}
	for _, s := range added {
		if h.gone[s.Expr] {
			h.churn.AddedAgain++
		}
	}
	for _, s := range removed {
		h.gone[s.Expr] = true
	}
	for _, s := range plan.Summaries {
		delete(h.gone, s.Expr)
	}
}
