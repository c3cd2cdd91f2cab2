package serve

import (
	"context"
	"time"

	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/tenant"
)

// scopeOf takes a request whose only selector is a tenant's boundary, or that has none and is for all tenants.
func scopeOf(req *shardapi.LookupRequest) tenant.Scope {
	if boundary := selectorsOf(req)[0]; len(boundary) > 0 {
		return tenant.OfSelector(boundary).Scope()
	}
	return tenant.All
}

// weigh answers the look-ups behind tenants' quotas. It reports which of the request's series take no more quota, and,
// unless only keys are asked for, the sizes of tenants or metrics at the same moment.
func (q *query) weigh(req *shardapi.LookupRequest, route *routing, resp *shardapi.LookupResponse) error {
	type ofShard struct {
		keys  []shardapi.SeriesKey
		sizes []shardapi.Size
	}
	all, attests, err := collect(q, asksOf(req.Shards), route, func() *job { return &job{} },
		func(_ context.Context, dst []ofShard, src *source, _ []store.Series) ([]ofShard, error) {
			var found ofShard
			src.Weigh(func(scale store.Scale) {
				found.keys = freeKeys(scale, req.KeysOn(src.attest.ID), time.UnixMilli(req.End))
				if req.Kind != shardapi.LookupKeys {
					found.sizes = sizesOn(src, scale, req)
				}
			})
			return append(dst, found), q.held.grow(int64(len(found.sizes)) * 2 * bytesPerResult)
		})
	for _, found := range all {
		resp.Keys = append(resp.Keys, found.keys...)
		resp.Sizes = append(resp.Sizes, found.sizes...)
	}
	resp.Sizes = shardapi.SumSizes(resp.Sizes)
	resp.Shards = attests
	return err
}

// freeKeys returns the keys that need no more of a quota: those that are live, and the first few replicas of live series.
func freeKeys(scale store.Scale, keys []shardapi.SeriesKey, now time.Time) (free []shardapi.SeriesKey) {
	joining := map[segment.Key]int64{}
	for _, k := range keys {
		series := segment.Key{Hi: k.Hi, Lo: k.Lo}
		if scale.IsLive(series, k.Replica) {
			free = append(free, k)
		} else if active, live := scale.Replicas(series, now); live && active+joining[series] < tenant.FreeReplicas {
			joining[series]++
			free = append(free, k)
		}
	}
	return free
}

func sizesOn(src *source, scale store.Scale, req *shardapi.LookupRequest) (sizes []shardapi.Size) {
	for m := range scale.Metrics(scopeOf(req), time.UnixMilli(req.End)) {
		if src.hides(m.Name) {
			continue
		}
		size := shardapi.Size(m)
		if req.Kind == shardapi.LookupTenantSizes {
			size.Name = string(tenant.OfMetric(m.Name))
		}
		if n := len(sizes); n > 0 && sizes[n-1].Name == size.Name {
			sizes[n-1].Add(size)
		} else {
			sizes = append(sizes, size)
		}
	}
	return sizes
}
