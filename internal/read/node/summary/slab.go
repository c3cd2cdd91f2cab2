package summary

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/pool"
	"harborline.example/tidemark/internal/read/node/summary/tight"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/wire"
)

// slab is packed steps of one pane's times, in memory or in the spill file. A pane may have several, which add up. The bytes never
// change, and have no labels and no pointers.
type slab struct {
	start   int64 // of its pane
	last    int64 // it has no later step
	texts   []string
	records []record // by group
	data    []byte   // nil once it is in the spill file
	extent  extent
	size    int64
	hash    uint64 // of the bytes in the extent
	offered bool   // to the spill file
	stamp   uint32 // is in the checksums, so that what an extent held before does not pass
}

const checksumSize = 4

// record is where a group's packed steps lie in a slab. Their checksum follows.
type record struct {
	group int32
	size  uint32
	at    int64
}

func byGroup(a, b record) int { return cmp.Compare(a.group, b.group) }

func (sl *slab) find(group int32) (int, bool) {
	return slices.BinarySearchFunc(sl.records, record{group: group}, byGroup)
}

func (sl *slab) bytes() int { return int(unsafe.Sizeof(*sl)) + tight.Bytes(sl.records) + cap(sl.data) }

// renumber changes the groups' numbers, and drops those that get a negative one.
func (sl *slab) renumber(to func(int32) int32) {
	for i := range sl.records {
		sl.records[i].group = to(sl.records[i].group)
	}
	sl.records = slices.DeleteFunc(sl.records, func(r record) bool { return r.group < 0 })
	slices.SortFunc(sl.records, byGroup)
}

// slabBuilder packs groups into a slab.
type slabBuilder struct {
	partial.Packer
	slab    *slab
	packed  []byte   // from pool.Bytes
	records []record // from recordLists
}

var recordLists pool.Slices[record]

// newSlab begins a slab that will have no step after last.
func (s *summary) newSlab(pane leaf.Grid, last int64) *slabBuilder {
	b := &slabBuilder{slab: &slab{start: pane.Start, last: min(last, pane.End())}}
	b.Packing = partial.Packing{Leaf: s.leaf, Grid: pane}
	if s.spillFile != nil {
		b.slab.stamp = s.spillFile.stamps.Add(1)
	}
	return b
}

// next ends a group, of what has been added since the last.
func (b *slabBuilder) next(group int32) {
	at := len(b.packed)
	b.packed = b.Next(pool.Bytes.Grow(b.packed, b.NextBytes()))
	b.end(group, at)
}

// copy adds a group that is packed already, with the builder's texts.
func (b *slabBuilder) copy(group int32, packed []byte) {
	at := len(b.packed)
	b.packed = append(pool.Bytes.Grow(b.packed, len(packed)+checksumSize), packed...)
	b.end(group, at)
}

func (b *slabBuilder) end(group int32, at int) {
	if len(b.packed) > at {
		b.records = append(recordLists.Grow(b.records, 1), record{group, uint32(len(b.packed) - at), int64(at)})
		b.packed = binary.LittleEndian.AppendUint32(b.packed, wire.Checksum(b.packed[at:])+b.slab.stamp)
	}
}

// finish returns the slab, which is in the spill file if that takes it. So the caller holds no lock, unless to is nil.
func (b *slabBuilder) finish(to *spillFile) *slab {
	defer pool.Bytes.Put(b.packed)
	defer recordLists.Put(b.records)
	sl := b.slab
	sl.texts = b.Texts
	sl.records = slices.Clone(b.records)
	sl.size = int64(len(b.packed))
	slices.SortFunc(sl.records, byGroup)
	sl.offered = to != nil
	var spilled bool
	sl.extent, spilled = to.put(b.packed)
	if spilled {
		sl.hash = xxhash.Sum64(b.packed)
	} else {
		sl.data = slices.Clone(b.packed)
	}
	return sl
}

// slabReader gives a slab's packed groups. The caller holds the lock of its part.
type slabReader struct {
	partial.Packing
	slab      *slab
	spillFile *spillFile
	all       []byte // nil if each record is read by itself
	buf       []byte // from pool.Bytes
}

// openSlab prepares to read so many records. The caller should close the reader.
func (s *summary) openSlab(sl *slab, records int) (r slabReader, err error) {
	const callBytes = 4096 // can be copied in the time of a system call
	grid := leaf.Grid{Start: sl.start, Step: s.window.Step, N: paneSteps}
	r = slabReader{Packing: partial.Packing{Leaf: s.leaf, Grid: grid, Texts: sl.texts}, slab: sl, spillFile: s.spillFile, all: sl.data}
	if sl.data == nil && int64(records)*callBytes >= sl.size {
		r.all, err = r.readSpilled(0, int(sl.size))
	}
	return r, err
}

func (r *slabReader) close() { pool.Bytes.Put(r.buf) }

// readSpilled returns some of the slab's bytes, until the next call.
func (r *slabReader) readSpilled(at int64, size int) ([]byte, error) {
	r.buf = pool.Bytes.Grow(r.buf[:0], size)[:size]
	return r.buf, r.spillFile.read(r.buf, r.slab.extent.at+at)
}

// read returns record i, until the next call.
func (r *slabReader) read(i int) (b []byte, err error) {
	sl, rec := r.slab, r.slab.records[i]
	if r.all != nil {
		b = r.all[rec.at:]
	} else {
		b, err = r.readSpilled(rec.at, int(rec.size)+checksumSize)
	}
	if err == nil && sl.data == nil && wire.Checksum(b[:rec.size])+sl.stamp != binary.LittleEndian.Uint32(b[rec.size:]) {
		err = fmt.Errorf("%w: they are damaged", errSpillFile)
	}
	return b[:rec.size], err
}
