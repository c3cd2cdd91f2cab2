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

// listPods returns the hashes of the pods, namespaces and instance outlines that each shard has for a selector. Gateways use
// the lists to skip shards (see package hint). A shard refuses until its new series are sure to be announced in the news,
// since its list could otherwise go stale unnoticed.
func (q *query) listPods(req *shardapi.LookupRequest, route *routing) ([]shardapi.Sighting, []shardapi.Attest, error) {
	listed := map[string]func(string) uint64{
		placement.PodLabel: placement.NameOf, placement.NamespaceLabel: placement.NamespaceOf, model.InstanceLabel: placement.OutlineOf,
	}
	return collect(q, asksOf(req.Shards), route, func() *job { return &job{} },
		func(_ context.Context, dst []shardapi.Sighting, src *source, _ []store.Series) ([]shardapi.Sighting, error) {
			if src.Listing() != batch.Listed {
				return nil, unlisted(src)
			}
			had := len(dst)
			for label, hash := range listed {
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
