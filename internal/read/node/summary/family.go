package summary

import (
	"cmp"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
)

// family is the summaries of one metric, or of none in particular, and their feeds. It is immutable.
type family struct {
	metric    string
	shards    []cluster.ShardID // that can hold the metric; complete for those that are warm here
	summaries []*summary        // by seq
	feeds     []*feed           // one for each such shard that is warm here, by shard

	// Each summary is listed once: under a label that its series must have, or else in rest.
	byLabel map[labels.Label][]*summary
	rest    []*summary
}

func newFamily(metric string, shards []cluster.ShardID, summaries []*summary) *family {
	f := &family{metric: metric, shards: shards, summaries: summaries, byLabel: map[labels.Label][]*summary{}}
	for _, s := range summaries {
		var best labels.Label
		for _, m := range s.leaf.Matchers {
			l := labels.Label{Name: m.Name, Value: m.Value}
			usable := m.Type == labels.MatchEqual && m.Value != "" && m.Name != model.MetricNameLabel
			if usable && (best.Name == "" || len(f.byLabel[l]) < len(f.byLabel[best])) {
				best = l
			}
		}
		if best.Name == "" {
			f.rest = append(f.rest, s)
		} else {
			f.byLabel[best] = append(f.byLabel[best], s)
		}
	}
	return f
}

// selector returns matchers for all series of the family's metric.
func selector(metric string) []*labels.Matcher {
	if metric == "" {
		return nil
	}
	return []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, metric)}
}

// selecting calls visit for each summary whose selector matches a series.
func (f *family) selecting(lset labels.Labels, visit func(*summary)) {
	f.candidates(lset, func(s *summary) {
		if matches(s.leaf.Matchers, lset) {
			visit(s)
		}
	})
}

// candidates calls visit for each summary whose selector may match a series.
func (f *family) candidates(lset labels.Labels, visit func(*summary)) {
	try := func(list []*summary) {
		for _, s := range list {
			visit(s)
		}
	}
	try(f.rest)
	if len(f.byLabel) > 0 {
		lset.Range(func(l labels.Label) { try(f.byLabel[l]) })
	}
}

func matches(ms []*labels.Matcher, lset labels.Labels) bool {
	for _, m := range ms {
		if !m.Matches(lset.Get(m.Name)) {
			return false
		}
	}
	return true
}

// feed returns nil if the shard is not warm here.
func (f *family) feed(id cluster.ShardID) *feed {
	if f == nil {
		return nil
	}
	if i, ok := slices.BinarySearchFunc(f.feeds, id, func(f *feed, id cluster.ShardID) int { return cmp.Compare(f.shard.id, id) }); ok {
		return f.feeds[i]
	}
	return nil
}

// after returns the first summary with a higher seq, or nil.
func (f *family) after(seq uint64) *summary {
	i, _ := slices.BinarySearchFunc(f.summaries, seq+1, func(s *summary, seq uint64) int { return cmp.Compare(s.seq, seq) })
	if i == len(f.summaries) {
		return nil
	}
	return f.summaries[i]
}

// started returns the seq up to which every feed has started its summaries.
func (f *family) started() uint64 {
	least := ^uint64(0)
	for _, feed := range f.feeds {
		if !feed.followsCopy() {
			least = min(least, feed.started.Load())
		}
	}
	return least
}
