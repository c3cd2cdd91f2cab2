package store

import (
	"maps"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store/index"
	"harborline.example/tidemark/internal/store/segment"
)

// Labels returns the labels of s. They may be kept.
func (sh *Shard) Labels(s Series) labels.Labels { return s.lset }

// Select appends each series that matches and has a sample in [mint, maxt], once. It may add some that have samples
// only on both sides of the range.
func (sh *Shard) Select(dst []Series, ms []*labels.Matcher, mint, maxt int64) ([]Series, error) {
	start := len(dst)
	files, mint, err := sh.selectMemory(ms, mint, maxt, false, func(s Series) { dst = append(dst, s) })
	var seen map[segment.Key]bool
	for _, f := range files {
		err = f.wrap(f.Select(ms, mint, maxt, func(e segment.Entry) {
			if seen == nil {
				seen = make(map[segment.Key]bool, len(dst)-start)
				for _, s := range dst[start:] {
					seen[s.key] = true
				}
			}
			if !seen[e.Key] {
				seen[e.Key], dst = true, append(dst, Series{ID{key: e.Key}, e.Labels})
			}
		}))
		if err != nil {
			break
		}
	}
	// Sorting costs about what it saves in one file.
	overlaps := func(f *file) bool { return f.Overlaps(mint, maxt) }
	if i := slices.IndexFunc(files, overlaps); i >= 0 && slices.ContainsFunc(files[i+1:], overlaps) {
		sortAsInFiles(dst[start:])
	}
	return dst, sh.wrap(err)
}

// selectMemory visits the matching series that are live or in limbo; with onePerMetric it may skip a metric's others.
// It returns the files whose catalogs hold the rest, and mint raised to the floor.
func (sh *Shard) selectMemory(ms []*labels.Matcher, mint, maxt int64, onePerMetric bool, visit func(Series)) ([]*file, int64, error) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if mint = max(mint, sh.floor); sh.err != nil || mint > maxt {
		return nil, mint, sh.err
	}
	l := &sh.live
	overlaps := func(slot uint32) bool { return l.overlaps(slot, mint, maxt) }
	l.eachMetric(ms, func(m *metric, rest []*labels.Matcher) {
		if onePerMetric && len(rest) == 0 {
			if i := slices.IndexFunc(m.Slots, overlaps); i >= 0 {
				visit(l.handle(m.Slots[i]))
			}
			return
		}
		m.Select(rest, l.labels, func(slot uint32) {
			if overlaps(slot) {
				visit(l.handle(slot))
			}
		})
	})
	if mint <= sh.retiredUntil {
		sh.eachRetiree(ms, func(r *retiree) {
			if r.entry().Overlaps(mint, maxt) && index.Matches(r.lset, ms) {
				visit(Series{ID{key: r.key}, r.lset})
			}
		})
	}
	return sh.files, mint, nil
}

// eachRetiree visits the series in limbo, and skips most other metrics if the matchers fix one. The caller holds mu.
func (sh *Shard) eachRetiree(ms []*labels.Matcher, visit func(*retiree)) {
	metrics := sh.limbo
	if name, fixed := segment.MetricOf(ms); fixed {
		hash := segment.MetricHash(name)
		metrics = map[uint32]map[segment.Key]*retiree{hash: sh.limbo[hash]}
	}
	for _, peers := range metrics {
		for _, r := range peers {
			visit(r)
		}
	}
}

// Born appends the live series that match and became live after a mark (0 for all), and returns the new mark.
func (sh *Shard) Born(dst []Series, ms []*labels.Matcher, after uint64) ([]Series, uint64) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if after >= sh.births {
		return dst, sh.births
	}
	l := &sh.live
	l.eachMetric(ms, func(m *metric, rest []*labels.Matcher) {
		isNew := func(i int) bool { return l.identities[m.Slots[i]].birth > after }
		switch {
		case !isNew(len(m.Slots) - 1):
		case isNew(0):
			m.Select(rest, l.labels, func(slot uint32) { dst = append(dst, l.handle(slot)) })
		default:
			for _, slot := range m.Slots[sort.Search(len(m.Slots), isNew):] {
				if index.Matches(l.labels(slot), rest) {
					dst = append(dst, l.handle(slot))
				}
			}
		}
	})
	return dst, sh.births
}

// RetiredSince reports whether a series that became live after a mark has retired, so that Born no longer lists it.
// Ask after Born, with the mark that Born was given.
func (sh *Shard) RetiredSince(mark uint64) bool {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.retiredBirth > mark
}

// LabelNames returns the sorted label names of the series that Select would give.
func (sh *Shard) LabelNames(ms []*labels.Matcher, mint, maxt int64) ([]string, error) {
	return sh.distinct(ms, mint, maxt, false, func(l labels.Label) string { return l.Name })
}

// LabelValues returns the sorted values of one label among the series that Select would give.
func (sh *Shard) LabelValues(name string, ms []*labels.Matcher, mint, maxt int64) ([]string, error) {
	return sh.distinct(ms, mint, maxt, name == segment.NameLabel, func(l labels.Label) string {
		if l.Name != name {
			return ""
		}
		return l.Value
	})
}

// distinct returns the texts, other than "", that pick takes from the labels of the matching series.
func (sh *Shard) distinct(ms []*labels.Matcher, mint, maxt int64, onePerMetric bool, pick func(labels.Label) string) ([]string, error) {
	set := map[string]bool{}
	add := func(l labels.Label) {
		if text := pick(l); text != "" && !set[text] {
			set[strings.Clone(text)] = true
		}
	}
	// The sets are walked outside the lock, which would otherwise hold up Apply ten times as long.
	var lsets []labels.Labels
	files, mint, err := sh.selectMemory(ms, mint, maxt, onePerMetric, func(s Series) { lsets = append(lsets, s.lset) })
	for _, lset := range lsets {
		lset.Range(add)
	}
	for i := 0; i < len(files) && err == nil; i++ {
		err = files[i].wrap(files[i].Pairs(ms, mint, maxt, add))
	}
	if err != nil {
		return nil, sh.wrap(err)
	}
	return slices.Sorted(maps.Keys(set)), nil
}

// sortAsInFiles orders series by the part of the key that follows the metric's. Loading them in turn then reads each
// file forwards, and each search takes nearly the path of the one before, which saves most cache misses.
func sortAsInFiles(series []Series) {
	order, bits := make([]uint64, len(series)), uint64(math.MaxUint64)
	if len(series) > 0 && series[0].lset.Has(labels.BucketLabel) {
		bits = segment.SourceBits // a source's buckets stay in order of birth, where those with the same times are together
	}
	for i := range series {
		order[i] = series[i].key.Hi&bits<<32 | uint64(i)
	}
	slices.Sort(order)
	unsorted := slices.Clone(series)
	for i, from := range order {
		series[i] = unsorted[uint32(from)]
	}
}
