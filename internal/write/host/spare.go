package host

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/write/replica"
)

// A node can have a copy of a shard without being in its view, as after the shard has moved away. If the members then lose their
// disks, that spare copy may be the last with some writes. So the node deletes it only once the shard's primary says that the
// shard is whole: every member of the view is alive and has all the data.

// wholeMethod takes a wholeRequest to a primary. The reply has a whole for each of those shards that can do without the caller's copy.
var wholeMethod = rpc.Method{Name: "replica.whole", Lane: rpc.Control}

const wholeTimeout = 2 * time.Second

type wholeRequest struct {
	Cluster   string                               `json:"cluster"`
	Committed map[cluster.ShardID]cluster.Position `json:"committed"` // as in replica.Outside
}

type whole struct {
	Epoch   uint32 `json:"epoch"`
	Deleted uint64 `json:"deleted,omitempty"` // the index of the last entry that deleted samples
}

// runSpares deletes the copies that are outside their views, if they are unwanted or keep a full disk from getting the room of a deletion.
func (h *Host) runSpares() {
	for pulse.Sleep(h.ctx, pulse.Until(time.Second)) {
		var (
			m      *cluster.Map
			copies []replica.Outside
		)
		full := h.outOfSpace()
		h.step(func(n *replica.Node) { m, copies = h.m, n.Outsiders() })
		copies = slices.DeleteFunc(copies, func(c replica.Outside) bool { return !c.Unwanted && !full })
		if len(copies) == 0 {
			continue
		}
		wholes := h.askPrimaries(m, copies)
		for _, c := range copies {
			if w, ok := wholes[c.Shard]; ok && full {
				h.forfeitDeleted(h.slots.get(c.Shard), w)
			}
		}
		h.step(func(n *replica.Node) {
			for _, c := range copies {
				n.Discard(c.Shard, wholes[c.Shard].Epoch)
			}
		})
	}
}

func (h *Host) askPrimaries(m *cluster.Map, copies []replica.Outside) map[cluster.ShardID]whole {
	questions := map[cluster.ID]map[cluster.ShardID]cluster.Position{}
	for _, c := range copies {
		if questions[c.Primary] == nil {
			questions[c.Primary] = map[cluster.ShardID]cluster.Position{}
		}
		questions[c.Primary][c.Shard] = c.Committed
	}
	ctx, cancel := context.WithTimeout(h.ctx, wholeTimeout)
	defer cancel()
	var (
		calls sync.WaitGroup
		mu    sync.Mutex
	)
	wholes := map[cluster.ShardID]whole{}
	for primary, shards := range questions {
		calls.Go(func() {
			req := wire.EncodeJSON(wholeRequest{m.Cluster, shards})
			reply, err := h.cfg.Pool.Call(ctx, m.Members[primary].Address, wholeMethod, req)
			var answers map[cluster.ShardID]whole
			if err != nil || wire.DecodeJSON(reply, &answers) != nil {
				return // A shard without an answer keeps its copy.
			}
			mu.Lock()
			defer mu.Unlock()
			maps.Copy(wholes, answers)
		})
	}
	calls.Wait()
	return wholes
}

func (h *Host) serveWhole(_ context.Context, body []byte) ([]byte, error) {
	var req wholeRequest
	if err := wire.DecodeJSON(body, &req); err != nil {
		return nil, fault.Refused("a question about shards: %w", err)
	}
	wholes := map[cluster.ShardID]whole{}
	h.step(func(n *replica.Node) {
		for id := range req.Committed {
			if epoch, ok := n.Whole(id); ok && h.m.Cluster == req.Cluster {
				wholes[id] = whole{Epoch: epoch}
			}
		}
	})
	for id, w := range wholes {
		if sh := h.Held(id); sh == nil || sh.Refutes(req.Committed[id]) {
			delete(wholes, id)
		} else {
			wholes[id] = whole{w.Epoch, sh.LastDeletion()}
		}
	}
	return json.Marshal(wholes)
}

// Spares returns the shards of which this node has a log, although the map does not say so.
func (h *Host) Spares() (ids []cluster.ShardID) {
	h.step(func(n *replica.Node) { ids = n.Spares() })
	return ids
}
