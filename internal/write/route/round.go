package route

import (
	"cmp"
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
	parts   []part    // with a nil Request once given back
	touched shardSet  // one set after another, for each part
	cursors []int     // for each part, how many words of its shardSet are known to be committed
	left    int       // parts not given back
	parcels []*parcel // by shard; nil unless it is pending
	spare   []*parcel // the last is the likeliest to be in the cache
	pending shardSet
	anyOne  bool   // the first commit ends it
	encoded []byte // backs every parcel.entry
	frame   []byte // the last that was sent
}

// parcel is one shard's part of a round.
type parcel struct {
	builder batch.Builder
	// Where each item of the entry came from. For a define it is a series.
	histograms, defines, exemplars []origin
	floats                         []floatRun
	entry                          []byte
	fence                          uint64
	attempt                        attempt
}

type origin struct{ part, index uint32 }

// floatRun is floats that follow each other both in a request and in an entry, as siblings do.
type floatRun struct {
	last origin
	end  uint32 // how many floats the entry has up to there
}

func (p *parcel) floatCount() uint32 {
	if len(p.floats) == 0 {
		return 0
	}
	return p.floats[len(p.floats)-1].end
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
	parts, others := takeOtherGrids(parts)
	if len(others) > 0 {
		w.running.Go(func() { w.runRound(others, phased) })
	}
	r := w.rounds.Get().(*writeBatch)
	// What the gateway has learned since may be of deletions that came after a sender had given up.
	r.build(parts, slices.MinFunc(parts, func(a, b part) int { return a.began.Compare(b.began) }).fences)
	w.deliver(r, phased)
	if !wire.Oversized(r.encoded) { // and so are the parcels
		w.rounds.Put(r)
	}
	w.metrics.roundTime.Observe(time.Since(start).Seconds())
}

func (r *writeBatch) touchedBy(part int) shardSet {
	return r.touched[part*len(r.pending):][:len(r.pending)]
}

func (r *writeBatch) parcel(id cluster.ShardID) *parcel {
	if r.parcels[id] == nil {
		r.open(id)
	}
	return r.parcels[id]
}

func (r *writeBatch) open(id cluster.ShardID) {
	if len(r.spare) == 0 {
		r.spare = append(r.spare, new(parcel))
	}
	r.parcels[id], r.spare = r.spare[len(r.spare)-1], r.spare[:len(r.spare)-1]
}

func (r *writeBatch) build(parts []part, fences fenceList) {
	shards := len(parts[0].layout.Shards)
	if len(r.parcels) != shards {
		r.parcels = make([]*parcel, shards)
	}
	r.parts, r.left, r.anyOne = parts, len(parts), false
	r.cursors = append(r.cursors[:0], make([]int, len(parts))...)
	r.pending = r.pending.emptied(shards)
	r.touched = r.touched.emptied(64 * len(r.pending) * len(parts))
	for i := range parts {
		touched := r.touchedBy(i)
		r.merge(uint32(i), &parts[i], touched)
		for j, word := range touched {
			r.pending[j] |= word
		}
	}
	size := 0
	for id := range r.pending.all() {
		size += r.parcel(id).builder.Size() + 32
	}
	r.encoded = slices.Grow(r.encoded[:0], size)
	for id := range r.pending.all() {
		p, start := r.parcel(id), len(r.encoded)
		r.encoded = p.builder.Append(r.encoded)
		p.entry, p.fence = r.encoded[start:], fences.of(id)
	}
}

