package segment

import (
	"context"
	"encoding/binary"
	"io"
	"runtime/debug"
	"slices"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/yield"
)

// stubWriter writes a stub.
type stubWriter struct {
	*Writer
	holdings []byte // the entries of their table
	group    []byte // the holdings that are in no body yet
	digests  []byte
	masked   bool
}

func newStubWriter(out io.Writer, like *Segment) *stubWriter {
	w := &stubWriter{Writer: NewWriter(out), masked: like.Masked()}
	w.samples = like.Samples
	w.dense = like.Dense
	return w
}

// add takes over entry i of a record table, unless its series keeps nothing. All entries have a digest, or none.
func (w *stubWriter) add(records *table, i int, h holding, d *digest) {
	w.masked = w.masked || h.cut
	if len(h.kept) == 0 {
		return
	}
	w.span.widen(h.kept[0].MinT, h.kept[len(h.kept)-1].MaxT)
	w.records = w.appendOffset(records.key(i).append(w.records), int64(records.offset(i)))
	w.group = h.append(w.group)
	if d != nil {
		w.digests = d.append(w.digests, h)
	}
	if len(w.records)/entrySize%holdingsPerGroup == 0 {
		w.endGroup()
	}
}

func (w *stubWriter) endGroup() {
	w.holdings = w.addBody(w.holdings, Key{Lo: uint64(len(w.holdings) / entrySize)}, w.group)
	w.group = w.group[:0]
}

func (w *stubWriter) finish(object, parts []byte, totals totalsSection, retired catalogSource) error {
	w.endGroup()
	if len(w.records) == 0 {
		w.samples = 0
	}
	section := wire.AppendBool(nil, w.masked)
	for _, entries := range [][]byte{parts, w.holdings} {
		section = w.appendOffset(section, w.size())
		section = binary.LittleEndian.AppendUint32(section, uint32(len(entries)/entrySize))
		w.addTable(entries)
	}
	section = append(section, w.addRecordFilter()...)
	w.sections = remoteField.AppendBytes(nil, append(section, object...))
	if len(w.digests) > 0 {
		w.sections = digestsField.AppendBytes(w.sections, w.digests)
	}
	w.addTotals(totals)
	return w.Writer.finish(retired)
}

// eachEntry visits the indexes of the record table, once that has proved undamaged.
func (s *Segment) eachEntry(ctx context.Context, visit func(i int) error) (err error) {
	defer s.guard(debug.SetPanicOnFault(true), &err)
	var clock yield.Clock
	err = s.records.verify(0, s.records.len())
	for i := 0; i < s.records.len() && err == nil; i++ {
		clock.Tick()
		if err = ctx.Err(); err == nil {
			err = visit(i)
		}
	}
	return err
}

// stubWithout is Without for a stub. The samples stay in the bucket, and the new stub masks them.
func (s *Segment) stubWithout(ctx context.Context, out io.Writer, r *Removal, retired catalogSource) error {
	w := newStubWriter(out, s)
	digests := block.NewInput(s.remote.digests)
	err := s.eachEntry(ctx, func(i int) error {
		h, err := s.holding(i, nil)
		var d *digest
		if s.HasDigests() {
			d = new(readDigest(&digests, h))
		}
		if r.Has(s.records.key(i)) {
			h = h.without(r.Range)
		}
		w.add(&s.records, i, h, d)
		return err
	})
	parts := &s.remote.parts
	if err == nil {
		err = parts.verify(0, parts.len())
	}
	if err != nil {
		return err
	}
	return w.finish(s.remote.object, parts.entries, s.totals, retired)
}

// Localize writes an ordinary segment with all that a stub has. samples is the whole of its object.
func (s *Segment) Localize(ctx context.Context, out io.Writer, samples *Segment) (err error) {
	defer s.guard(debug.SetPanicOnFault(true), &err)
	defer samples.guard(debug.SetPanicOnFault(true), &err)
	w := NewWriter(out)
	if s.Dense {
		w.makeDense(false)
	}
	err = samples.each(ctx, w,
		func(k Key, at int) error { return w.keptRecord(s, samples, k, at) },
		func(from *Strip) error { return w.keptStrip(s, from) })
	if err != nil {
		return err
	}
	return w.finishLike(ctx, s, Revision{Within: AllTimes()})
}

func (w *Writer) keptRecord(stub, samples *Segment, k Key, at int) error {
	h, err := stub.holdingOf(k, nil)
	if err != nil {
		return err
	}
	if !h.cut {
		return w.copyRecord(samples, k, at)
	}
	return w.AddFrom(k, stub.MinT, stub.MaxT, func(mint, maxt int64, dst *block.Samples) error {
		for in := range h.within(Range{mint, maxt}) {
			if err := samples.Load(k, in.MinT, in.MaxT, dst); err != nil {
				return err
			}
		}
		doubtHints(dst)
		return nil
	})
}

func (w *Writer) keptStrip(stub *Segment, from *Strip) (err error) {
	var (
		holdings [lane.Count]holding
		cut      lane.Mask
	)
	for l := range from.Used.All() {
		if holdings[l], err = stub.holdingOf(from.Key(l), nil); err != nil {
			return err
		}
		if holdings[l].cut {
			cut |= lane.Only(l)
		}
	}
	return w.filterStrip(from, AllTimes(), func(Range) bool { return cut == 0 }, func(rows *Rows) error {
		for l := range cut.All() {
			for j, t := range rows.T {
				if !slices.ContainsFunc(holdings[l].kept, func(r Range) bool { return r.Overlaps(t, t) }) {
					rows.Absent[j] |= lane.Only(l)
				}
			}
		}
		return nil
	})
}
