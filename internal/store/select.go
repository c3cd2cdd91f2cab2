package store

import (
	"math"
	"slices"
	"sort"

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
	l := &sh.live
	files, mint, err := sh.selectMemory(ms, mint, maxt, func(mint int64) {
		sh.eachIndex(ms, func(m *index.Metric, rest []*labels.Matcher) {
			m.Select(rest, l.labels, func(slot uint32) {
				if l.overlaps(slot, mint, maxt) {
					dst = append(dst, l.handle(slot))
				}
			})
		})
	}, func(s Series) { dst = append(dst, s) })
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

// selectMemory calls live to search the live series, and visits the matching ones in limbo, all under one lock.
// It returns the files whose catalogs hold the rest, and mint raised to the floor.
func (sh *Shard) selectMemory(ms []*labels.Matcher, mint, maxt int64, live func(mint int64), visit func(Series)) ([]*file, int64, error) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if mint = max(mint, sh.floor); sh.err != nil || mint > maxt {
		return nil, mint, sh.err
	}
	live(mint)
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
