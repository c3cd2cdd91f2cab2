package serve

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/store"
)

func unlisted(src *source) error {
	return fault.Refused("shard %d may have new series of which no news is sent", src.attest.ID)
}

func (q *query) listPods(req *shardapi.LookupRequest, route *routing) ([]shardapi.Sighting, []shardapi.Attest, error) {
	return collect(q, asksOf(req.Shards), route, func() *job { return &job{} },
		func(_ context.Context, dst []shardapi.Sighting, src *source, _ []store.Series) ([]shardapi.Sighting, error) {
			if src.Listing() != batch.Listed {
				return nil, unlisted(src)
			}
			had := len(dst)
			for label, hash := range map[string]func(string) uint64{placement.PodLabel: placement.NameOf, model.InstanceLabel: placement.OutlineOf} {
				l := store.ListValues(label).WithAllLive()
				for _, ms := range src.allVisible(selectorsOf(req)) {
					if err := src.List(l, ms, req.Start, req.End); err != nil {
						return nil, err
					}
				}
				for value := range l.All() {
					dst = append(dst, shardapi.SightingOf(hash(value), src.attest.ID))
				}
			}
			slices.Sort(dst[had:])
			dst = dst[:had+len(slices.Compact(dst[had:]))]
			return dst, q.held.grow(int64(len(dst)-had) * bytesPerResult)
		})
}
