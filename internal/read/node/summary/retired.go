package summary

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	patterns "harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/kernel"
	"harborline.example/tidemark/internal/read/node/summary/tight"
	"harborline.example/tidemark/internal/store"
)

// retiree is a series that is not live, but still reaches an open step or an instant.
type retiree struct {
	series   store.Series // with its labels only if the summary needs them
	newest   int64        // it has no later sample
	through  int64        // its watermark
	group    int32        // or returned
	measured bool         // plateau has been looked for
	plateau  kernel.Plateau
}

// returned takes the place of retiree.group once the series is live again.
const returned = -1

// reaches returns the last time at which the series may have a value.
func (r *retiree) reaches(s *summary) int64 {
	if r.group == returned {
		return never
	}
	return min(r.newest, forever) + s.leaf.Reach - 1
}

// plateauReach is the shortest window in which most retired series lie wholly, and so keep their values.
const plateauReach = 6 * 3_600_000

// constantOn reports whether the series has the value of its plateau at every step of g, under a retention floor.
func (r *retiree) constantOn(g leaf.Grid, s *summary, floor int64) bool {
	return r.plateau.Covers(g.Start, g.End()) && floor <= r.plateau.To-s.leaf.Reach
}

// retirees is those of one part.
type retirees struct {
	list  []retiree
	index index
}

func (rs *retirees) bytes() int                 { return tight.Bytes(rs.list) + tight.Bytes(rs.index) }
func (rs *retirees) count() int                 { return len(rs.list) }
func (rs *retirees) key(i int) store.ID         { return rs.list[i].series.ID }
func (rs *retirees) is(i int, id store.ID) bool { return rs.list[i].series.Same(id) }

// find returns nil unless a series is among them.
func (rs *retirees) find(id store.ID) *retiree {
	if i, ok := find(rs.index, rs, id); ok && rs.list[i].group != returned {
		return &rs.list[i]
	}
	return nil
}

// add takes in a series that is not among them, and returns its place.
func (rs *retirees) add(r retiree) int32 {
	if i, ok := find(rs.index, rs, r.series.ID); ok {
		rs.list[i] = r
		return int32(i)
	}
	rs.list = tight.Append(rs.list, r)
	rs.index = extend(rs.index, rs)
	return int32(len(rs.list) - 1)
}

// matters reports whether a retiree has values that are not in the panes, or that an instant may need.
func (r *retiree) matters(s *summary) bool {
	w := s.window
	unsealed := w.Step > 0 && r.through < r.reaches(s)
	if w.Until != 0 {
		return unsealed && r.through+w.Step <= w.Until
	}
	return unsealed || r.reaches(s) >= s.openFrom()
}

// addRetireeLocked takes in a series that is no member, if it matters. edge is as for restLocked, or forever if it is not to rest.
func (p *part) addRetireeLocked(r retiree, edge int64) {
	if !r.matters(p.summary) {
		return
	}
	if !p.summary.needsLabels {
		r.series = r.series.WithLabels(p.summary.name)
	}
	p.countLocked(r.group, +1)
	if !p.restLocked(&r, edge) {
		p.listRetireeLocked(r)
	}
}

func (p *part) listRetireeLocked(r retiree) {
	place := p.retired.add(r)
	if p.lookups.retirees != nil {
		p.lookups.retirees.Add(r.group, place)
	}
}

func (s *summary) hasPlateaus() bool { return s.leaf.Reach >= plateauReach && s.program.HasPlateaus() }

// measure finds the plateaus of those of some retirees that are new, and reports whether there were any.
func (s *summary) measure(some []retiree, sc *scratch) (bool, error) {
	if !s.hasPlateaus() {
		return false, nil
	}
	sc.series = sc.series[:0]
	sc.owners = sc.owners[:0]
	for i := range some {
		r := &some[i]
		if r.measured || r.group == returned {
			continue
		}
		r.measured = true
		if !sc.store.RemoteUntil(r.series, s.edge()-s.leaf.Reach) { // Or its plateau is over, and only the bucket could tell it.
			sc.series = append(sc.series, r.series)
			sc.owners = append(sc.owners, int32(i))
		}
	}
	if len(sc.series) == 0 {
		return false, nil
	}
	return true, sc.runnerOf(s).Plateaus(sc.store, sc.series, func(k int, p kernel.Plateau) { some[sc.owners[k]].plateau = p })
}

