package widen

import (
	"slices"
	"strings"

	"harborline.example/tidemark/internal/cluster"
)

// State is what one shard's log says about moves. It is immutable, and belongs in the shard's checkpoint.
// The zero value holds what the cluster's layout gives the shard.
type State struct {
	metrics []metricState // by name; only those that differ from the zero value
}

// A stage is what a shard does with one metric. The numbers are in checkpoints.
type stage uint8

const (
	serving   stage = iota // takes reads and writes, if the grid or layout gives the shard any series
	frozen                 // a source that takes only reads
	released               // has given up its series, or a copy. What is left of them is hidden.
	loading                // a target that takes nothing
	ready                  // a complete target, which takes reads that pin its move's Version
	kept                   // is outside its grid, and hides old series that the members may need
	gathering              // a member that takes writes, and the keepers' series
	gathered               // a member that has those, and is still a keeper itself
)

type metricState struct {
	name  string
	stage stage
	grid  *Grid // the newest that the shard has released to or opened under; nil for the layout

	move      *Move    // set exactly while frozen, loading or ready
	cursors   []Cursor // by source, while loading or ready
	frozenTry int      // the highest of a Freeze, while frozen

	coordinated *Move // from Plan until Cancel or Finish
	decided     bool
	try         int // the first that Postpone has not voided

	keeps bool // the shard has series from before grid, until Discard
}

func (s State) search(metric string) (int, bool) {
	return slices.BinarySearchFunc(s.metrics, metric, func(m metricState, name string) int { return strings.Compare(m.name, name) })
}

func (s State) get(metric string) metricState {
	if i, found := s.search(metric); found {
		return s.metrics[i]
	}
	return metricState{name: metric}
}

func (s State) with(m metricState) State {
	metrics := slices.Clone(s.metrics)
	i, found := s.search(m.name)
	if found {
		metrics = slices.Delete(metrics, i, i+1)
	}
	if m.grid != nil || m.stage != serving || m.coordinated != nil {
		metrics = slices.Insert(metrics, i, m)
	}
	return State{metrics}
}

// Grids returns the newest grid that the shard knows of each metric, for heartbeats. Each is decided, even if the entry that
// brought it never commits. A member that has nothing but a part of a salvage leaves its grid out, which a bucket takes for a whole copy.
func (s State) Grids() (grids []*Grid) {
	for _, m := range s.metrics {
		if m.grid != nil && (m.stage != gathering || m.keeps) {
			grids = append(grids, m.grid)
		}
	}
	return grids
}

// GridOf returns the newest grid that the shard knows of a metric, or nil.
func (s State) GridOf(metric string) *Grid { return s.get(metric).grid }

// Moves returns the moves in which the shard has a part. A coordinator that is frozen lists its move twice.
func (s State) Moves() (moves []*Move) {
	for _, m := range s.metrics {
		if m.coordinated != nil {
			moves = append(moves, m.coordinated)
		}
		if m.move != nil {
			moves = append(moves, m.move)
		}
	}
	return moves
}

// IsZero reports whether the shard has never had a part in a move.
func (s State) IsZero() bool { return len(s.metrics) == 0 }

// Metrics returns, in order, the metrics that have come to the shard or left it, or are about to.
func (s State) Metrics() (names []string) {
	for _, m := range s.metrics {
		names = append(names, m.name)
	}
	return names
}

// Released reports whether the shard has given up a metric, or a copy of it.
func (s State) Released(metric string) bool { return s.get(metric).stage == released }

// Copies returns the metrics that the shard is loading, or is about to give up. At any moment of a move, the sources or the
// targets list its metric, or both.
func (s State) Copies() (names []string) {
	for _, m := range s.metrics {
		if m.move != nil {
			names = append(names, m.name)
		}
	}
	return names
}

// A Holding says which of a metric's series a shard has.
type Holding struct {
	Metric string
	Grid   *Grid // that gives the shard its series, or nil if it has none worth summarizing
	Hidden bool  // they are a copy that is still being loaded
}

// Holdings lists the metrics for which the layout no longer says what the shard has. A target has a Grid only once it has all
// history, since a summary would have to repair its steps after each slice.
func (s State) Holdings() (list []Holding) {
	for _, m := range s.metrics {
		h := Holding{Metric: m.name, Hidden: m.stage == loading}
		switch m.stage {
		case serving, frozen:
			if m.grid == nil {
				continue
			}
			h.Grid = m.grid
		case loading, ready:
			if !slices.ContainsFunc(m.cursors, func(c Cursor) bool { return c.Before != EndOfTime }) {
				h.Grid = m.move.To
			}
		}
		list = append(list, h)
	}
	return list
}

