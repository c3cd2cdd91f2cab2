package ruler

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/repair"
)

// changeLog is what the world keeps for repairs. A cursor is the length of changes. world.series has what queries show.
type changeLog struct {
	changes   []seriesChange
	revisions map[sampleKey]int
	floor     int64
	looked    int    // the latest cursor
	blocked   string // queries with this text are blocked
	isAtQuota bool   // rules' writes get a 400
	// beforeRevising runs once, between a pass's last look and its write.
	beforeRevising func()
	// afterRepairQuery runs once, when a pass's query has its answer.
	afterRepairQuery func()
}

type seriesChange struct {
	series    labels.Labels
	times     repair.Stretch
	isRemoval bool
}

type sampleKey struct {
	series string
	at     int64
}

func (l *changeLog) noteWrite(series labels.Labels, at int64) {
	if last := len(l.changes) - 1; last >= 0 && len(l.changes) > l.looked {
		if c := l.changes[last]; !c.isRemoval && c.times.From <= at && labels.Equal(c.series, series) {
			return
		}
	}
	l.changes = append(l.changes, seriesChange{series: series, times: repair.Stretch{From: at, To: at}})
}

func selects(selector []*labels.Matcher, series labels.Labels) bool {
	return !slices.ContainsFunc(selector, func(m *labels.Matcher) bool { return !m.Matches(series.Get(m.Name)) })
}

// remove deletes the samples that a metric has in some times.
func (w *world) remove(metric string, times repair.Stretch) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for key, s := range w.series {
		if s.Metric.Get("__name__") == metric {
			s.Floats = slices.DeleteFunc(slices.Clone(s.Floats), func(p promql.FPoint) bool { return times.From <= p.T && p.T <= times.To })
			w.series[key] = s
			w.changes = append(w.changes, seriesChange{s.Metric, times, true})
		}
	}
}

func (w *world) blocks(query string) (isBlocked bool) {
	w.locked(func() { isBlocked = w.blocked != "" && strings.Contains(query, w.blocked) })
	return isBlocked
}

// storeWithinQuota lets only stale markers in while the tenant is at its quota.
func (w *world) storeWithinQuota(all []promql.Series) (rejected []int, err error) {
	var isAtQuota bool
	w.locked(func() { isAtQuota = w.isAtQuota })
	if !isAtQuota {
		return w.store(all...)
	}
	for i, s := range all {
		if value.IsStaleNaN(s.Floats[0].F) {
			_, _ = w.store(s) // A marker that meets a sample is not needed.
		} else {
			rejected = append(rejected, i)
			err = errQuota
		}
	}
	return rejected, err
}

var errQuota = fault.Invalid("the tenant is over its quota")

func (g *gateway) Look(ctx context.Context, _ string, watches []repair.Watch) []repair.Changes {
	all := make([]repair.Changes, len(watches))
	err := g.call(func(faults) error {
		if g.Hampered(ctx) {
			return errDown
		}
		for i, watch := range watches {
			g.locked(func() { all[i] = g.changesOf(watch) })
		}
		return nil
	})
	for i := 0; i < len(all) && err != nil; i++ {
		all[i] = repair.Changes{Err: err}
	}
	return all
}

func (l *changeLog) changesOf(watch repair.Watch) repair.Changes {
	l.looked = len(l.changes)
	since, _ := binary.Uvarint(watch.Cursor)
	found := repair.Changes{Cursor: binary.AppendUvarint(nil, uint64(len(l.changes))), Floor: l.floor}
	for i, selector := range watch.Selectors {
		oldest := int64(math.MaxInt64)
		for _, c := range l.changes[since:] {
			switch {
			case !selects(selector, c.series):
			case c.isRemoval:
				found.Deleted = append(found.Deleted, repair.Deletion{Selector: i, Stretch: c.times})
			case c.times.From <= watch.Until:
				oldest = min(oldest, c.times.From)
			}
		}
		found.Oldest = append(found.Oldest, oldest)
	}
	return found
}

func (g *gateway) Streams(_ context.Context, _ string, selector []*labels.Matcher, in repair.Stretch, alone bool) (all []repair.Stream, _ error) {
	err := g.call(func(f faults) error {
		if f.streamsAreLarge && !alone {
			return fault.Limit("too many samples")
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		for key, s := range g.series {
			if !selects(selector, s.Metric) {
				continue
			}
			for _, p := range s.Floats {
				if in.From <= p.T && p.T <= in.To {
					all = append(all, repair.Stream{Series: promql.Series{Metric: s.Metric, Floats: []promql.FPoint{p}}, Revision: g.revisions[sampleKey{key, p.T}]})
				}
			}
		}
		return nil
	})
	return all, err
}

func (g *gateway) Reviser(string) func(context.Context, []repair.Stream) error {
	var since int
	g.locked(func() { since = len(g.changes) })
	return func(_ context.Context, all []repair.Stream) error {
		var before func()
		g.locked(func() { before, g.beforeRevising = g.beforeRevising, nil })
		if before != nil {
			before()
		}
		return g.call(func(f faults) (err error) {
			g.mu.Lock()
			defer g.mu.Unlock()
			isBarred := func(c seriesChange) bool { return c.isRemoval && labels.Equal(c.series, all[0].Metric) }
			if f.disksFull || slices.ContainsFunc(g.changes[since:], isBarred) {
				return errDown
			}
			if g.isAtQuota {
				return errQuota
			}
			for _, s := range all {
				err = cmp.Or(g.revise(s), err)
			}
			return err
		})
	}
}

func (w *world) revise(s repair.Stream) (err error) {
	if w.revisions == nil {
		w.revisions = map[sampleKey]int{}
	}
	key := nameOf(s.Metric)
	stored := slices.Clone(w.series[key].Floats)
	for _, p := range s.Floats {
		at, found := slices.BinarySearchFunc(stored, p, func(a, b promql.FPoint) int { return cmp.Compare(a.T, b.T) })
		if found && w.revisions[sampleKey{key, p.T}] >= s.Revision {
			err = fault.Invalid("%s: %w", key, eval.ErrConflict)
			continue
		}
		if !found {
			stored = slices.Insert(stored, at, p)
		}
		stored[at] = p
		w.revisions[sampleKey{key, p.T}] = s.Revision
		w.noteWrite(s.Metric, p.T)
	}
	w.series[key] = promql.Series{Metric: s.Metric, Floats: stored}
	return err
}
