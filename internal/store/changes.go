package store

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/index"
)

// Late narrows Oldest to a selector of one metric. It appends some of its series that got samples far in the past after
// since, and returns a time no later than any sample that the others got. That is math.MinInt64 if it cannot tell.
// It may add series that only a slow matcher refuses.
func (sh *Shard) Late(dst []labels.Labels, metric string, ms []*labels.Matcher, since cluster.Position) (_ []labels.Labels, others int64) {
	ms, _ = divideForStreams(ms)
	had := len(dst)
	dst, others = sh.lateOf(dst, metric, slices.DeleteFunc(slices.Clone(ms), isPattern), since)
	patterns := slices.DeleteFunc(slices.Clone(ms), func(m *labels.Matcher) bool { return !isPattern(m) || isSlow(m) })
	kept := slices.DeleteFunc(dst[had:], func(lset labels.Labels) bool { return !index.Matches(lset, patterns) })
	return dst[:had+len(kept)], others
}

// lateOf is Late for matchers that may run under the lock.
func (sh *Shard) lateOf(dst []labels.Labels, metric string, ms []*labels.Matcher, since cluster.Position) (_ []labels.Labels, others int64) {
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
