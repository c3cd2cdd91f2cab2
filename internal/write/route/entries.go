package route

import (
	"slices"
	"unsafe"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/wire"
)

// A round sorts what its parts have by shard, and then writes one entry after the other with one builder. A builder for
// each shard would not fit in the processor's cache, and each would keep the memory of its largest entry.

// An item is some of a part's floats that follow each other, or one thing of another kind.
type item struct {
	part   uint32
	shard  cluster.ShardID
	kind   itemKind
	extent // in the request's list of that kind
}

type itemKind uint8

const (
	defineItem itemKind = iota
	floatsItem
	histogramItem
	descriptionItem
	exemplarsItem
)

// origin is where one thing in an entry came from.
type origin struct{ part, index uint32 }

// origins lists those of the things of one kind, in the order of the entry.
func origins(items []item, kind itemKind) (list []origin) {
	for _, it := range items {
		for i := it.from; it.kind == kind && i < it.to; i++ {
			list = append(list, origin{it.part, i})
		}
	}
	return list
}

// appendItems appends the items of the nth part. A series' define comes before its samples.
func (p *part) appendItems(items []item, n uint32) []item {
	one := func(shard cluster.ShardID, kind itemKind, i uint32) {
		items = append(items, item{n, shard, kind, extent{i, i + 1}})
	}
	req := p.Request
	for i := p.defines.from; i < p.defines.to; i++ {
		one(req.series[req.defines[i].series].shard, defineItem, i)
	}
	for _, run := range req.runs[p.runs.from:p.runs.to] {
		items = append(items, item{n, run.shard, floatsItem, run.extent})
	}
	for i := p.histograms.from; i < p.histograms.to; i++ {
		one(req.series[req.histograms[i].series].shard, histogramItem, i)
	}
	for i := p.descriptions.from; i < p.descriptions.to; i++ {
		one(req.descriptions[i].shard, descriptionItem, i)
	}
	for i := p.exemplars.from; i < p.exemplars.to; i++ {
		one(req.exemplars.ready[i].shard, exemplarsItem, i)
	}
	return items
}

// sortItems gives each parcel its items, in the order of the parts, and notes which shards each part touches.
func (r *writeBatch) sortItems() {
	r.unsorted = wire.Reuse(r.unsorted)
	for i := range r.parts {
		before, touched := len(r.unsorted), r.touchedBy(i)
		r.unsorted = r.parts[i].appendItems(r.unsorted, uint32(i))
		for _, it := range r.unsorted[before:] {
			touched.add(it.shard)
			r.next[it.shard]++
		}
		for j, word := range touched {
			r.pending[j] |= word
		}
	}
	r.items = slices.Grow(wire.Reuse(r.items), len(r.unsorted))[:len(r.unsorted)]
	at := uint32(0)
	for id := range r.pending.all() {
		count := r.next[id]
		r.parcels[id].items = r.items[at : at+count]
		r.next[id] = at
		at += count
	}
	for _, it := range r.unsorted {
		r.items[r.next[it.shard]] = it
		r.next[it.shard]++
	}
	for id := range r.pending.all() {
		r.next[id] = 0
	}
}

// encode gives each parcel its entry.
func (r *writeBatch) encode() {
	const ahead = 8 // items, whose floats are fetched meanwhile
	r.encoded = wire.Reuse(r.encoded)
	at := 0
	for id := range r.pending.all() {
		p := &r.parcels[id]
		packs := r.keyed && !slices.ContainsFunc(p.items, r.needsBuilder)
		r.builder.Reset()
		r.packer.Reset()
		r.checks.beginEntry(id)
		for _, it := range p.items {
			if at+ahead < len(r.items) {
				r.prefetch(r.items[at+ahead])
			}
			if packs {
				r.pack(it)
			} else {
				r.parts[it.part].add(r, it)
			}
			at++
		}
		p.shares = extent{uint32(r.checks.from), uint32(len(r.checks.shares))}
		if packs {
			r.encoded = r.packer.Append(r.encoded)
		} else {
			r.encoded = r.builder.Append(r.encoded)
		}
		r.next[id] = uint32(len(r.encoded))
	}
	start := uint32(0)
	for id := range r.pending.all() { // Only now has encoded stopped moving.
		r.parcels[id].entry = r.encoded[start:r.next[id]]
		start = r.next[id]
		r.next[id] = 0
	}
}

