// Package tsblock reads Prometheus' blocks by ranges of their files, so that a block need fit neither in memory nor on a disk.
//
// An open Block holds its symbols, its tombstones and four bytes for each series. A Group merges blocks that share times, and cuts
// them into slices of series that can be read in parallel. Every byte that is used has passed its checksum.
package tsblock

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/encoding"
	"github.com/prometheus/prometheus/tsdb/index"
	"github.com/prometheus/prometheus/tsdb/tombstones"
)

// The files of a block.
const (
	IndexFile      = "index"
	TombstonesFile = "tombstones"
	ChunksFolder   = "chunks/"
)

// Files gives the bytes of one block. It must be safe for concurrent use.
type Files interface {
	// Sizes has each file, by a name such as "chunks/000001".
	Sizes() map[string]int64
	// ReadAt fills dst, which lies within the file.
	ReadAt(ctx context.Context, name string, dst []byte, offset int64) error
}

// Block is safe for concurrent use.
type Block struct {
	name     string
	index    file
	segments []file // of chunks
	version  byte
	toc      *index.TOC
	symbols  symbols
	refs     []byte // of all series in the order of their labels, each 4 bytes
	deleted  tombstones.Reader

	searched sync.Map // the labels at the positions that searches have visited
	metrics  struct {
		sync.Mutex
		postings map[string]int64 // where each metric's list is
	}
}

// Open reads the parts of a block that stay in memory. Its errors, and those of later reads, begin with "block" and the name.
func Open(ctx context.Context, name string, files Files) (*Block, error) {
	sizes := files.Sizes()
	b := &Block{name: name, index: file{files, IndexFile, sizes[IndexFile]}, segments: segmentsOf(files)}
	if err := b.openIndex(ctx); err != nil {
		return nil, b.wrap(err)
	}
	if err := b.readTombstones(ctx, file{files, TombstonesFile, sizes[TombstonesFile]}); err != nil {
		return nil, b.wrap(fmt.Errorf("its tombstones: %w", err))
	}
	return b, nil
}

func (b *Block) wrap(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("block %s: %w", b.name, err)
}

// segmentsOf goes by the files' numbers. If it went by their order, a missing file would give its series the next one's chunks.
func segmentsOf(files Files) (segments []file) {
	sizes := files.Sizes()
	for number := range len(sizes) {
		name := fmt.Sprintf("%s%06d", ChunksFolder, number+1)
		segments = append(segments, file{files, name, sizes[name]})
	}
	return segments
}

// bytesSlice is an index.ByteSlice.
type bytesSlice []byte

func (s bytesSlice) Len() int                  { return len(s) }
func (s bytesSlice) Range(from, to int) []byte { return s[from:to] }

func (b *Block) openIndex(ctx context.Context) error {
	const tocBytes = 6*8 + crc32.Size
	r := newReader(b.index, largestRead)
	header, err := r.bytes(ctx, 0, index.HeaderLen)
	if err != nil {
		return err
	}
	b.version = header[4]
	if binary.BigEndian.Uint32(header) != index.MagicIndex || b.version < index.FormatV1 || b.version > index.FormatV3 {
		return errors.New("its index is not of a known format")
	}
	end, err := r.bytes(ctx, b.index.size-tocBytes, tocBytes)
	if err != nil {
		return err
	}
	if b.toc, err = index.NewTOCFromByteSlice(bytesSlice(end)); err != nil {
		return fmt.Errorf("its index is damaged or cut short: %w", err)
	}
	table, err := r.section(ctx, int64(b.toc.Symbols))
	if err != nil {
		return err
	}
	if b.symbols, err = readSymbols(table, b.toc.Symbols, b.version); err != nil {
		return err
	}
	all, err := b.postingsOf(ctx, "")
	if err != nil {
		return err
	}
	at, isListed := all[""]
	if !isListed {
		return b.checkEmpty()
	}
	b.refs, err = r.postings(ctx, at)
	return err
}

// checkEmpty is for an index with no list of all series.
func (b *Block) checkEmpty() error {
	if len(b.symbols.ends) > 1 {
		return errors.New("its index does not list its series")
	}
	return nil
}

func (b *Block) readTombstones(ctx context.Context, f file) error {
	const magicBytes, leastBytes = 4, 4 + 1 + crc32.Size
	b.deleted = tombstones.NewMemTombstones()
	if f.size == 0 {
		return nil
	}
	data, err := newReader(f, largestRead).bytes(ctx, 0, max(f.size, leastBytes))
	if err != nil {
		return err
	}
	if binary.BigEndian.Uint32(data) != tombstones.MagicTombstone || !isSound(data[magicBytes+1:]) {
		return errChecksum
	}
	b.deleted, err = tombstones.Decode(data[magicBytes : len(data)-crc32.Size])
	return err
}