// measureRetireesLocked finds the plateaus of those that are new. It lets go of the lock now and then.
func (p *part) measureRetireesLocked(sc *scratch) error {
	for from := 0; from < len(p.retired.list) && p.summary.hasPlateaus(); from += batchSize {
		worked, err := p.summary.measure(p.retired.list[from:min(from+batchSize, len(p.retired.list))], sc)
		if err != nil || (worked && !p.makeWayLocked(sc)) {
			return err
		}
	}
	return nil
}

// dropRetireesLocked forgets those that no longer matter, and lets those rest that can.
func (p *part) dropRetireesLocked() {
	rs := &p.retired
	had, edge := len(rs.list), p.plateauEdge(p.summary.edge())
	rs.list = slices.DeleteFunc(rs.list, func(r retiree) bool {
		if r.group == returned {
			return true
		}
		if !r.matters(p.summary) {
			p.countLocked(r.group, -1)
			return true
		}
		return p.restLocked(&r, edge)
	})
	if len(rs.list) < had {
		rs.list = tight.Shrink(rs.list)
		rs.index = extend(nil, rs)
		p.lookups.retirees = nil
	}
}

// newestOf returns a time after which a retired series has no sample. It looks at none before from.
func newestOf(sh *store.Shard, s store.Series, from int64, sc *scratch) (int64, error) {
	if _, newest := s.Bounds(); newest != math.MaxInt64 {
		return newest, nil
	}
	newest := from - 1
	stats, ok, err := sh.Stats(s, from, math.MaxInt64)
	if err != nil {
		return 0, err
	}
	if ok && stats.Count > 0 { // Only stale markers are then left to decode.
		newest = stats.LastT
	}
	if err := sh.Load(s, newest+1, math.MaxInt64, &sc.samples); err != nil {
		return 0, err
	}
	if n := len(sc.samples.T); n > 0 {
		newest = sc.samples.T[n-1]
	}
	return newest, nil
}

// retiredSelection gives the series that were retired at a mark or at any later time so far. Those that were retired at a
// part's mark are, with its members, all its series.
type retiredSelection struct {
	*store.Selection
	feed     *feed
	mark     store.Mark
	matchers []*labels.Matcher

	events  map[store.Key][]*store.Event // since the mark; nil until the first batch
	changed []store.Series               // those that have events, and have yet to be given
}

// newRetiredSelection gives series with at least the labels named, or all if that is nil.
func (f *feed) newRetiredSelection(mark store.Mark, ms []*labels.Matcher, in span, names []string) *retiredSelection {
	selection := f.shard.store.Selection(ms, in.from, in.to).ForOneRead(names).OnlyRetired()
	return &retiredSelection{Selection: selection, feed: f, mark: mark, matchers: ms}
}

// next replaces batch with some further series. It is empty at the end.
func (rs *retiredSelection) next(batch []store.Series, between func() error) ([]store.Series, error) {
	for {
		var err error
		if batch, err = rs.NextWith(batch[:0], longBatch, between); err != nil {
			return nil, err
		}
		if rs.events == nil { // The selection has now fixed what it will give.
			if err := rs.findEvents(between); err != nil {
				return nil, err
			}
		}
		if len(batch) == 0 {
			batch = append(batch, rs.changed...)
			rs.changed = nil
			return batch, nil
		}
		batch = slices.DeleteFunc(batch, func(s store.Series) bool { return rs.hasChanged(s.ID) })
		if len(batch) > 0 {
			return batch, nil
		}
	}
}

func (rs *retiredSelection) findEvents(between func() error) error {
	events, _ := rs.feed.shard.store.Events(nil, rs.feed.metric, rs.mark)
	rs.events = map[store.Key][]*store.Event{}
	for i := range events {
		s := events[i].Series
		if !rs.hasChanged(s.ID) {
			if isSelected, err := patterns.Selects(rs.matchers, s.Labels(), between); err != nil {
				return err
			} else if isSelected {
				rs.changed = append(rs.changed, s)
			}
		}
		rs.events[s.Key()] = append(rs.events[s.Key()], &events[i])
	}
	return nil
}

// hasChanged is false if a series that has been given was retired all the time.
func (rs *retiredSelection) hasChanged(id store.ID) bool { return rs.events[id.Key()] != nil }

// retiredAt reports whether a series that has been given was retired at a mark, which is not before the selection's.
func (rs *retiredSelection) retiredAt(mark store.Mark, id store.ID) bool {
	retired := true
	for _, e := range rs.events[id.Key()] {
		if e.After(mark) {
			return e.Kind == store.Return
		}
		retired = e.Kind == store.Retirement
	}
	return retired
}
