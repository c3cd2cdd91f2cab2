package route

import (
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/register"
)

// PutRegisters logs some puts on a shard, and returns the indexes of those that lost their compare-and-set.
// After an error, any of them may still take effect.
func (w *Writer) PutRegisters(id cluster.ShardID, puts []register.Put, deadline time.Time) (lost []int, _ error) {
	return w.PutRegistersOn([]cluster.ShardID{id}, puts, deadline)
}

// PutRegistersOn is PutRegisters on each of several shards.
func (w *Writer) PutRegistersOn(ids []cluster.ShardID, puts []register.Put, deadline time.Time) (lost []int, _ error) {
	m := w.cfg.Source.Map()
	if m == nil {
		return nil, fault.Refused("this gateway has not joined the cluster yet")
	}
	carrier := &Request{layout: m, began: time.Now(), deadline: deadline, parts: 1, done: make(chan error, 1)}
	r := w.rounds.Get().(*writeBatch)
	defer w.rounds.Put(r)
	r.build([]part{{Request: carrier}}, nil)
	entry := batch.Registers(puts)
	for _, id := range ids {
		r.touchedBy(0).add(id)
		r.pending.add(id)
		p := r.parcel(id)
		p.entry = entry
		p.fence = w.fences.current().of(id)
		p.items = []item{{kind: floatsItem, extent: extent{0, uint32(len(puts))}}} // The result counts puts as it does floats.
	}
	w.deliver(r, false)
	if err := <-carrier.done; err != nil {
		return nil, err
	}
	w.witness.keep()
	for _, x := range carrier.rejects {
		lost = append(lost, x.Index)
	}
	return lost, nil
}
