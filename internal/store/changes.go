package store

import (
	"math"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
)

// Late is a more exact Oldest, for one selector of one metric. With Oldest, a single series that gets a very old sample makes the
// whole metric look changed from that time on.
//
// Late appends the labels of some matching series that got such samples after since. others is no later than any sample that the
// remaining series got, or math.MinInt64 if the shard cannot tell. Slow matchers are not applied (see matching.go).
func (sh *Shard) Late(dst []labels.Labels, metric string, ms []*labels.Matcher, since cluster.Position) (_ []labels.Labels, others int64) {
	ms, _ = sh.divide(ms)
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if !sh.follows(metric, since) || metric == "" {
		return dst, math.MinInt64
	}
	i, known := sh.live.byName[metric]
	others = sh.live.writes.Late(i, known, since.Index, func(slot uint32) {
		if sh.matches(slot, ms) {
			dst = append(dst, sh.live.labels(slot))
		}
	})
	return dst, others
}
