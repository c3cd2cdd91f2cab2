package block

import (
	"harborline.example/tidemark/internal/wire"
)

// Block is up to MaxSamples samples of one kind.
type Block struct {
	MinT, MaxT int64
	Count      int
	kind       byte
	checksum   uint32 // of body
	summary    []byte // empty unless every sample is a finite float
	body       []byte
}

func (b *Block) overlaps(mint, maxt int64) bool { return b.MinT <= maxt && b.MaxT >= mint }

func (b *Block) verify() error {
	if wire.Checksum(b.body) != b.checksum {
		return ErrCorrupt
	}
	return nil
}

// load appends the samples in [mint, maxt]. The caller settles dst afterwards.
func (b *Block) load(mint, maxt int64, dst *Samples) error {
	if err := b.verify(); err != nil {
		return err
	}
	if b.kind <= kindBits {
		return b.loadFloats(mint, maxt, dst)
	}
	return b.loadHistograms(mint, maxt, dst)
}

// Record is a cursor over the blocks of one series, which are in time order and do not overlap. The zero value has none.
type Record struct {
	directory, bodies Input
	block             Block
}

// Open checks a record's directory and points r before its first block. seed must be the one that it was written with.
func (r *Record) Open(data []byte, seed uint32) error {
	r.bodies = NewInput(data)
	checksum, directory := r.bodies.Uint32(), r.bodies.Bytes()
	if len(directory) == 0 || wire.Checksum(directory)^seed != checksum {
		return ErrCorrupt
	}
	r.directory, r.block.MaxT = NewInput(directory), 0
	return nil
}

func (r *Record) next() bool {
	in, b := &r.directory, &r.block
	if in.Len() == 0 {
		return false
	}
	b.MinT = b.MaxT + in.Varint()
	b.MaxT = b.MinT + int64(in.Uvarint())
	b.Count, b.kind, b.checksum = int(in.Byte())+1, in.Byte(), in.Uint32()
	b.body, b.summary = r.bodies.Take(int(in.Uvarint())), in.Take(int(in.Byte()))
	if r.bodies.failed || b.kind > kindFloatHistogram {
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

// Load merges the samples in [mint, maxt] into dst. It uses up the cursor.
func (r *Record) Load(mint, maxt int64, dst *Samples) error {
	split := len(dst.T)
	for r.next() && r.block.MinT <= maxt {
		if r.block.MaxT >= mint {
			if err := r.block.load(mint, maxt, dst); err != nil {
				return err
			}
		}
	}
	dst.settle(split)
	return r.directory.Err()
}

// Stats extends st by the samples in [mint, maxt], decoding only the blocks at the two ends. It returns false when
// Samples.Stats or Stats.Extend would. It uses up the cursor.
func (r *Record) Stats(mint, maxt int64, st *Stats, scratch *Samples) (bool, error) {
	for b := &r.block; r.next() && b.MinT <= maxt; {
		if b.MaxT < mint {
			continue
		}
		var part Stats
		var ok bool
		if b.MinT >= mint && b.MaxT <= maxt {
			part, ok = b.Stats()
			part.Skipped = part.Count
		}
		if !ok {
			scratch.Reset()
			if err := b.load(mint, maxt, scratch); err != nil {
				return false, err
			}
			part, ok = scratch.Stats()
		}
		if !ok || !st.Extend(part) {
			return false, nil
		}
	}
	return true, r.directory.Err()
}
