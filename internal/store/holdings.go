package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/wire"
)

// Copies of a shard checkpoint and compact independently, so their files differ. To work out what one copy lacks of another, this
// file describes each segment in terms that all copies share: which log entries it stems from, and which times it covers. The
// list is saved beside the manifest, so an Import can reuse the good files of a shard that no longer opens.

const (
	holdingsName    = "holdings"
	holdingsMagic   = "TMHLD"
	holdingsVersion = 1

	holdingsRemote wire.Field = 1 // repeated: which file is remote, counted from 1
)

// stretch names a part of a shard's data: the samples and retired series that log entries in (after, index] have written, as far
// as their times lie in the extent. A stretch means the same data on every copy, whatever files the copy has.
type stretch struct {
	after, index uint64
	segment.Extent
}

func allTimes() segment.Range { return segment.Range{MinT: math.MinInt64, MaxT: math.MaxInt64} }

func everything() segment.Extent { return segment.Extent{Samples: allTimes(), Retired: allTimes()} }

// newest returns the latest time of any sample or retired series in the stretch.
func (s stretch) newest() int64 { return max(s.Samples.MaxT, s.Retired.MaxT) }

// compare orders stretches as a shard's files are.
func (s stretch) compare(o stretch) int {
	return cmp.Or(cmp.Compare(s.index, o.index), cmp.Compare(s.after, o.after))
}

func (s stretch) sharesEntries(o stretch) bool { return max(s.after, o.after) < min(s.index, o.index) }

// meets reports whether two stretches overlap both in log entries and in time.
func (s stretch) meets(o stretch) bool {
	return s.sharesEntries(o) && (s.Samples.Overlaps(o.Samples.MinT, o.Samples.MaxT) || s.Retired.Overlaps(o.Retired.MinT, o.Retired.MaxT))
}

// hull returns the least stretch that holds both.
func (s stretch) hull(o stretch) stretch {
	widen := func(a, b segment.Range) segment.Range {
		return segment.Range{MinT: min(a.MinT, b.MinT), MaxT: max(a.MaxT, b.MaxT)}
	}
	return stretch{min(s.after, o.after), max(s.index, o.index), segment.Extent{Samples: widen(s.Samples, o.Samples), Retired: widen(s.Retired, o.Retired)}}
}

func appendExtent(dst []byte, e segment.Extent) []byte {
	for _, t := range [...]int64{e.Samples.MinT, e.Samples.MaxT, e.Retired.MinT, e.Retired.MaxT} {
		dst = binary.AppendVarint(dst, t)
	}
	return dst
}

func readExtent(r *wire.Reader) segment.Extent {
	return segment.Extent{Samples: segment.Range{MinT: r.Varint(), MaxT: r.Varint()}, Retired: segment.Range{MinT: r.Varint(), MaxT: r.Varint()}}
}

func (s stretch) append(dst []byte) []byte {
	return appendExtent(binary.AppendUvarint(binary.AppendUvarint(dst, s.after), s.index), s.Extent)
}

func readStretch(r *wire.Reader) stretch { return stretch{r.Uvarint(), r.Uvarint(), readExtent(r)} }

// blob identifies the content of a file by its size and checksum.
type blob struct {
	size     int64
	checksum uint32
}

func (b blob) append(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(b.size)), uint64(b.checksum))
}

func readBlob(r *wire.Reader) blob {
	return blob{int64(r.Uvarint() & math.MaxInt64), uint32(r.Uvarint())}
}

// holding describes a segment, which has nothing from outside its stretch.
type holding struct {
	stretch
	blob
	number uint64
	level  byte
	remote bool
}

func (f *file) holding() holding {
	return holding{stretch{f.after, f.index, f.Extent()}, blob{f.Size(), f.Checksum}, f.number, f.level, f.Remote()}
}

func sortFiles(files []*file) {
	slices.SortStableFunc(files, func(a, b *file) int { return a.holding().compare(b.holding().stretch) })
}

func (h holding) same(f *file) bool {
	return h.blob == blob{f.Size(), f.Checksum} && h.Extent == f.Extent()
}

// holdings say what a folder has of a log: everything through a committed position, except for the gaps.
type holdings struct {
	through cluster.Position
	deleted uint64 // the index of the last deletion, or a later one
	files   []holding
	gaps    []stretch
}

func holdingsOf(through cluster.Position, files []*file) holdings {
	h := holdings{through: through}
	for _, f := range files {
		h.files = append(h.files, f.holding())
	}
	return h
}

func (h holdings) append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(h.through.Append(dst), h.deleted), uint64(len(h.files)))
	for _, f := range h.files {
		dst = append(binary.AppendUvarint(f.blob.append(f.stretch.append(dst)), f.number), f.level)
	}
	dst = binary.AppendUvarint(dst, uint64(len(h.gaps)))
	for _, g := range h.gaps {
		dst = g.append(dst)
	}
	for i, f := range h.files {
		if f.remote {
			dst = holdingsRemote.AppendUint(dst, uint64(i+1))
		}
	}
	return dst
}

// readHoldings reads to the end of r.
func readHoldings(r *wire.Reader) holdings {
	h := holdings{through: cluster.ReadPosition(r), deleted: r.Uvarint()}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		h.files = append(h.files, holding{readStretch(r), readBlob(r), r.Uvarint(), r.Byte(), false})
	}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		h.gaps = append(h.gaps, readStretch(r))
	}
	for f := range r.Fields() {
		if f != holdingsRemote {
			r.Skip(f)
		} else if i := r.Uvarint() - 1; i < uint64(len(h.files)) {
			h.files[i].remote = true
		}
	}
	return h
}

// save writes the holdings to their folder. It does not sync them: they only make a copy cheaper, and each file that
// they name is checked against them.
func (h holdings) save(dir string) error {
	path := filepath.Join(dir, holdingsName)
	if err := os.WriteFile(path+".tmp", wire.Seal(holdingsMagic, holdingsVersion, h.append(nil)), 0o600); err != nil {
		return errors.Join(err, os.RemoveAll(path+".tmp"))
	}
	return os.Rename(path+".tmp", path)
}

// loadHoldings returns none if they are missing or unreadable.
func loadHoldings(dir string) holdings {
	payload, err := wire.ReadFile(filepath.Join(dir, holdingsName), holdingsMagic, holdingsVersion)
	r := wire.NewReader(payload)
	h := readHoldings(r)
	if err == nil && r.Done() == nil {
		return h
	}
	return holdings{}
}

// place sets after and index in the files of a checkpoint that ends at index. A file that h does not list may stem from any
// entry.
func (h holdings) place(files []*file, index uint64) {
	for _, f := range files {
		if f.Remote() { // The manifest has told it.
			continue
		}
		f.after = 0
		f.index = index
		if i := slices.IndexFunc(h.files, func(o holding) bool { return o.number == f.number && o.checksum == f.Checksum }); i >= 0 {
			f.after = h.files[i].after
			f.index = min(h.files[i].index, index)
		}
	}
}
