package block

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"harborline.example/tidemark/internal/wire"
)

// Writer builds records, one after another. The zero value is ready.
type Writer struct {
	MinT, MaxT int64 // of the record so far, unless it is Empty
	Samples    int

	directory, bodies []byte

	// Scratch.
	body, summary []byte
	decimals      decimals
	blocks        []Block
	pending       Samples
}

// Empty reports whether the record has no sample yet.
func (w *Writer) Empty() bool { return w.Samples == 0 }

// Finish appends the record to dst and starts the next. seed ties the record to its series.
func (w *Writer) Finish(dst []byte, seed uint32) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, wire.Checksum(w.directory)^seed)
	dst = append(wire.AppendBytes(dst, w.directory), w.bodies...)
	w.MaxT, w.Samples, w.directory, w.bodies = 0, 0, w.directory[:0], w.bodies[:0]
	return dst
}

// Add packs samples that are later than those added so far. It may change the histograms as Histograms.Append does.
func (w *Writer) Add(s *Samples) {
	if len(s.H) == 0 {
		w.addFloats(s.T, s.V)
		return
	}
	for from, to := 0, 0; from < len(s.T); from = to {
		var hs Histograms
		for ; to < len(s.T) && (s.H[to] == nil) == (s.H[from] == nil); to++ {
			if s.H[to] != nil {
				hs.Append(s.T[to], s.H[to])
			}
		}
		if s.H[from] == nil {
			w.addFloats(s.T[from:to], s.V[from:to])
		}
		for _, b := range hs.blocks {
			b.checksum = wire.Checksum(b.body)
			w.put(&b)
		}
	}
}

// addFloats cuts the samples into the fewest blocks, of equal length.
func (w *Writer) addFloats(ts []int64, vs []float64) {
	for left := (len(ts) + MaxSamples - 1) / MaxSamples; left > 0; left-- {
		n := len(ts) / left
		part, b := Samples{T: ts[:n], V: vs[:n]}, Block{MinT: ts[0], MaxT: ts[n-1], Count: n}
		w.body, b.kind = w.decimals.appendValues(w.decimals.appendColumn(w.body[:0], part.T), part.V)
		b.body, b.checksum = w.body, wire.Checksum(w.body)
		if st, ok := part.Stats(); ok && st.Count == n {
			w.summary = appendSummary(w.summary[:0], st, b.kind)
			b.summary = w.summary
		}
		w.put(&b)
		ts, vs = ts[n:], vs[n:]
	}
}

func (w *Writer) put(b *Block) {
	if w.Empty() {
		w.MinT = b.MinT
	}
	d := binary.AppendUvarint(binary.AppendVarint(w.directory, b.MinT-w.MaxT), uint64(b.MaxT-b.MinT))
	d = binary.LittleEndian.AppendUint32(append(d, byte(b.Count-1), b.kind), b.checksum)
	d = append(binary.AppendUvarint(d, uint64(len(b.body))), byte(len(b.summary)))
	w.directory, w.bodies = append(d, b.summary...), append(w.bodies, b.body...)
	w.MaxT, w.Samples = b.MaxT, w.Samples+b.Count
}

// Merge adds the samples at or after floor from several records of one series. It copies the blocks that are nearly
// full and overlap no other, and packs the rest again.
func (w *Writer) Merge(records []Record, floor int64) error {
	w.blocks = w.blocks[:0]
	for i := range records {
		r := &records[i]
		for r.next() {
			if r.block.MaxT >= floor {
				w.blocks = append(w.blocks, r.block)
			}
		}
		if err := r.directory.Err(); err != nil {
			return err
		}
	}
	slices.SortFunc(w.blocks, func(a, b Block) int { return cmp.Compare(a.MinT, b.MinT) })

	pending := &w.pending
	pending.Reset()
	for i := range w.blocks {
		b, split := &w.blocks[i], len(pending.T)
		alone := (split == 0 || pending.T[split-1] < b.MinT) && (i+1 == len(w.blocks) || b.MaxT < w.blocks[i+1].MinT)
		if alone && b.MinT >= floor && b.nearlyFull() {
			w.Add(pending)
			pending.Reset()
			if err := b.verify(); err != nil {
				return err
			}
			w.put(b)
			continue
		}
		if err := b.load(floor, math.MaxInt64, pending); err != nil {
			return err
		}
		pending.settle(split)
	}
	w.Add(pending)
	return nil
}

func (b *Block) nearlyFull() bool {
	return b.Count >= MaxSamples*3/4 || b.kind > kindBits && b.Count >= maxHistograms*3/4
}
