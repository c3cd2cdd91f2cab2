package route

import (
	"context"
	"sync"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/write/batch"
)

// witness remembers how far each shard has been seen to commit. If the disks that hold a write all go back, nothing else
// knows of it, so nodes ask before they change a view.
type witness struct {
	mu    sync.Mutex
	acked map[cluster.ShardID]cluster.Position
}

// note takes a reply, before any request is answered on its word.
func (w *witness) note(shard func(i int) cluster.ShardID, reply batch.Reply) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := range reply {
		if id, pos := shard(i), reply[i].Position; pos.Compare(w.acked[id]) > 0 {
			w.acked[id] = pos
		}
	}
}

// Register makes srv answer batch.AckedMethod.
func (w *Writer) Register(srv *rpc.Server) { srv.Handle(batch.AckedMethod, w.testify) }

func (w *Writer) testify(_ context.Context, req []byte) ([]byte, error) {
	var shards batch.Inquiry
	if err := shards.Decode(req); err != nil {
		return nil, fault.Invalid("%w", err)
	}
	m := w.cfg.Source.Map()
	if m == nil {
		return nil, errNoMap
	}
	reply := batch.Acked{Cluster: m.Cluster}
	w.witness.mu.Lock()
	defer w.witness.mu.Unlock()
	for _, id := range shards {
		reply.Positions = append(reply.Positions, w.witness.acked[id])
	}
	return reply.Append(nil), nil
}
