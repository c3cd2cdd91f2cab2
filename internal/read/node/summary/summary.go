package summary

import (
	"math"
	"sync/atomic"
	"unique"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/kernel"
	"harborline.example/tidemark/internal/read/shared/partial"
)

const (
	// never and forever stand for the ends of time, with room to add a reach.
	never   = math.MinInt64 / 2
	forever = math.MaxInt64 / 2

	// margin is kept before a sliding window, for clocks that differ and queries that were delayed.
	margin = plan.OpenWindow

	// seriesEffort is the fixed cost of evaluating a series, in samples.
	seriesEffort = 100
)

// expression is all that decides a series' value at a time, among the summaries of one metric.
type expression struct {
	series string
	reach  int64
}

// summary is one attempt to keep a summary of the plan. After an eviction, the next attempt is a new value.
type summary struct {
	id     plan.ID
	seq    uint64 // feeds start summaries in this order; above 0
	leaf   *leaf.Leaf
	window plan.Window
	// program leaves it to the summary to raise doubt, if that is not "", at each float.
	program   *kernel.Program
	doubt     string
	hasTotals bool // as the program says
	// Summaries with one expression evaluate a series once for all, if they share.
	expression unique.Handle[expression]
	shares     bool
	affinity   cluster.Affinity
	keptBy     cluster.Affinity
	// Unless evaluating a series needs its labels, parts do not keep them, and name stands in for them in annotations.
	needsLabels bool
	name        labels.Labels

	batch     int           // how many strips upkeep takes at a time
	clock     *atomic.Int64 // the time of the last tick; it never goes back
	slow      *allowance
	total     *account
	spillFile *spillFile
	interner  *interner

	runBytes  int64        // that one run of backfill may take
	cellBytes atomic.Int64 // that runs have lately taken for each group and step
	stepBytes atomic.Int64 // the least that a step counts as, once a series has been too large for a run

	// gone is set before any part is unlinked, since a missing part otherwise means "no series".
	gone atomic.Bool

	answered atomic.Int64 // when it last answered a read here, by clock

	kind partial.SharedKind // of every series that has been a member

	// Sums over the parts.
	bytes, series, groups atomic.Int64
	cold                  atomic.Int64 // parts that do not cover the whole window
	busy                  atomic.Int64 // nanoseconds of upkeep since the last account
	upkeep                atomic.Int64 // nanoseconds a minute, at the last account
	owed                  atomic.Int64 // nanoseconds of upkeep that this tick has broken off, by estimate

	heldAt atomic.Int64 // when a part's upkeep was last held back, or 0
	lapsed atomic.Bool  // some upkeep of the present period will never be done

	// Only the keeper's tick uses these.
	fits      bool  // its upkeep is known to be within the node's share
	lastBusy  int64 // busy at the last tick
	accounted int64 // when the present period of busy began
	seasoned  bool  // one has ended

	reported plan.Holding // what Holdings last said, with ID 0 if nothing; guarded by Keeper.reportMu
}

func newSummary(def *plan.Summary, program *kernel.Program) *summary {
	l := def.Leaf
	shares := l.Metric() != "" && kernel.NewPanes(l) == nil
	program, doubt := program.WithoutDoubt()
	return &summary{
		id: def.ID, leaf: l, window: def.Window, program: program, doubt: doubt, name: labels.FromStrings(model.MetricNameLabel, l.Metric()),
		expression: unique.Make(expression{l.Series, l.Reach}), shares: shares, needsLabels: !shares || partial.NeedsSeries(l),
		affinity: plan.AffinityOf(l), keptBy: plan.KeptBy(l, def.Window), hasTotals: program.HasTotals(),
	}
}

// groupNames returns the labels of a series that the summary needs besides its kind, or nil for all.
func (s *summary) groupNames() []string {
	if l := s.leaf; !s.shares || l.Without || l.Op.PerSeries() || (s.needsLabels && l.Op != leaf.Distinct) {
		return nil
	}
	return append(append([]string{}, s.leaf.Grouping...), s.leaf.Of...)
}

func (s *summary) edge() int64 { return s.window.Edge(s.clock.Load()) }

// start returns the oldest evaluation time that is kept. It never goes back.
func (s *summary) start() int64 {
	if s.window.Until != 0 {
		return s.window.Until - s.window.Span
	}
	return min(s.edge()-s.window.Span-margin, s.openFrom())
}

// openFrom returns the oldest instant that the open window answers.
func (s *summary) openFrom() int64 { return s.edge() - s.window.OpenSpan() - margin }

// steps returns the stored times in [from, to]. Neither bound may be far outside the window, unless from > to.
func (s *summary) steps(from, to int64) leaf.Grid {
	w := s.window
	if w.Step == 0 || from > to {
		return leaf.Grid{}
	}
	return leaf.Between(from+leaf.Mod(w.Phase-from, w.Step), to, w.Step)
}

// lastStep returns the latest stored time that is not after t, or t if the window has no steps.
func (s *summary) lastStep(t int64) int64 {
	if s.window.Step == 0 {
		return t
	}
	return t - leaf.Mod(t-s.window.Phase, s.window.Step)
}

// before returns the watermark of a series whose next sample is at t, or at any time if that is math.MaxInt64.
func (s *summary) before(t int64) int64 {
	if t == math.MaxInt64 {
		return never
	}
	return s.lastStep(min(max(t, never), forever) - 1)
}

// effort estimates the cost of evaluating n series over [from, to], in samples.
func (s *summary) effort(n int, from, to int64) int64 {
	const assumedInterval = 4000
	return int64(n) * (seriesEffort + (to-from)/s.window.Step + (to-from+s.leaf.Reach)/assumedInterval)
}
