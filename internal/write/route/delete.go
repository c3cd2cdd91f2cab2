package route

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/write/batch"
)

// Delete returns nil once a deletion has committed on every shard that it concerns. After an error it may have on some,
// and it is safe to repeat.
func (w *Writer) Delete(ctx context.Context, d batch.Deletion) error {
	m := w.cfg.Source.Map()
	if !usable(m) {
		return errNoMap
	}
	d.ID = rand.Uint64() | 1
	entry, left := d.Append(nil), map[cluster.ShardID]bool{}
	for _, ms := range d.Selectors {
		for _, id := range m.ShardsFor(ms) {
			left[id] = true
		}
	}
	if err := w.prepareDeletion(ctx, m, entry, left); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, w.cfg.Patience)
	defer cancel()
	for why := ""; ; w.cfg.Source.Refresh() {
		m = w.cfg.Source.Map()
		try, cancel := context.WithTimeout(ctx, w.cfg.Patience/3) // a primary may be paused
		primary := func(id cluster.ShardID) []cluster.ID { return []cluster.ID{m.Shards[id].View.Primary} }
		w.callNodes(try, m, batch.WriteMethod, framesOf(entry, left, primary), func(node cluster.ID, f batch.Frame, data []byte, err error) {
			var reply batch.Reply
			if err == nil {
				err = reply.Decode(data)
			}
			for i := range f {
				if err == nil && i < len(reply) && reply[i].Status == batch.Committed {
					delete(left, f[i].Shard)
				} else {
					why = fmt.Sprintf("node %q has not committed it for shard %d", node, f[i].Shard)
				}
			}
		})
		if cancel(); len(left) == 0 {
			return nil
		}
		if !pulse.Sleep(ctx, 250*time.Millisecond) {
			return fault.Refused("%d shards have not taken the deletion, so send it again: %s", len(left), why)
		}
	}
}

// prepareDeletion has every replica rewrite its files, so that writes need not wait for that behind the entry. It takes
// out the shards that have nothing to delete. A replica that cannot be reached does its work when it applies the entry.
func (w *Writer) prepareDeletion(ctx context.Context, m *cluster.Map, entry []byte, shards map[cluster.ShardID]bool) (failure error) {
	frames := framesOf(entry, shards, func(id cluster.ShardID) []cluster.ID { return m.Shards[id].View.InSync })
	w.callNodes(ctx, m, batch.PrepareMethod, frames, func(node cluster.ID, f batch.Frame, empty []byte, err error) {
		if fault.KindOf(err) == fault.KindLimit {
			failure = fault.Refused("nothing was deleted, because node %s cannot rewrite its files: %v", node, err)
		}
		for i := 0; err == nil && i < min(len(f), len(empty)); i++ {
			if empty[i] == 1 {
				delete(shards, f[i].Shard)
			}
		}
	})
	if ctx.Err() != nil {
		return fault.Refused("nothing was deleted yet, and the nodes keep what they have prepared: send it again")
	}
	return failure
}

func framesOf(entry []byte, shards map[cluster.ShardID]bool, nodes func(cluster.ShardID) []cluster.ID) map[cluster.ID]batch.Frame {
	frames := map[cluster.ID]batch.Frame{}
	for _, id := range slices.Sorted(maps.Keys(shards)) {
		for _, node := range nodes(id) {
			frames[node] = append(frames[node], batch.Entry{Shard: id, Data: entry})
		}
	}
	return frames
}

// callNodes sends each node its frame, and passes on the outcomes one at a time.
func (w *Writer) callNodes(ctx context.Context, m *cluster.Map, method rpc.Method, frames map[cluster.ID]batch.Frame,
	outcome func(cluster.ID, batch.Frame, []byte, error),
) {
	var (
		calls sync.WaitGroup
		mu    sync.Mutex
	)
	for node, f := range frames {
		calls.Go(func() {
			reply, err := w.callNode(ctx, m.Members[node], method, f.Append(nil))
			mu.Lock()
			defer mu.Unlock()
			outcome(node, f, reply, err)
		})
	}
	calls.Wait()
}

// callNode stops waiting for a node that is marked down while it prepares, which may take minutes.
func (w *Writer) callNode(ctx context.Context, to cluster.Member, method rpc.Method, req []byte) ([]byte, error) {
	type result struct {
		reply []byte
		err   error
	}
	done := make(chan result, 1)
	defer w.cfg.Pool.Start(to.Address, method, req, nil, func(reply []byte, err error) { done <- result{slices.Clone(reply), err} })()
	for {
		changed := w.cfg.Source.Changed()
		if method == batch.PrepareMethod && !w.cfg.Source.Map().Live(to.ID) {
			return nil, fmt.Errorf("node %s is down", to.ID)
		}
		select {
		case r := <-done:
			return r.reply, r.err
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