// Apply returns the state after the entry at pos. Entries may come late or twice. One that does not fit changes nothing.
func (s State) Apply(pos cluster.Position, e Entry) (State, Result, Effect) {
	m := s.get(e.Metric)
	switch e.Step {
	case Plan, Decide, Postpone, Cancel, Inquire, Finish:
		on := m.coordinate(pos, e)
		return s.with(m), Result{OK: on, Try: m.try}, NoEffect
	case Salvage, Gathered, Discard:
		result, effect := m.applySalvage(e)
		return s.with(m), result, effect
	case Load:
		if m.gathers(e.Version) {
			return s, Result{OK: true, Cursors: []Cursor{e.To}}, MergeSamples
		}
	}
	effect := m.participate(e)
	result := Result{OK: leadsTo(m.move, e.Version)}
	switch {
	case !result.OK:
	case e.Step == Begin:
		result.Cursors = m.cursors
	case e.Step == Load && e.Source < len(m.cursors):
		result.Cursors = m.cursors[e.Source : e.Source+1]
	}
	return s.with(m), result, effect
}

func leadsTo(m *Move, v Version) bool { return m != nil && m.To.Version == v }

// coordinate applies a step of the coordinator's log, and reports whether the move is on. An unknown move counts as
// cancelled. If it has in fact finished, no shard is left that a Rollback could change.
func (m *metricState) coordinate(pos cluster.Position, e Entry) bool {
	if e.Step == Plan {
		return m.plan(pos, e.Move)
	}
	if !leadsTo(m.coordinated, e.Version) {
		return false
	}
	switch {
	case e.Step == Decide && e.Try >= m.try:
		m.decided = true
	case e.Step == Postpone && !m.decided:
		m.try = max(m.try, e.Try+1)
	case e.Step == Cancel && !m.decided, e.Step == Finish:
		m.coordinated = nil
		m.decided = false
		m.try = 0
	}
	return m.coordinated != nil
}

// plan names the move by its position. So a Plan that is repeated after a Cancel starts another move, and cannot revive the first.
func (m *metricState) plan(pos cluster.Position, proposed *Move) bool {
	if m.coordinated != nil || !m.serves(proposed.From) {
		return false
	}
	grid := *proposed.To
	grid.Version = Version{Generation: proposed.From.Generation + 1, Plan: pos}
	m.coordinated = &Move{From: proposed.From, Sources: proposed.Sources, To: &grid, Retries: proposed.Retries}
	return true
}

func (m *metricState) serves(v Version) bool { return m.stage == serving && versionOf(m.grid) == v }

// participate applies a step of a source's or a target's log.
func (m *metricState) participate(e Entry) Effect {
	switch {
	case e.Step == Begin && m.vacantFor(e.Version):
		return m.begin(e.Move)
	case e.Step == Shed && m.stage == released:
		return ShedSeries
	case e.Step == Adopt && m.lags(e.Grid):
		return m.adopt(e.Grid, e.Member)
	case e.Step == Freeze && m.serves(e.Move.From):
		m.stage = frozen
		m.move = e.Move
		m.frozenTry = e.Try
	case !leadsTo(m.move, e.Version):
		// The other steps need a Begin or Freeze of the same move.
	case e.Step == Load && m.takesLoads():
		return m.load(e)
	case e.Step == Freeze && m.stage == frozen:
		m.frozenTry = max(m.frozenTry, e.Try)
	case e.Step == Thaw && m.stage == frozen && m.frozenTry < e.Try:
		m.leaveMove(serving)
	case e.Step == Release && m.stage == frozen:
		m.grid = m.move.To
		m.leaveMove(released)
		return DropMetric
	case e.Step == Open && m.stage == ready:
		m.grid = m.move.To
		m.leaveMove(serving)
	case e.Step == Rollback:
		return m.rollBack()
	}
	return NoEffect
}

// vacantFor reports whether a target has none of the metric's series, and knows of nothing as new as the move.
// A target with no grid has none: the layout's shards are sources of the first move, and have a grid before a second is planned.
func (m *metricState) vacantFor(v Version) bool {
	if m.grid == nil {
		return m.move == nil
	}
	return m.stage == released && m.grid.Version.Generation < v.Generation
}

func (m *metricState) begin(move *Move) Effect {
	isBack := m.stage == released
	m.stage = loading
	m.move = move
	m.cursors = make([]Cursor, len(move.Sources))
	if isBack {
		return ClearMetric
	}
	return NoEffect
}

// takesLoads includes a target that was ready for a try of the switch, which may have been postponed since.
func (m *metricState) takesLoads() bool {
	return m.stage == loading || (m.stage == ready && m.move.Retries)
}

// load takes samples only at the present cursor, so that no slice is skipped. The last source's final Load makes the target ready.
func (m *metricState) load(e Entry) Effect {
	if e.Source >= len(m.cursors) || m.cursors[e.Source] != e.From {
		return NoEffect
	}
	m.cursors = slices.Clone(m.cursors)
	m.cursors[e.Source] = e.To
	m.stage = loading
	if !slices.ContainsFunc(m.cursors, func(c Cursor) bool { return !c.Final }) {
		m.stage = ready
	}
	return StoreSamples
}

func (m *metricState) rollBack() Effect {
	if m.stage == frozen {
		m.leaveMove(serving)
		return NoEffect
	}
	m.leaveMove(released)
	return DropMetric
}

func (m *metricState) leaveMove(next stage) {
	m.stage = next
	m.move = nil
	m.cursors = nil
	m.frozenTry = 0
}
