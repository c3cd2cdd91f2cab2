package gather

import (
	"context"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/wire"
)

// Registers returns the registers that a shard has written after a revision.
func (g *Gatherer) Registers(ctx context.Context, id cluster.ShardID, since uint64) (changes register.Changes, _ error) {
	if _, _, err := g.Cluster(ctx); err != nil {
		return changes, err
	}
	err := g.single(ctx, shardapi.RegistersMethod, []cluster.ShardID{id}, single{
		charge:  func(int) error { return nil },
		request: func([]cluster.ShardID) []byte { return shardapi.RegistersRequest{Shard: id, Since: since}.Append(nil) },
		reply: func(b []byte) (answer, error) {
			r := wire.NewReader(b)
			got := register.ReadChanges(r)
			accept := func() error {
				changes = got
				return nil
			}
			return answer{attests: []shardapi.Attest{{ID: id, Status: shardapi.OK}}, accept: accept}, r.Err()
		},
	})
	return changes, err
}
