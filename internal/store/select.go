package store

import (
	"math"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store/shardfile"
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
func (sh *Shard) selectMemory(mint, maxt int64, search func(mint int64)) ([]*shardfile.File, int64, error) {
	sh.selecting <- struct{}{}
	defer func() { <-sh.selecting }()
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	mint = max(mint, sh.floor)
	if sh.err != nil || mint > maxt {
		return nil, mint, sh.err
	}
	search(mint)
	return sh.files, mint, nil
}