// postingsOf returns where the list of each value of a label is. The table may be gigabytes long, so it is read only as far as that
// label, and its checksum goes unchecked. A wrong place fails the checksum of the list.
func (b *Block) postingsOf(ctx context.Context, label string) (map[string]int64, error) {
	r := newReader(b.index, largestRead)
	at := int64(b.toc.PostingsTable)
	header, err := r.bytes(ctx, at, 8)
	if err != nil {
		return nil, err
	}
	at += 8
	places := map[string]int64{}
	for range binary.BigEndian.Uint32(header[4:]) {
		var texts [2]string // the name and the value
		at++                // past their number
		for i := range texts {
			var text []byte
			if text, at, err = r.counted(ctx, at, 0); err != nil {
				return nil, err
			}
			texts[i] = string(text)
		}
		var place uint64
		if place, at, err = r.uvarint(ctx, at); err != nil {
			return nil, err
		}
		if texts[0] == label {
			places[texts[1]] = int64(place)
		} else if texts[0] > label && b.version != index.FormatV1 { // Version 1 has them in any order.
			break
		}
	}
	return places, nil
}

// Len returns the number of series.
func (b *Block) Len() int { return len(b.refs) / 4 }

func (b *Block) ref(position int) uint32 { return binary.BigEndian.Uint32(b.refs[4*position:]) }

func (b *Block) offsetOf(ref uint32) int64 {
	const alignment = 16
	if b.version == index.FormatV1 {
		return int64(ref)
	}
	return int64(ref) * alignment
}

// entry is a series as the index has it.
type entry struct {
	ref     uint32
	labels  labels.Labels
	chunks  []chunks.Meta
	builder labels.ScratchBuilder
}

func (b *Block) readEntry(ctx context.Context, r *reader, ref uint32, e *entry) error {
	data, _, err := r.counted(ctx, b.offsetOf(ref), crc32.Size)
	if err != nil {
		return err
	}
	if !isSound(data) {
		return fmt.Errorf("its index, at byte %d: %w", b.offsetOf(ref), errChecksum)
	}
	decoder := index.Decoder{LookupSymbol: b.symbols.lookUp}
	if err := decoder.Series(data[:len(data)-crc32.Size], &e.builder, &e.chunks); err != nil {
		return fmt.Errorf("its index, at byte %d: %w", b.offsetOf(ref), err)
	}
	e.ref = ref
	e.labels = e.builder.Labels()
	return nil
}

// EachOfMetric calls visit with the labels and the last time of each series of a metric that has a chunk.
func (b *Block) EachOfMetric(ctx context.Context, metric string, visit func(labels.Labels, int64)) error {
	at, isListed, err := b.findMetric(ctx, metric)
	if err != nil || !isListed {
		return b.wrap(err)
	}
	r := newReader(b.index, largestRead)
	refs, err := r.postings(ctx, at)
	if err != nil {
		return b.wrap(err)
	}
	var e entry
	for ; len(refs) > 0; refs = refs[4:] {
		if err := b.readEntry(ctx, r, binary.BigEndian.Uint32(refs), &e); err != nil {
			return b.wrap(err)
		}
		if len(e.chunks) > 0 {
			visit(e.labels, e.chunks[len(e.chunks)-1].MaxTime)
		}
	}
	return nil
}

func (b *Block) findMetric(ctx context.Context, metric string) (at int64, isListed bool, err error) {
	b.metrics.Lock()
	defer b.metrics.Unlock()
	if b.metrics.postings == nil {
		b.metrics.postings, err = b.postingsOf(ctx, "__name__")
	}
	at, isListed = b.metrics.postings[metric]
	return at, isListed, err
}

// symbols is an index's table of label names and values.
type symbols struct {
	text string
	ends []uint32 // of each in text, where the next one's length begins
	// byOffset has the numbers of the symbols in version 1, which refers to one by its place in the file.
	byOffset map[uint32]uint32
}

func readSymbols(table []byte, place uint64, version byte) (symbols, error) {
	d := encoding.Decbuf{B: table}
	count := d.Be32int()
	s := symbols{text: string(d.Get()), ends: make([]uint32, 0, min(count, len(table)))}
	if version == index.FormatV1 {
		s.byOffset = map[uint32]uint32{}
	}
	for i := 0; i < count && d.Err() == nil; i++ {
		if s.byOffset != nil {
			s.byOffset[uint32(int(place)+4+len(table)-d.Len())] = uint32(i)
		}
		d.UvarintBytes()
		s.ends = append(s.ends, uint32(len(s.text)-d.Len()))
	}
	if d.Err() != nil {
		return s, fmt.Errorf("the symbols of its index: %w", d.Err())
	}
	return s, nil
}

func (s *symbols) lookUp(_ context.Context, ref uint32) (string, error) {
	number, isKnown := ref, int(ref) < len(s.ends)
	if s.byOffset != nil {
		number, isKnown = s.byOffset[ref]
	}
	if !isKnown {
		return "", fmt.Errorf("there is no symbol %d", ref)
	}
	from := uint32(0)
	if number > 0 {
		from = s.ends[number-1]
	}
	for s.text[from] >= 0x80 { // its length, a uvarint
		from++
	}
	return s.text[from+1 : s.ends[number]], nil
}
