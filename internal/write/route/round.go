package route

import (
	"errors"
	"iter"
	"math/bits"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/write/batch"
)

// round merges requests into one entry for each shard, and gives each request
// back as soon as the entries that it touched have committed. It has no I/O and
// belongs to one goroutine.
type round struct {
	requests []*Request // nil once given back
	cursors  []int      // for each request, how many words of its shardSet are known to be committed
	left     int        // requests not given back
	parcels  []parcel   // by shard
	pending  shardSet
	encoded  []byte // backs every parcel.entry
}

// parcel is one shard's part of a round.
type parcel struct {
	builder batch.Builder
	// Where each item of the entry came from. For a define it is a series.
	floats, histograms, defines []origin
	entry                       []byte
	attempt                     attempt
}

type origin struct{ request, index uint32 }

// shardSet is a bit for each shard.
type shardSet []uint64

func (s shardSet) emptied(shards int) shardSet {
	return append(s[:0], make(shardSet, (shards+63)/64)...)
}

func (s shardSet) add(id cluster.ShardID)      { s[id/64] |= 1 << (id % 64) }
func (s shardSet) remove(id cluster.ShardID)   { s[id/64] &^= 1 << (id % 64) }
func (s shardSet) has(id cluster.ShardID) bool { return s[id/64]&(1<<(id%64)) != 0 }

func (s shardSet) all() iter.Seq[cluster.ShardID] {
	return func(yield func(cluster.ShardID) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(cluster.ShardID(i*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

func (w *Writer) runRound(requests []*Request) {
	start := time.Now()
	r := w.rounds.Get().(*round)
	r.build(requests)
	w.deliver(r)
	if !wire.Oversized(r.encoded) { // and so are the parcels
		w.rounds.Put(r)
	}
	w.metrics.roundTime.Observe(time.Since(start).Seconds())
}

func (r *round) build(requests []*Request) {
	shards := len(requests[0].layout.Shards)
	if len(r.parcels) != shards {
		r.parcels = make([]parcel, shards)
	}
	r.requests, r.left = requests, len(requests)
	r.cursors = append(r.cursors[:0], make([]int, len(requests))...)
	r.pending = r.pending.emptied(shards)
	for i, req := range requests {
		req.touched = req.touched.emptied(shards)
		r.merge(uint32(i), req)
		for j, word := range req.touched {
			r.pending[j] |= word
		}
	}
	size := 0
	for id := range r.pending.all() {
		size += r.parcels[id].builder.Size() + 32
	}
	r.encoded = slices.Grow(r.encoded[:0], size)
	for id := range r.pending.all() {
		p, start := &r.parcels[id], len(r.encoded)
		r.encoded = p.builder.Append(r.encoded)
		p.entry = r.encoded[start:]
	}
}

func (r *round) merge(n uint32, req *Request) {
	for _, d := range req.defines {
		s := &req.series[d.series]
		p := &r.parcels[s.shard]
		s.ref = p.builder.Define(d.lset)
		p.defines = append(p.defines, origin{n, d.series})
		req.touched.add(s.shard)
	}
	for i, f := range req.floats {
		s := req.series[f.series].place
		p := &r.parcels[s.shard]
		p.builder.From(req.sender(s))
		p.builder.Float(s.ref, f.t, f.v)
		p.floats = append(p.floats, origin{n, uint32(i)})
		req.touched.add(s.shard)
	}
	for i, h := range req.histograms {
		s := req.series[h.series].place
		p := &r.parcels[s.shard]
		p.builder.From(req.sender(s))
		p.builder.Histogram(s.ref, h.t, h.h, h.fh)
		p.histograms = append(p.histograms, origin{n, uint32(i)})
		req.touched.add(s.shard)
	}
	for _, d := range req.descriptions {
		r.parcels[d.shard].builder.Metadata(d.Name, d.Metadata.Metadata)
		req.touched.add(d.shard)
	}
}

func (p *parcel) origins(x batch.Reject) []origin {
	if x.Histogram {
		return p.histograms
	}
	return p.floats
}

// commit passes a shard's result on to the requests that are still waiting.
func (r *round) commit(id cluster.ShardID, res *batch.Result) error {
	p := &r.parcels[id]
	if len(res.Refs) != len(p.defines) || slices.ContainsFunc(res.Rejects, func(x batch.Reject) bool { return x.Index >= len(p.origins(x)) }) {
		return errors.New("its result does not fit the entry")
	}
	for i, from := range p.defines {
		if req := r.requests[from.request]; req != nil {
			req.series[from.index].ref = res.Refs[i]
		}
	}
	for _, x := range res.Rejects {
		from := p.origins(x)[x.Index]
		if req := r.requests[from.request]; req != nil {
			x.Index = int(from.index)
			req.rejects, req.limit = append(req.rejects, x), max(req.limit, res.Limit)
		}
	}
	r.drop(id)
	return nil
}

// drop takes a shard out of the round, leaving its parcel ready for the next.
func (r *round) drop(id cluster.ShardID) {
	p := &r.parcels[id]
	p.builder.Reset()
	p.floats, p.histograms, p.defines = p.floats[:0], p.histograms[:0], p.defines[:0]
	p.entry, p.attempt = nil, attempt{}
	r.pending.remove(id)
}

// giveBack returns the requests that are done or out of patience.
func (r *round) giveBack(now time.Time) {
	for i, req := range r.requests {
		if req == nil {
			continue
		}
		at := r.cursors[i]
		for at < len(r.pending) && r.pending[at]&req.touched[at] == 0 {
			at++
		}
		if r.cursors[i] = at; at == len(r.pending) {
			r.finish(i, nil)
		} else if now.After(req.deadline) {
			id := at*64 + bits.TrailingZeros64(r.pending[at]&req.touched[at])
			r.finish(i, fault.Refused("shard %d did not take the write in time: %s", id, r.parcels[id].attempt.why()))
		}
	}
}

func (r *round) finish(i int, err error) {
	r.requests[i].done <- err
	r.requests[i] = nil
	r.left--
}

// end refuses the requests that are left and empties the round.
func (r *round) end() {
	for i, req := range r.requests {
		if req != nil {
			r.finish(i, errClosed)
		}
	}
	for id := range r.pending.all() {
		r.drop(id)
	}
}
