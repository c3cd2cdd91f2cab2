package leaf

import (
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/wire"
)

// An Outline is enough of a leaf to tell which shards keep its summary. Reading one compiles no regular expression.
type Outline struct{ matchers []wire.MatcherText }

// OutlineOf checks a Key as Decode does, except for its regular expressions.
func OutlineOf(key []byte) (Outline, error) {
	_, matchers, err := readKey(key)
	return Outline{matchers}, err
}

// Metric returns Leaf.Metric.
func (o Outline) Metric() (metric string) {
	for _, m := range o.matchers {
		if m.Type == labels.MatchEqual && m.Name == model.MetricNameLabel {
			metric = m.Value
		}
	}
	return metric
}

// Equalities returns Leaf.Equalities.
func (o Outline) Equalities() []*labels.Matcher {
	ms := make([]*labels.Matcher, 0, len(o.matchers))
	for _, m := range o.matchers {
		if m.Type == labels.MatchEqual {
			ms = append(ms, &labels.Matcher{Type: m.Type, Name: m.Name, Value: m.Value})
		}
	}
	return ms
}
