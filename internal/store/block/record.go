package block

import (
	"harborline.example/tidemark/internal/wire"
)

// Block is up to MaxSamples samples of one kind.
type Block struct {
	MinT, MaxT  int64
	Count       int
	kind, flags byte
	checksum    uint32 // of times, XOR that of body
	summary     []byte // empty unless every sample is a finite float
	times       []byte // A chunk of histograms has them in its body, and its layouts here.
	body        []byte
}

func (b *Block) overlaps(mint, maxt int64) bool { return b.MinT <= maxt && b.MaxT >= mint }

func (b *Block) sum() uint32 { return wire.Checksum(b.times) ^ wire.Checksum(b.body) }

func (b *Block) verify() error {
	if b.sum() != b.checksum {
		return ErrCorrupt
	}
	return nil
}

// load appends the samples in [mint, maxt]. The caller settles dst afterwards.
func (b *Block) load(mint, maxt int64, dst *Samples) error {
	if b.kind <= kindBits {
		known := dst.Memo.recall(b)
		if (known != nil && known.checksum^wire.Checksum(b.body) != b.checksum) || (known == nil && b.verify() != nil) {
			return ErrCorrupt
		}
		return b.loadFloats(mint, maxt, known, dst)
	}
	if !dst.admits(0) {
		return nil
	}
	if err := b.verify(); err != nil {
		return err
	}
	if b.kind == kindTable {
		return b.loadTable(mint, maxt, dst)
	}
	return b.loadHistograms(mint, maxt, dst)
}

// Record is a cursor over the blocks of one series, which are in time order and do not overlap. The zero value has none.
type Record struct {
	spans, times      Input // of the timeline
	directory, bodies Input
	block             Block
}

// Open checks the directories of the record at an offset in file and of its timeline, and points r before the first
// block. seed must be the one that the record was written with.
func (r *Record) Open(file []byte, at int, seed uint32) error {
	at = min(at, len(file))
	r.bodies = NewInput(file[at:])
	checksum := r.bodies.Uint32()
	directory := r.bodies.Bytes()
	r.directory = NewInput(directory)
	r.block.MaxT = 0
	back := r.directory.Uvarint()
	if back > uint64(at) {
		return ErrCorrupt
	}
	r.times = NewInput(file[at-int(back):])
	spans := r.times.Bytes()
	r.spans = NewInput(spans)
	if r.directory.Len() == 0 || wire.Checksum(spans)^wire.Checksum(directory)^seed != checksum {
		return ErrCorrupt
	}
	return nil
}

func (r *Record) next() bool {
	in, spans, b := &r.directory, &r.spans, &r.block
	if in.Len() == 0 {
		return false
	}
	b.MinT = b.MaxT + spans.Varint()
	b.MaxT = b.MinT + int64(spans.Uvarint())
	b.Count, b.times = int(spans.Byte())+1, r.times.Take(int(spans.Uvarint()))
	kind := in.Byte()
	b.kind, b.flags, b.checksum = kind&kindMask, kind&^kindMask, in.Uint32()
	b.body, b.summary = r.bodies.Take(int(in.Uvarint())), in.Take(int(in.Byte()))
	if spans.failed || r.times.failed || r.bodies.failed || b.kind > kindTable {
		in.Fail()
	}
	return !in.failed
}

// Span widens [mint, maxt] to hold every sample. It uses up the cursor.
func (r *Record) Span(mint, maxt *int64) error {
	for r.next() {
		*mint, *maxt = min(*mint, r.block.MinT), max(*maxt, r.block.MaxT)
	}
	return r.directory.Err()
}

// Floats reports whether the record has no histogram. It uses up the cursor.
func (r *Record) Floats() (bool, error) {
	for r.next() {
		if r.block.kind > kindBits {
			return false, nil
		}
	}
	return true, r.directory.Err()
}

// Load merges the samples in [mint, maxt] into dst. It uses up the cursor.
func (r *Record) Load(mint, maxt int64, dst *Samples) error {
	split := len(dst.T)
	for r.next() && r.block.MinT <= maxt && dst.MayGrow(0) {
		if r.block.MaxT >= mint {
			if err := r.block.load(mint, maxt, dst); err != nil {
				return err
			}
		}
	}
	dst.settle(split)
	return r.directory.Err()
}

// Stats extends st by the samples in [mint, maxt], decoding only the blocks whose headers do not do. It returns false when
// Samples.Stats or Stats.Extend would. It uses up the cursor.
func (r *Record) Stats(want Want, mint, maxt int64, st *Stats, scratch *Samples) (bool, error) {
	for b := &r.block; r.next() && b.MinT <= maxt; {
		if b.MaxT < mint {
			continue
		}
		var part Stats
		var ok bool
		if b.MinT >= mint && b.MaxT <= maxt {
			part, ok = b.Stats(want)
			part.Skipped = part.Count
		}
		if !ok {
			scratch.Reset()
			if err := b.load(mint, maxt, scratch); err != nil {
				return false, err
			}
			part, ok = scratch.Stats(want)
		}
		if !ok || !st.Extend(part, want) {
			return false, nil
		}
	}
	return true, r.directory.Err()
}