func (r *writeBatch) merge(n uint32, part *part, touched shardSet) {
	req := part.Request
	for _, d := range req.defines[part.defines.from:part.defines.to] {
		s := &req.series[d.series]
		p := r.parcel(s.shard)
		s.ref = p.builder.Define(d.lset)
		p.pin(req.layout, d.lset)
		p.defines = append(p.defines, origin{n, d.series})
		touched.add(s.shard)
	}
	for at := part.floats.from; at < part.floats.to; {
		shard := req.floats[at].shard
		at = r.parcel(shard).addFloats(n, part, at)
		touched.add(shard)
	}
	for i := part.histograms.from; i < part.histograms.to; i++ {
		h := &req.histograms[i]
		s := &req.series[h.series]
		p := r.parcel(s.shard)
		p.builder.From(req.sender(s))
		p.builder.Histogram(s.ref, h.t, h.h, h.fh)
		p.histograms = append(p.histograms, origin{n, i})
		touched.add(s.shard)
	}
	for _, d := range req.descriptions[part.descriptions.from:part.descriptions.to] {
		r.parcel(d.shard).builder.Metadata(d.Name, d.Metadata.Metadata)
		touched.add(d.shard)
	}
	for i := part.exemplars.from; i < part.exemplars.to; i++ {
		s := &req.exemplars.ready[i]
		p := r.parcel(s.shard)
		p.builder.Exemplars(s.Series)
		p.pin(req.layout, s.Labels)
		p.exemplars = append(p.exemplars, origin{n, i})
		touched.add(s.shard)
	}
}

// addFloats adds a part's floats from one on, for as long as they are of that one's shard. It returns the index of the next.
func (p *parcel) addFloats(n uint32, part *part, from uint32) uint32 {
	req := part.Request
	floats, claimed := req.floats[from:part.floats.to], req.claims.body != nil
	if !claimed {
		p.builder.From(req.sender(nil))
	}
	count := 0
	for ; count < len(floats) && floats[count].shard == floats[0].shard; count++ {
		f := &floats[count]
		ref := f.ref
		if ref == noRef || claimed {
			s := &req.series[f.series]
			ref = s.ref
			p.builder.From(req.sender(s))
			if s.isEnd {
				p.pin(req.layout, req.claims.ends[s.token].series)
			}
		}
		p.builder.Float(ref, f.t, f.v)
	}
	next := from + uint32(count)
	p.floats = append(p.floats, floatRun{origin{n, next - 1}, p.floatCount() + uint32(count)})
	return next
}

// has reports whether a reject names a sample of the entry.
func (p *parcel) has(x batch.Reject) bool {
	if x.Histogram {
		return x.Index < len(p.histograms)
	}
	return x.Index < int(p.floatCount())
}

func (p *parcel) originOf(x batch.Reject) origin {
	if x.Histogram {
		return p.histograms[x.Index]
	}
	end := uint32(x.Index) + 1
	i, _ := slices.BinarySearchFunc(p.floats, end, func(run floatRun, end uint32) int { return cmp.Compare(run.end, end) })
	run := p.floats[i]
	return origin{run.last.part, run.last.index - (run.end - end)}
}

// commit passes a shard's result on to the requests that are still waiting.
func (r *writeBatch) commit(id cluster.ShardID, res *batch.Result) error {
	p := r.parcel(id)
	if len(res.Refs) != len(p.defines) || slices.ContainsFunc(res.Rejects, func(x batch.Reject) bool { return !p.has(x) }) {
		return errors.New("its result does not fit the entry")
	}
	for i, from := range p.defines {
		if req := r.parts[from.part].Request; req != nil {
			s := &req.series[from.index]
			s.ref = res.Refs[i]
			s.unlisted = res.Unlisted
		}
	}
	for _, x := range res.Rejects {
		from := p.originOf(x)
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

// turnExemplarsAway has all the exemplars of a parcel sent again, since a shard does not tell which it has stored. It keeps no repeats.
func (r *writeBatch) turnExemplarsAway(p *parcel, grids []*cluster.Grid) {
	for _, from := range p.exemplars {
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
	p := r.parcel(id)
	p.builder.Reset()
	p.floats = p.floats[:0]
	p.histograms = p.histograms[:0]
	p.defines = p.defines[:0]
	p.exemplars = p.exemplars[:0]
	p.entry = nil
	p.attempt = attempt{}
	r.parcels[id], r.spare = nil, append(r.spare, p)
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
