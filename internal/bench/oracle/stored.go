package oracle

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
)

// Stored is series in memory, each with its points in the order of time. It is a storage.Queryable.
type Stored []promql.Series

// Querier implements storage.Queryable. It selects series in their own order, and knows no label names or values.
func (s Stored) Querier(_, _ int64) (storage.Querier, error) {
	return storedQuerier{storage.NoopQuerier(), s}, nil
}

type storedQuerier struct {
	storage.Querier
	series Stored
}

func (q storedQuerier) Select(_ context.Context, _ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	set := &seriesSet{}
	for _, s := range q.series {
		if Matches(s.Metric, matchers) {
			set.rest = append(set.rest, promql.NewStorageSeries(s))
		}
	}
	return set
}

// Matches reports whether a selector selects a series.
func Matches(lset labels.Labels, selector []*labels.Matcher) bool {
	return !slices.ContainsFunc(selector, func(m *labels.Matcher) bool { return !m.Matches(lset.Get(m.Name)) })
}
