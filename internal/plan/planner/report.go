package planner

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/wire"
)

const maxReportedMisses = 20

// Report is the JSON of GET /api/v1/plan.
type Report struct {
	Version uint64 `json:"version"`
	// Measured is false if no controller answered, and the misses are unknown. If the report is Surveyed then, its other figures come
	// from the members themselves, but for the Silent ones.
	Measured  bool            `json:"measured"`
	Surveyed  bool            `json:"surveyed,omitempty"`
	Silent    []cluster.ID    `json:"silent,omitempty"`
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
	// Each node has a budget of its own, so one can be full while the sum is not.
	FullestNode  cluster.ID `json:"fullest_node,omitempty"`
	FullestShare float64    `json:"fullest_share"`
}

// SummaryReport describes one summary. Bytes and Cores count every warm copy.
type SummaryReport struct {
	ID           plan.ID     `json:"id"`
	Tenant       tenant.ID   `json:"tenant,omitempty"`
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
	Hits         int64       `json:"hits"`                     // since this controller became the leader, or if Surveyed, since each gateway started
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
	rep := sel.describe(p, found)
	for _, s := range page {
		rep.Summaries = append(rep.Summaries, describeSummary(s.Summary))
	}
	return rep
}

func (sel Selection) describe(p *plan.Plan, found int) Report {
	rep := Report{
		Version: p.Version, Frozen: p.Policy.Frozen, Budget: BudgetReport{Full: p.Policy.BudgetFull}, Total: sel.count(p), Found: found,
		Forbidden: []string{}, Summaries: []SummaryReport{}, Misses: []MissReport{}, History: sel.history(p),
	}
	for _, f := range p.Policy.Forbidden {
		if expr, isOwn := sel.show(f.Leaf.String()); isOwn {
			rep.Forbidden = append(rep.Forbidden, expr)
		}
	}
	return rep
}

func describeSummary(s *plan.Summary) SummaryReport {
	return SummaryReport{
		ID: s.ID, Tenant: s.Leaf.Tenant(), Expr: s.Leaf.Expr(), State: s.State.String(), SinceVersion: s.Since, Pinned: s.Pinned,
		Window: s.Window, WindowText: s.Window.String(), Dashboards: []string{},
	}
}

// report returns what ReadReport takes: a Report without its summaries, and then a row for each. Putting a large plan into
// words takes seconds of the leader's one core, so that is left to the asker, who has the leaves up to some version.
func (pl *Planner) report(p *plan.Plan, f plan.Fleet, sel Selection, have uint64) ([]byte, error) {
	wall := pl.cfg.Now()
	now := pl.clock(wall)
	pl.mu.Lock()
	r := pl.newRound(now, p, f)
	misses := r.topMisses(sel)
	all := sel.rank(p, func(id plan.ID) *usage { return pl.usage[id] }, now)
	fullest, share := pl.fullestLocked()
	pl.mu.Unlock()
	page, found := sel.pick(p, all)
	rep := sel.describe(p, found)
	rep.Measured = true
	rep.Misses = misses
	if sel.Tenants.ShowsStored() {
		rep.Budget.Bytes, rep.Budget.UsedBytes = r.budget.Bytes, r.used.Bytes
		rep.Budget.Cores, rep.Budget.UsedCores = r.budget.Upkeep.Minutes(), r.used.Upkeep.Minutes()
		rep.Budget.FullestNode = fullest
		rep.Budget.FullestShare = share
	}
	head, err := json.Marshal(rep)
	b := binary.AppendVarint(wire.AppendBytes(nil, head), wall.Add(f.Skew).UnixMilli())

	pl.mu.Lock()
	defer pl.mu.Unlock()
	for _, s := range page {
		b = wire.AppendBool(append(binary.AppendUvarint(b, uint64(s.ID)), byte(s.State)), s.Pinned)
		b = wire.AppendBool(b, s.Since > have)
		if s.Since > have {
			b = s.Window.Append(s.Leaf.Append(binary.AppendUvarint(b, s.Since)))
		}
		u := pl.usage[s.ID]
		if u == nil { // a newer version has deleted it meanwhile
			u = new(usage)
		}
		t := u.total()
		from, warming := u.coveredFrom()
		b = wire.AppendBool(wire.AppendBool(b, u.nodes > 0 && !warming), t.OverBudget)
		for _, v := range [...]int64{from, t.Bytes, int64(t.Upkeep), t.Series / warmCopies(f.Map), u.hits} {
			b = binary.AppendVarint(b, v)
		}
		b = wire.AppendStrings(wire.AppendFloat(b, u.savesPerSecond(now)), u.users.Dashboards)
	}
	return b, err
}

// ReadReport decodes the reply to an OpReport whose Version was that of p.
func ReadReport(reply []byte, p *plan.Plan) (rep Report, _ error) {
	r := wire.NewReader(reply)
	if err := wire.DecodeJSON(r.Bytes(), &rep); err != nil {
		return rep, fmt.Errorf("the plan's report: %w", err)
	}
	for now := r.Varint(); r.Len() > 0 && r.Err() == nil; {
		s := plan.Summary{ID: plan.ID(r.Uvarint()), State: min(plan.State(r.Byte()), plan.Draining), Pinned: r.Bool()}
		if r.Bool() {
			s.Since, s.Leaf, s.Window = r.Uvarint(), leaf.Read(r), plan.ReadWindow(r)
		} else if own := p.Get(s.ID); own != nil {
			s.Since = own.Since
			s.Leaf = own.Leaf
			s.Window = own.Window
		}
		t := plan.Holding{Serving: r.Bool(), OverBudget: r.Bool(), From: r.Varint(), Bytes: r.Varint(), Upkeep: time.Duration(r.Varint()), Series: r.Varint()}
		hits := r.Varint()
		saves := r.Float()
		dashboards := r.Strings()
		if s.Leaf == nil { // p is newer than the report, and has deleted it
			continue
		}
		row := describeSummary(&s)
		row.Coverage, row.Bytes, row.Cores, row.Series = coverage(s.Window, t, now), t.Bytes, t.Upkeep.Minutes(), t.Series
		row.Hits = hits
		row.Saves = saves
		row.Dashboards = append(row.Dashboards, dashboards...)
		rep.Summaries = append(rep.Summaries, row)
	}
	return rep, r.Done()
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
func (r *planRound) topMisses(sel Selection) []MissReport {
	latest := r.wants.unripe.Values()
	ws := slices.DeleteFunc(append(r.wants.current(r.now), latest[max(len(latest)-1000, 0):]...), func(w *want) bool {
		return w.Misses == 0 || r.now.Sub(w.recent[0]) > repeatWithin || (w.Doubtful && w.First == w.Last)
	})
	slices.SortStableFunc(ws, func(a, b *want) int { return cmp.Compare(b.Work, a.Work) })
	out := []MissReport{}
	for _, w := range ws {
		if len(out) == maxReportedMisses {
			break
		}
		key := []byte(w.Key[:w.Leaf])
		if !sel.Tenants.Has(leaf.TenantOf(key)) {
			continue
		}
		if l, err := leaf.Decode(key); err == nil {
			expr, _ := sel.show(l.String())
			out = append(out, MissReport{expr, w.Window.String(), w.Misses, r.why(w, l), append([]string{}, w.Dashboards...)})
		}
	}
	return out
}

func (r *planRound) why(w *want, l *leaf.Leaf) string {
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
