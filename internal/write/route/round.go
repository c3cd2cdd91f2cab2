package route

import (
	"errors"
	"iter"
	"math/bits"
	"slices"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/wire"
)

// writeBatch merges parts of requests into one entry for each shard, and gives each part
// back as soon as the entries that it touched have committed. It has no I/O and
// belongs to one goroutine.
type writeBatch struct {
	parts   []part   // with a nil Request once given back
	touched shardSet // one set after another, for each part
	cursors []int    // for each part, how many words of its shardSet are known to be committed
	left    int      // parts not given back
	parcels []parcel // by shard; zero unless it is pending
	pending shardSet
	anyOne  bool // the first commit ends it
	keyed   bool
	checks  checks
	items   []item // backs every parcel.items
	encoded []byte // backs every parcel.entry

	// Memory that is kept for the next round.
	builder  batch.Builder
	packer   batch.Packer
	unsorted []item
	next     []uint32   // by shard; zero between the steps of build
	frame    []byte     // the last that was sent
	keys     batch.Keys // of that frame
	reply    batch.Reply
}

// parcel is one shard's part of a round.
type parcel struct {
	items   []item
	entry   []byte
	shares  extent // in checks
	fence   uint64
	attempt attempt
}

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

func (w *Writer) runRound(parts []part, phased bool) {
	start := time.Now()
	parts = withoutExpired(parts, start)
	if len(parts) == 0 {
		return
	}
	parts, others := takeUnlike(parts)
	if len(others) > 0 {
		w.running.Go(func() { w.runRound(others, phased) })
	}
	r := w.rounds.Get().(*writeBatch)
	// What the gateway has learned since may be of deletions that came after a sender had given up.
	r.build(parts, slices.MinFunc(parts, func(a, b part) int { return a.began.Compare(b.began) }).fences)
	w.deliver(r, phased)
	if !wire.Oversized(r.encoded) { // and so is the rest
		w.rounds.Put(r)
	}
	w.metrics.roundTime.Observe(time.Since(start).Seconds())
}

func (r *writeBatch) touchedBy(part int) shardSet {
	return r.touched[part*len(r.pending):][:len(r.pending)]
}

func (r *writeBatch) parcel(id cluster.ShardID) *parcel { return &r.parcels[id] }

func (r *writeBatch) build(parts []part, fences fenceList) {
	shards := len(parts[0].layout.Shards)
	if len(r.parcels) != shards {
		r.parcels = make([]parcel, shards)
		r.next = make([]uint32, shards)
	}
	r.parts, r.left, r.anyOne = parts, len(parts), false
	r.cursors = append(r.cursors[:0], make([]int, len(parts))...)
	r.pending = r.pending.emptied(shards)
	r.touched = r.touched.emptied(64 * len(r.pending) * len(parts))
	r.keyed = parts[0].isKeyed()
	r.checks.reset(nil)
	r.keys.Time = 0
	if parts[0].hasKeys() {
		r.checks.reset(parts)
		if floats := parts[0].floats; len(floats) > 0 {
			r.keys.Time = floats[0].t
		}
	}
	r.sortItems()
	r.encode()
	for id := range r.pending.all() {
		r.parcel(id).fence = fences.of(id)
	}
}

// commit passes a shard's result on to the requests that are still waiting.
func (r *writeBatch) commit(id cluster.ShardID, res *batch.Result) error {
	p := r.parcel(id)
	defines := origins(p.items, defineItem)
	rejected, ok := p.originsOf(res.Rejects)
	if !ok || len(res.Refs) != len(defines) {
		return errors.New("its result does not fit the entry")
	}
	for i, from := range defines {
		if req := r.parts[from.part].Request; req != nil {
			s := &req.series[req.defines[from.index].series]
			s.ref = res.Refs[i]
			s.unlisted = res.Unlisted
			req.ticket.release(s.shard)
		}
	}
	for i, x := range res.Rejects {
		from := rejected[i]
		if req := r.parts[from.part].Request; req != nil {
			x.Index = int(from.index)
			req.mu.Lock()
			req.rejects = append(req.rejects, x)
			req.limit = max(req.limit, res.Limit)
			if x.Cause == batch.Moving || x.Cause == batch.Moved {
				req.redirects.add(res.Grids)
			}
			req.mu.Unlock()
		}
	}
	if res.Verdict != widen.Proceed {
		r.turnExemplarsAway(p, res.Grids)
	}
	r.drop(id)
	if r.anyOne {
		r.dropAll()
	}
	return nil
}

// originsOf returns false if a reject names no sample of the entry.
func (p *parcel) originsOf(rejects []batch.Reject) (list []origin, ok bool) {
	if len(rejects) == 0 {
		return nil, true
	}
	floats, histograms := origins(p.items, floatsItem), origins(p.items, histogramItem)
	for _, x := range rejects {
		samples := floats
		if x.Histogram {
			samples = histograms
		}
		if x.Index >= len(samples) {
			return nil, false
		}
		list = append(list, samples[x.Index])
	}
	return list, true
}

// turnExemplarsAway has all the exemplars of a parcel sent again, since a shard does not tell which it has stored. It keeps no repeats.
func (r *writeBatch) turnExemplarsAway(p *parcel, grids []*cluster.Grid) {
	for _, from := range origins(p.items, exemplarsItem) {
		if req := r.parts[from.part].Request; req != nil {
			req.mu.Lock()
			req.exemplars.ready[from.index].turnedAway = true
			req.redirects.add(grids)
			req.mu.Unlock()
		}
	}
}

func (r *writeBatch) dropAll() {
	for id := range r.pending.all() {
		r.drop(id)
	}
}

// drop takes a shard out of the round, leaving its parcel ready for the next.
func (r *writeBatch) drop(id cluster.ShardID) {
	r.parcels[id] = parcel{}
	r.pending.remove(id)
}

// giveBack returns the parts that are done or timed out.
func (r *writeBatch) giveBack(now time.Time) {
	for i := range r.parts {
		req, touched := r.parts[i].Request, r.touchedBy(i)
		if req == nil {
			continue
		}
		at := r.cursors[i]
		for at < len(r.pending) && r.pending[at]&touched[at] == 0 {
			at++
		}
		r.cursors[i] = at
		if at == len(r.pending) {
			r.finish(i, nil)
		} else if now.After(req.deadline) {
			id := at*64 + bits.TrailingZeros64(r.pending[at]&touched[at])
			r.finish(i, fault.Refused("shard %d did not take the write in time: %s", id, r.parcel(cluster.ShardID(id)).attempt.why()))
		}
	}
}

func (r *writeBatch) finish(i int, err error) {
	r.parts[i].finishPart(err)
	r.parts[i].Request = nil
	r.left--
}

// end refuses the requests that are left and empties the round.
func (r *writeBatch) end() {
	for i := range r.parts {
		if r.parts[i].Request != nil {
			r.finish(i, errClosed)
		}
	}
	r.dropAll()
}
