package route

import (
	"context"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
)

// Ready returns nil if every shard has a primary. One that the controller does not hear counts if it answers this gateway.
func (w *Writer) Ready(ctx context.Context) error {
	m := w.cfg.Source.Map()
	if !usable(m) {
		return errNoMap
	}
	var probes errgroup.Group
	asked := map[cluster.ID]bool{}
	for id := range cluster.ShardID(len(m.Shards)) {
		p, ok := primaryOf(m, id)
		ok = ok && !m.Shards[id].View.Fresh && !m.Shards[id].View.Redoing()
		if ok && (p.State != cluster.Down || asked[p.ID]) {
			continue
		}
		asked[p.ID] = true
		if !ok {
			return errNoPrimary(id)
		}
		probes.Go(func() error {
			if !w.answers(ctx, p, w.detours.current()[p.Address]) {
				return errNoPrimary(id)
			}
			return nil
		})
	}
	return probes.Wait()
}

func errNoPrimary(id cluster.ShardID) error { return fault.Refused("shard %d has no primary", id) }
