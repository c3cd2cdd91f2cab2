package store

import (
	"math"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
)

// Late narrows Oldest to a selector of one metric. It appends some of its series that got samples far in the past after
// since, and returns a time no later than any sample that the others got. That is math.MinInt64 if it cannot tell.
// It may add series that only a slow matcher refuses.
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
