package chaos

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"
	"time"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/mixed"
)

// record is everything that the clients sent and got back. Its times share one monotonic clock.
type record struct {
	mu     sync.Mutex
	Origin int64 // the time of batch 0, in milliseconds
	Writes []write
	Reads  []read
	Audits []audit
	// Retention is the cluster's, or 0 if nothing expires in the run.
	Retention time.Duration
	// Versions is each member's plan version, every time that it was seen to change.
	Versions map[string][]uint64
	// Since is the plan version that added each summary.
	Since map[uint64]uint64
	// Exprs is every expression that each summary was seen to have.
	Exprs map[uint64][]string
	// Mixed is nil without the mixed load.
	Mixed *mixed.Record `json:",omitempty"`
	// Panels is how Harborline's dashboard queries went.
	Panels []outcome
}

func (r *record) add(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
}

func (r *record) timeOf(batch int) int64 { return r.Origin + int64(batch)*batchMillis }

// kept reports whether retention still promised a batch at a given moment.
func (r *record) kept(batch int, at time.Time) bool {
	return r.Retention == 0 || r.timeOf(batch) >= at.Add(-r.Retention).UnixMilli()
}

// write is one batch, from its first attempt until it was acknowledged, if ever.
type write struct {
	Writer, Batch int
	Sent, Acked   time.Time
	Abandoned     time.Time `json:",omitzero"` // when the run ended, if it was not acknowledged by then
	Errors        []string  `json:",omitempty"`
	Rejected      bool      `json:",omitempty"` // with a status after which a sender drops the batch
}

// outcome is how a query went.
type outcome struct {
	Due, Answered   time.Time
	Expr, Path, Err string
	Grid            grid
}

// grid is a query's step and the length of its range. An expression on another grid may need another summary.
type grid struct{ Step, Range int64 }

// within reports whether a summary that has answered o also has g's steps.
func (g grid) within(o grid) bool {
	return g == o || (o.Step > 0 && g.Step > 0 && g.Step%o.Step == 0 && g.Range <= o.Range+o.Step)
}

func gridOf(q client.Query) grid {
	if q.Step == 0 {
		return grid{}
	}
	return grid{q.Step, q.End - q.Start}
}

// read is one query of the ledger.
type read struct {
	Panel   panel
	Query   client.Query
	Gateway string
	Due     time.Time
	Sent    time.Time

	Answered  time.Time
	Path, Err string
	Version   uint64
	Trace     *client.Trace
	// Sums holds the value of each writer at each step, and 0 where there was none.
	Sums [writers][]float64
	// Malformed says why the answer is not one to this query.
	Malformed string `json:",omitempty"`
}

// steps returns the query's evaluation times.
func (a *read) steps() (first, step int64, n int) {
	if q := a.Query; q.Step > 0 {
		return q.Start, q.Step, int((q.End-q.Start)/q.Step) + 1
	}
	return a.Query.End, 1, 1
}

func (a *read) decode(answer client.Answer, err error) {
	if err != nil {
		a.Err = err.Error()
		return
	}
	var body struct {
		Tidemark *client.Trace
		Data     struct{ Result []client.Series }
	}
	if err := json.Unmarshal(answer.Body, &body); err != nil {
		a.Malformed = err.Error()
	}
	a.Path = answer.Path
	a.Version = answer.PlanVersion
	a.Trace = body.Tidemark
	first, step, n := a.steps()
	for w := range a.Sums {
		a.Sums[w] = make([]float64, n)
	}
	for _, s := range body.Data.Result {
		w, err := strconv.Atoi(s.Metric["writer"])
		for _, p := range s.Values {
			i := (int64(p.Timestamp) - first) / step
			if err != nil || w < 0 || w >= writers || i < 0 || i >= int64(n) || first+i*step != int64(p.Timestamp) || a.Sums[w][i] != 0 || p.Value == 0 {
				a.Malformed = fmt.Sprintf("writer %q has a stray point, %v", s.Metric["writer"], p)
				return
			}
			a.Sums[w][i] = float64(p.Value)
		}
	}
}

// watch notes each member's plan version and the plan's summaries, once a second until ctx ends.
func (r *record) watch(ctx context.Context, f *fleet) {
	for client.SleepUntil(ctx, time.Now().Add(time.Second)) {
		round, cancel := context.WithTimeout(ctx, time.Second)
		var asking sync.WaitGroup
		for _, m := range f.all(node, gateway) {
			asking.Go(func() {
				// A member that is down has no version, and one that is catching up reports NaN.
				if v, err := m.metric(round, "tidemark_member_plan_version"); err == nil && !math.IsNaN(v) {
					r.noteVersion(m.id, uint64(v))
				}
			})
		}
		g := f.all(gateway)[0]
		asking.Go(func() {
			members, _ := g.client.Members(round)
			for _, m := range members {
				if m.PlanVersion != nil {
					r.noteVersion(m.ID+", as /api/v1/cluster lists it,", *m.PlanVersion)
				}
			}
		})
		plan, _ := g.client.Plan(round)
		r.add(func() {
			for _, s := range plan.Summaries {
				r.Since[s.ID] = s.SinceVersion
				if !slices.Contains(r.Exprs[s.ID], s.Expr) {
					r.Exprs[s.ID] = append(r.Exprs[s.ID], s.Expr)
				}
			}
		})
		asking.Wait()
		cancel()
	}
}

func (r *record) noteVersion(of string, v uint64) {
	r.add(func() {
		if seen := r.Versions[of]; len(seen) == 0 || seen[len(seen)-1] != v {
			r.Versions[of] = append(seen, v)
		}
	})
}
