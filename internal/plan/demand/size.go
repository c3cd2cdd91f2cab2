package demand

import (
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
)

// assumedInterval is the time between two samples of a series, for estimates.
const assumedInterval = 10 * second

// Size is how many series a leaf selects, and how many groups it returns.
type Size struct{ Series, Groups int64 }

// Bytes estimates the size of one copy of a summary of l, which has this size.
func (s Size) Bytes(l *leaf.Leaf, w plan.Window, d cluster.Directory) int64 {
	const perSeries, perGroup, perValue, perShard = 10, 150, 8, 450
	perStep := int64(perValue)
	if l.Op == leaf.Samples {
		perStep *= 1 + l.Reach/assumedInterval
	}
	shards := min(s.Series+1, int64(d.SpreadOf(l.Metric())))
	return s.Series*perSeries + s.parts(l, d)*(perGroup+w.Steps()*perStep) + shards*perShard
}

// parts estimates how many groups the shards keep between them: a group has a part on each shard that holds one of its
// series. One of a single job or instance can be on only some of its metric's shards.
func (s Size) parts(l *leaf.Leaf, d cluster.Directory) int64 {
	if s.Groups == 0 || l.Op.PerSeries() {
		return s.Series
	}
	fixes := func(name string) bool {
		return l.GroupsBy(name) || slices.ContainsFunc(l.Matchers, func(m *labels.Matcher) bool { return m.Name == name && m.Type == labels.MatchEqual })
	}
	like := []*labels.Matcher{{Name: model.MetricNameLabel, Value: l.Metric()}}
	source := fixes(model.InstanceLabel) || fixes("pod") // which is an instance by another name
	if source || fixes(model.JobLabel) {
		like = append(like, &labels.Matcher{Name: model.JobLabel, Value: "one"})
	}
	if source {
		like = append(like, &labels.Matcher{Name: model.InstanceLabel, Value: "one"})
	}
	shards, each := float64(len(d.Route(like).Shards)), float64(s.Series)/float64(s.Groups)
	return int64(math.Ceil(float64(s.Groups) * shards * (1 - math.Pow(1-1/shards, each))))
}

// Saved estimates the work, in samples, that a summary saves a repeated request. Most are refreshes, for which the cache leaves
// only the newest steps, so the length of the range counts for little. What one request did read is no guide.
//
// Unless the request's times are stored, the summary reads the same samples as the exact path, and saves only finding the series.
func Saved(series, length, reach int64, stored bool) int64 {
	const refreshesPerLoad, perSeries = 16, 64 // finding a series costs as much as reading that many of its samples
	if !stored {
		return series * perSeries
	}
	return series * ((length/refreshesPerLoad+min(length, minute)+reach)/assumedInterval + perSeries)
}

// Samples guesses how many some series have in a length of time.
func Samples(series, length int64) int64 { return series * (length/assumedInterval + 1) }
