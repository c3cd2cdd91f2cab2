package store

import (
	"math"
	"sort"

	"github.com/prometheus/prometheus/model/labels"
)

// Labels returns the labels of s. They may be kept.
func (sh *Shard) Labels(s Series) labels.Labels { return s.lset }

// Select appends each series that matches and has a sample in [mint, maxt], once. It may add some that have samples
// only on both sides of the range.
func (sh *Shard) Select(dst []Series, ms []*labels.Matcher, mint, maxt int64) ([]Series, error) {
	sel := sh.Selection(ms, mint, maxt)
	return sel.Next(dst, math.MaxInt)
}

// selectMemory calls search under the lock, with mint raised to the floor, unless the range is then empty. It returns that
// mint, and the files whose catalogs hold the series that are not in memory.
func (sh *Shard) selectMemory(mint, maxt int64, search func(mint int64)) ([]*file, int64, error) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	mint = max(mint, sh.floor)
	if sh.err != nil || mint > maxt {
		return nil, mint, sh.err
	}
	search(mint)
	return sh.files, mint, nil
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
		isNew := func(i int) bool { return l.identityAt(m.Slots[i]).birth > after }
		for _, slot := range m.Slots[sort.Search(len(m.Slots), isNew):] {
			if sh.matches(slot, rest) {
				dst = append(dst, l.handle(slot))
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
