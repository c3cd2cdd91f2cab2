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

// news answers shardapi.NewsMethod. It is too little work to take a turn.
func (s *Service) news(ctx context.Context, b []byte) ([]byte, error) {
	var req shardapi.NewsRequest
	if err := req.Decode(b); err != nil {
		return nil, fault.Refused("%w", err)
	}
	arrived := s.cfg.Peers.Now()
	s.cfg.Peers.Ask(arrived, req.Shard)
	s.cfg.Peers.Await(ctx, arrived, req.Shard)
	if sh, ticket, ok := s.cfg.Shards.BeginRead(req.Shard); ok {
		pods, upTo, whole := sh.News(s.trusted(req.Since, req.Age))
		if s.endRead(arrived, req.Shard, ticket) {
			return (&shardapi.News{Position: upTo, Gap: !whole, Pods: pods}).Append(nil), nil
		}
	}
	return nil, fault.Refused("this replica is not in sync, or has no read lease")
}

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
