package gather

import (
	"context"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// Page returns replies that together speak exactly once for each shard that req concerns. The caller has waited for
// Cluster. charge is as in Query, but counts the replies' bytes only once.
func (g *Gatherer) Page(ctx context.Context, req shardapi.PageRequest, charge func(bytes int) error) (replies []*shardapi.PageResponse, err error) {
	err = g.followMoves(g.knownMap(), charge, func(m *cluster.Map, charge func(int) error) error {
		replies = nil
		route := m.Directory().RouteAll(req.Matchers)
		return g.single(ctx, shardapi.PageMethod, route.Shards, single{
			directory: m.Directory(),
			charge:    charge,
			request: func(shards []cluster.ShardID) []byte {
				req.Shards = shards
				req.Pins = shardapi.PinsFor(route.Grids, shards)
				return req.Append(nil)
			},
			reply: func(b []byte) (answer, error) {
				resp := new(shardapi.PageResponse)
				err := resp.Decode(b)
				return answer{attests: resp.Shards, grids: resp.Grids, accept: func() error {
					replies = append(replies, resp)
					return nil
				}}, err
			},
		})
	})
	return replies, err
}
