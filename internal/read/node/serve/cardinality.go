package serve

import (
	"context"
	"time"

	"github.com/prometheus/common/model"

	"harborline.example/tidemark/internal/inspect/cardinality"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/yield"
)

// countSeries gives each worker one counter for all its shards. The request's End is the gateway's time.
func (q *query) countSeries(req *shardapi.LookupRequest, route *routing) ([]byte, []shardapi.Attest, error) {
	now := time.UnixMilli(req.End)
	boundary, scope := selectorsOf(req)[0], scopeOf(req)
	counters, attests, err := collect(q, asksOf(req.Shards), route, func() *job { return &job{} },
		func(_ context.Context, own []*cardinality.Counter, src *source, _ []store.Series) ([]*cardinality.Counter, error) {
			if own == nil {
				own = append(own, cardinality.NewCounter(req.End))
			}
			var clock yield.Clock
			counts := func(v store.Vitals) bool { return !src.hidesAny() || !src.hides(v.Labels.Get(model.MetricNameLabel)) }
			had := own[0].Bytes()
			src.EachLiveOf(scope, func(v store.Vitals) {
				clock.Tick()
				if counts(v) {
					own[0].Add(scope.Show(v.Labels), v.Oldest, v.Newest, v.Ended(now) && !v.Behind(now))
				}
			})
			err := src.EachRetired(boundary, req.End-cardinality.Window.Milliseconds(), func(v store.Vitals) {
				clock.Tick()
				if counts(v) {
					own[0].AddRetired(scope.Show(v.Labels), v.Oldest)
				}
			})
			if err != nil {
				return own, err
			}
			if q.held.used.Load()+own[0].Bytes()-had > q.memory.limit*3/8 { // Near the series limit, which is when it is needed.
				own[0].Shrink()
			}
			return own, q.held.grow(own[0].Bytes() - had)
		})
	if err != nil {
		return nil, nil, err
	}
	counters = append(counters, cardinality.NewCounter(req.End)) // in case no shard could be read
	for _, c := range counters[1:] {
		counters[0].Absorb(c)
	}
	return counters[0].Encode(), attests, nil
}
