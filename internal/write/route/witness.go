package route

import (
	"context"
	"encoding/binary"
	"sync"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/wire"
)

// slotBytes holds one shard's epoch, index and checksum. No slot straddles two sectors, so a power cut tears none.
const slotBytes = 16

// witness remembers how far each shard has been seen to commit. If the disks that hold a write all go back, nothing else
// knows of it, so nodes ask before they change a view.
type witness struct {
	mu       sync.Mutex
	slots    []byte // as in the file
	from, to int    // the bytes that the file lacks; to is exclusive, and 0 if there are none
	file     *witnessFile
}

// saltOf keeps one cluster's slots from counting in another.
func saltOf(m *cluster.Map) uint32 { return wire.Checksum([]byte(m.Cluster)) }

// getLocked returns zero for a slot that is missing or damaged.
func (w *witness) getLocked(salt uint32, id cluster.ShardID) cluster.Position {
	slot := w.slots[min(int(id)*slotBytes, len(w.slots)):]
	if len(slot) < slotBytes || binary.LittleEndian.Uint32(slot[12:]) != wire.Checksum(slot[:12])^salt^uint32(id) {
		return cluster.Position{}
	}
	return cluster.Position{Epoch: binary.LittleEndian.Uint32(slot), Index: binary.LittleEndian.Uint64(slot[4:])}
}

// note takes a reply. Call keep before any request is answered on its word.
func (w *witness) note(m *cluster.Map, shard func(i int) cluster.ShardID, reply batch.Reply) {
	salt := saltOf(m)
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := range reply {
		w.raiseLocked(salt, shard(i), reply[i].Position)
	}
}

// noteReceipt takes what another gateway has seen of a deletion. On a shard that a metric has left, that may be the only entry
// for a long time.
func (w *witness) noteReceipt(m *cluster.Map, r *receipt) {
	if r.Cluster != m.Cluster {
		return
	}
	salt := saltOf(m)
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, p := range r.Pieces {
		for _, positions := range []shardPositions{p.At, p.Former} {
			for id, pos := range positions {
				isRepeat := pos == cluster.Repair{Epoch: pos.Epoch}.Done() // No log has that position.
				if int(id) < len(m.Shards) && !isRepeat {
					w.raiseLocked(salt, id, pos)
				}
			}
		}
	}
}

func (w *witness) raiseLocked(salt uint32, id cluster.ShardID, pos cluster.Position) {
	if pos.Compare(w.getLocked(salt, id)) <= 0 {
		return
	}
	at := int(id) * slotBytes
	w.slots = append(w.slots, make([]byte, max(0, at+slotBytes-len(w.slots)))...)
	slot := w.slots[at:]
	binary.LittleEndian.PutUint32(slot, pos.Epoch)
	binary.LittleEndian.PutUint64(slot[4:], pos.Index)
	binary.LittleEndian.PutUint32(slot[12:], wire.Checksum(slot[:12])^salt^uint32(id))
	w.markLocked(at, at+slotBytes)
}

func (w *witness) markLocked(from, to int) {
	if w.to == 0 || from < w.from {
		w.from = from
	}
	w.to = max(w.to, to)
}

// Register makes srv answer batch.AckedMethod, batch.MissedMethod and the other gateways.
func (w *Writer) Register(srv *rpc.Server) {
	srv.Handle(batch.AckedMethod, w.testify)
	srv.Handle(batch.MissedMethod, w.listMissed)
	srv.Handle(receiptsMethod, w.takeReceipts)
}

func (w *Writer) testify(_ context.Context, req []byte) ([]byte, error) {
	var shards batch.Inquiry
	if err := shards.Decode(req); err != nil {
		return nil, fault.Refused("%w", err)
	}
	m := w.cfg.Source.Map()
	if m == nil {
		return nil, errNoMap
	}
	reply := batch.Acked{Cluster: m.Cluster}
	w.witness.mu.Lock()
	defer w.witness.mu.Unlock()
	for _, id := range shards {
		reply.Positions = append(reply.Positions, w.witness.getLocked(saltOf(m), id))
	}
	return reply.Append(nil), nil
}
