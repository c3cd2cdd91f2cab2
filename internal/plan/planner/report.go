package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/shared/leaf"
)

const maxReportedMisses = 20

// Report is the JSON of GET /api/v1/plan.
type Report struct {
	Version uint64 `json:"version"`
	// Measured is false if no controller answered, and the figures that only it has are missing.
	Measured  bool            `json:"measured"`
	Frozen    bool            `json:"frozen"`
	Forbidden []string        `json:"forbidden"`
	Budget    BudgetReport    `json:"budget"`
	Total     int             `json:"total_summaries"`
	Found     int             `json:"found_summaries"` // by the search, on all pages
	Summaries []SummaryReport `json:"summaries"`
	Misses    []MissReport    `json:"misses"`
	History   []plan.Event    `json:"history"`
}

// BudgetReport sums all live nodes.
type BudgetReport struct {
	Full      bool    `json:"full"`
	Bytes     int64   `json:"bytes"`
	UsedBytes int64   `json:"used_bytes"`
	Cores     float64 `json:"cores"`
	UsedCores float64 `json:"used_cores"`
}

// SummaryReport describes one summary. Bytes and Cores count every warm copy.
type SummaryReport struct {
	ID           plan.ID     `json:"id"`
	Expr         string      `json:"expr"`
	State        string      `json:"state"`
	SinceVersion uint64      `json:"since_version"`
	Pinned       bool        `json:"pinned"`
	Window       plan.Window `json:"window"`
	WindowText   string      `json:"window_text"`
	Coverage     Coverage    `json:"coverage"`
	Bytes        int64       `json:"bytes"`
	Cores        float64     `json:"cores"`
	Series       int64       `json:"series"`
	Hits         int64       `json:"hits"`                     // since this controller became the leader
	Saves        float64     `json:"samples_saved_per_second"` // an estimate, averaged over the last hour or so
	Dashboards   []string    `json:"dashboards"`
}

// Coverage is the part of a window that all of a summary's warm replicas have computed.
type Coverage struct {
	State    string  `json:"state"` // warming, serving or over_budget
	From     int64   `json:"from_ms"`
	To       int64   `json:"to_ms"`
	Fraction float64 `json:"fraction"`
}

// MissReport is a shape that has missed lately.
type MissReport struct {
	Expr       string   `json:"expr"`
	WindowText string   `json:"window_text"`
	Misses     int64    `json:"misses"`
	Why        string   `json:"why"`
	Dashboards []string `json:"dashboards"`
}

// Describe reports what the plan alone can tell. The selection must have passed Check.
func Describe(p *plan.Plan, sel Selection) Report {
	unknown := new(usage)
	page, found := sel.pick(p, sel.rank(p, func(plan.ID) *usage { return unknown }, time.Time{}))
	return describe(p, page, found)
}

func describe(p *plan.Plan, summaries []ranked, found int) Report {
	rep := Report{
		Version: p.Version, Frozen: p.Policy.Frozen, Budget: BudgetReport{Full: p.Policy.BudgetFull}, Total: len(p.All()), Found: found,
		Forbidden: []string{}, Summaries: []SummaryReport{}, Misses: []MissReport{}, History: append([]plan.Event{}, p.History...),
	}
	for _, l := range p.Policy.Forbidden {
		rep.Forbidden = append(rep.Forbidden, l.String())
	}
	for _, s := range summaries {
		rep.Summaries = append(rep.Summaries, SummaryReport{
			ID: s.ID, Expr: s.Leaf.String(), State: s.State.String(), SinceVersion: s.Since, Pinned: s.Pinned,
			Window: s.Window, WindowText: s.Window.String(), Dashboards: []string{},
		})
	}
	return rep
}

func (pl *Planner) report(p *plan.Plan, f plan.Fleet, sel Selection) Report {
	wall := pl.cfg.Now()
	now := pl.clock(wall)
	pl.mu.Lock()
	r := pl.newRound(now, p, f)
	misses, all := r.topMisses(), sel.rank(p, func(id plan.ID) *usage { return pl.usage[id] }, now)
	pl.mu.Unlock()
	page, found := sel.pick(p, all)
	rep := describe(p, page, found)
	pl.mu.Lock()
	defer pl.mu.Unlock()
	rep.Measured = true
	rep.Budget.Bytes, rep.Budget.UsedBytes = r.budget.Bytes, r.used.Bytes
	rep.Budget.Cores, rep.Budget.UsedCores = r.budget.Upkeep.Minutes(), r.used.Upkeep.Minutes()
	for i := range rep.Summaries {
		s := &rep.Summaries[i]
		u := pl.usage[s.ID]
		if u == nil { // a newer version has deleted it meanwhile
			continue
		}
		t := u.total()
		t.From = u.coveredFrom()
		s.Coverage, s.Bytes, s.Cores = coverage(s.Window, t, wall.UnixMilli()), t.Bytes, t.Upkeep.Minutes()
		s.Series, s.Hits, s.Saves = t.Series/warmCopies(f.Map), u.hits, u.savesPerSecond(now)
		s.Dashboards = append(s.Dashboards, u.users.Dashboards...)
	}
	rep.Misses = misses
	return rep
}

func coverage(w plan.Window, t plan.Holding, now int64) Coverage {
	edge := w.Edge(now)
	c := Coverage{State: "warming", From: edge, To: edge}
	switch {
	case t.OverBudget:
		c.State = "over_budget"
	case t.Serving:
		return Coverage{State: "serving", From: edge - w.Span, To: edge, Fraction: 1}
	}
	if t.From != math.MinInt64 && t.From < edge && w.Span > 0 {
		c.From = max(t.From, edge-w.Span)
		c.Fraction = float64(edge-c.From) / float64(w.Span)
	}
	return c
}

// topMisses lists the costliest shapes among the ripe ones and the latest others.
func (r *round) topMisses() []MissReport {
	latest := r.wants.unripe.Values()
	ws := slices.DeleteFunc(append(r.wants.current(r.now), latest[max(len(latest)-1000, 0):]...), func(w *want) bool {
		return w.Misses == 0 || r.now.Sub(w.recent[0]) > repeatWithin || w.Doubtful && w.First == w.Last
	})
	slices.SortStableFunc(ws, func(a, b *want) int { return cmp.Compare(b.Work, a.Work) })
	out := []MissReport{}
	for _, w := range ws[:min(len(ws), maxReportedMisses)] {
		if l, err := leaf.Decode([]byte(w.Key[:w.Leaf])); err == nil {
			out = append(out, MissReport{l.String(), w.Window.String(), w.Misses, r.why(w, l), append([]string{}, w.Dashboards...)})
		}
	}
	return out
}

func (r *round) why(w *want, l *leaf.Leaf) string {
	switch policy := r.plan.Policy; {
	case policy.Forbids(l):
		return "an operator has forbidden its summary"
	case r.find(l, w.Window, plan.Active) != nil:
		return "its summary was still warming"
	case w.leaf == nil:
		return "it has not yet missed three times in five minutes"
	case policy.Frozen:
		return "an operator has frozen the plan"
	case policy.BudgetFull:
		return "the summary budget is full"
	}
	return "it gets a summary in the next plan version"
}