// needsBuilder reports whether an item of a keyed round is anything but one sample of each of some series. A float with
// no short key has its define beside it.
func (r *writeBatch) needsBuilder(it item) bool {
	req := r.parts[it.part].Request
	return it.kind != floatsItem || len(req.floats) > 2*len(req.series)
}

func (r *writeBatch) pack(it item) {
	floats, c := r.parts[it.part].floats[it.from:it.to], &r.checks
	for i := range floats {
		f := &floats[i]
		r.packer.Float(c.add(&c.floats, it.part, f.series, f.key()), f.t-r.keys.Time, f.v)
	}
}

func (f *floatSample) key() batch.SeriesKey {
	return batch.SeriesKey{Short: f.short, Tail: uint64(f.ref)}
}

// prefetch fetches the start of an item's floats or labels, which another core wrote up to a tick ago.
func (r *writeBatch) prefetch(it item) {
	const lineBytes, mostLines = 64, 8
	var start, size uintptr
	switch req := r.parts[it.part].Request; it.kind {
	case floatsItem:
		start = uintptr(unsafe.Pointer(&req.floats[it.from]))
		size = uintptr(it.len()) * unsafe.Sizeof(floatSample{})
	case defineItem:
		text := wire.LabelBytes(req.defines[it.from].lset)
		start = uintptr(unsafe.Pointer(unsafe.SliceData(text)))
		size = uintptr(len(text))
	default:
		return
	}
	lines := make([]uintptr, 0, mostLines)
	for line := start &^ (lineBytes - 1); line < start+size && len(lines) < mostLines; line += lineBytes {
		lines = append(lines, line)
	}
	lane.Prefetch(lines)
}

// add adds one of r's items to a round's builder.
func (r *Request) add(round *writeBatch, it item) {
	b, c := &round.builder, &round.checks
	switch it.kind {
	case defineItem:
		d := r.defines[it.from]
		r.series[d.series].ref = b.Define(d.lset)
		pin(b, r.layout, d.lset)
	case floatsItem:
		r.addFloats(round, it)
	case histogramItem:
		h := &r.histograms[it.from]
		s := &r.series[h.series]
		b.From(r.sender(s))
		ref := s.ref
		if ref == byKey {
			ref = c.add(&c.histograms, it.part, h.series, s.key.Series())
		} else {
			c.histograms.pass()
		}
		b.Histogram(ref, h.t, h.h, h.fh)
	case descriptionItem:
		d := &r.descriptions[it.from]
		b.Metadata(d.Name, d.Metadata.Metadata)
	case exemplarsItem:
		s := &r.exemplars.ready[it.from]
		b.Exemplars(s.Series)
		pin(b, r.layout, s.Labels)
	}
}

func (r *Request) addFloats(round *writeBatch, it item) {
	b, c, baseTime := &round.builder, &round.checks, round.keys.Time
	floats, claimed := r.floats[it.from:it.to], r.claims.body != nil
	if !claimed {
		b.From(r.sender(nil))
	}
	if r.history && !claimed {
		floats = floats[r.addLoadedFloats(round, floats):]
	}
	for i := range floats {
		f := &floats[i]
		if f.short != 0 {
			b.Float(c.add(&c.floats, it.part, f.series, f.key()), f.t-baseTime, f.v)
			continue
		}
		c.floats.pass()
		ref := f.ref
		if ref == noRef || claimed {
			s := &r.series[f.series]
			ref = s.ref
			b.From(r.sender(s))
			if s.isEnd {
				pin(b, r.layout, r.claims.ends[s.token].series)
			}
		}
		b.Float(ref, f.t-baseTime, f.v)
	}
}
