package shardfile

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

const (
	holdingsName    = "holdings"
	holdingsMagic   = "TMHLD"
	holdingsVersion = 1

	holdingsRemote wire.Field = 1 // repeated: which file is remote, counted from 1
)

// Stretch is a part of what a log has written: the samples and retirements of the entries after one index and up to
// another, as far as they lie in an extent. Replicas agree on that, whatever their files are.
type Stretch struct {
	After, Index uint64
	segment.Extent
}

func Everything() segment.Extent {
	return segment.Extent{Samples: segment.AllTimes(), Retired: segment.AllTimes()}
}

// Newest is the last time that the stretch has anything to say about.
func (s Stretch) Newest() int64 { return max(s.Samples.MaxT, s.Retired.MaxT) }

// Compare orders stretches as a shard's files are.
func (s Stretch) Compare(o Stretch) int {
	return cmp.Or(cmp.Compare(s.Index, o.Index), cmp.Compare(s.After, o.After))
}

func (s Stretch) SharesEntries(o Stretch) bool { return max(s.After, o.After) < min(s.Index, o.Index) }

func (s Stretch) Meets(o Stretch) bool {
	return s.SharesEntries(o) && (s.Samples.Overlaps(o.Samples.MinT, o.Samples.MaxT) || s.Retired.Overlaps(o.Retired.MinT, o.Retired.MaxT))
}

// Hull returns the least stretch that holds both.
func (s Stretch) Hull(o Stretch) Stretch {
	widen := func(a, b segment.Range) segment.Range {
		return segment.Range{MinT: min(a.MinT, b.MinT), MaxT: max(a.MaxT, b.MaxT)}
	}
	return Stretch{min(s.After, o.After), max(s.Index, o.Index), segment.Extent{Samples: widen(s.Samples, o.Samples), Retired: widen(s.Retired, o.Retired)}}
}

func AppendExtent(dst []byte, e segment.Extent) []byte {
	for _, t := range [...]int64{e.Samples.MinT, e.Samples.MaxT, e.Retired.MinT, e.Retired.MaxT} {
		dst = binary.AppendVarint(dst, t)
	}
	return dst
}

func ReadExtent(r *wire.Reader) segment.Extent {
	return segment.Extent{Samples: segment.Range{MinT: r.Varint(), MaxT: r.Varint()}, Retired: segment.Range{MinT: r.Varint(), MaxT: r.Varint()}}
}

func (s Stretch) Append(dst []byte) []byte {
	return AppendExtent(binary.AppendUvarint(binary.AppendUvarint(dst, s.After), s.Index), s.Extent)
}

func ReadStretch(r *wire.Reader) Stretch { return Stretch{r.Uvarint(), r.Uvarint(), ReadExtent(r)} }

// Blob names some bytes.
type Blob struct {
	Size     int64
	Checksum uint32
}

func (b Blob) Append(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(b.Size)), uint64(b.Checksum))
}

func ReadBlob(r *wire.Reader) Blob {
	return Blob{int64(r.Uvarint() & math.MaxInt64), uint32(r.Uvarint())}
}

// Holding describes a segment, which has nothing from outside its stretch.
type Holding struct {
	Stretch
	Blob
	Number uint64
	Level  byte
	Remote bool
}

func (f *File) Holding() Holding {
	return Holding{Stretch{f.After, f.Index, f.Extent()}, Blob{f.Size(), f.Checksum}, f.Number, f.Level, f.Remote()}
}

func Sort(files []*File) {
	slices.SortStableFunc(files, func(a, b *File) int { return a.Holding().Compare(b.Holding().Stretch) })
}

func (h Holding) Same(f *File) bool {
	return h.Blob == Blob{f.Size(), f.Checksum} && h.Extent == f.Extent()
}

// Holdings say what a folder has of a log: everything through a committed position, except for the gaps.
type Holdings struct {
	Through cluster.Position
	Deleted uint64 // the index of the last deletion, or a later one
	Files   []Holding
	Gaps    []Stretch
}

func HoldingsOf(through cluster.Position, files []*File) Holdings {
	h := Holdings{Through: through}
	for _, f := range files {
		h.Files = append(h.Files, f.Holding())
	}
	return h
}

func (h Holdings) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(h.Through.Append(dst), h.Deleted), uint64(len(h.Files)))
	for _, f := range h.Files {
		dst = append(binary.AppendUvarint(f.Blob.Append(f.Stretch.Append(dst)), f.Number), f.Level)
	}
	dst = binary.AppendUvarint(dst, uint64(len(h.Gaps)))
	for _, g := range h.Gaps {
		dst = g.Append(dst)
	}
	for i, f := range h.Files {
		if f.Remote {
			dst = holdingsRemote.AppendUint(dst, uint64(i+1))
		}
	}
	return dst
}

// ReadHoldings reads to the end of r.
func ReadHoldings(r *wire.Reader) Holdings {
	h := Holdings{Through: cluster.ReadPosition(r), Deleted: r.Uvarint()}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		h.Files = append(h.Files, Holding{ReadStretch(r), ReadBlob(r), r.Uvarint(), r.Byte(), false})
	}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		h.Gaps = append(h.Gaps, ReadStretch(r))
	}
	for f := range r.Fields() {
		if f != holdingsRemote {
			r.Skip(f)
		} else if i := r.Uvarint() - 1; i < uint64(len(h.Files)) {
			h.Files[i].Remote = true
		}
	}
	return h
}

// Save writes the holdings to their folder. It does not sync them: they only make a copy cheaper, and each file that
// they name is checked against them.
func (h Holdings) Save(dir string) error {
	path := filepath.Join(dir, holdingsName)
	if err := os.WriteFile(path+".tmp", wire.Seal(holdingsMagic, holdingsVersion, h.Append(nil)), 0o600); err != nil {
		return errors.Join(err, os.RemoveAll(path+".tmp"))
	}
	return os.Rename(path+".tmp", path)
}

// LoadHoldings returns none if they are missing or unreadable.
func LoadHoldings(dir string) Holdings {
	payload, err := wire.ReadFile(filepath.Join(dir, holdingsName), holdingsMagic, holdingsVersion)
	r := wire.NewReader(payload)
	h := ReadHoldings(r)
	if err == nil && r.Done() == nil {
		return h
	}
	return Holdings{}
}

// Place tells the files of a checkpoint at an index which entries they stem from. One that is not listed may stem from any.
func (h Holdings) Place(files []*File, index uint64) {
	for _, f := range files {
		if f.Remote() { // The manifest has told it.
			continue
		}
		f.After = 0
		f.Index = index
		if i := slices.IndexFunc(h.Files, func(o Holding) bool { return o.Number == f.Number && o.Checksum == f.Checksum }); i >= 0 {
			f.After = h.Files[i].After
			f.Index = min(h.Files[i].Index, index)
		}
	}
}
