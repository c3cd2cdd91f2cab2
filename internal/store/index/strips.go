package index

import (
	"cmp"
	"hash/maphash"
	"math/bits"
	"slices"
	"strings"

	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/labelpool"
)

// Strips tells which strips may have a value of one key, among those of many metrics. It holds no text: a strip takes 8 bytes,
// and a value 12. A strip stays until all its series have been removed, so the caller must look at their labels.
//
// Two values count as one if 64 bits of their hashes are equal. The seed is secret, so no sender can aim at that.
type Strips struct {
	Key  Key
	seed maphash.Seed

	hashes []uint64 // sorted
	starts []uint32 // by hash, and one more: where its strips begin
	strips []head.StripID
	recent []posting
}

type posting struct {
	hash  uint64
	strip head.StripID
}

// NewStrips returns an empty index. Those with one seed can share a Seen.
func NewStrips(key Key, seed maphash.Seed) *Strips {
	key.Label = strings.Clone(key.Label)
	return &Strips{Key: key, seed: seed, starts: []uint32{0}}
}

// Bytes returns its memory.
func (x *Strips) Bytes() int64 {
	return itemBytes + int64(len(x.Key.Label)) + bytesOf(x.hashes) + bytesOf(x.starts) + bytesOf(x.strips) + bytesOf(x.recent)
}

func (x *Strips) hash(text string) uint64 { return maphash.String(x.seed, text) }

// Add adds the series in some slots. It leaves out those that lack the label.
func (x *Strips) Add(slots []uint32, src Source) {
	x.Gather(slots, src)
	if len(x.recent) > len(x.strips)/32+32 {
		x.Merge()
	}
}

// Gather is Add for an index that is being built. It leaves the sorting to Merge, which needs no Source.
func (x *Strips) Gather(slots []uint32, src Source) {
	var (
		capacity [256]Member
		scratch  []byte
		last     posting
		base     = labelpool.Ref{Variant: 1} // none yet
		ofBase   uint64
		variants [256]struct {
			variant  uint32
			replaces bool
			hash     uint64
		}
	)
	none := x.hash("")
	for some := range slices.Chunk(slots, len(capacity)) {
		for _, m := range src.Members(capacity[:0], some) {
			if own := (labelpool.Ref{Base: m.Labels.Base}); own != base {
				base = own
				ofBase = x.hash(x.Key.of(src, base, &scratch))
			}
			p := posting{ofBase, m.Strip}
			if variant := m.Labels.Variant; variant != 0 && !x.Key.Names {
				known := &variants[variant*0x9e3779b1>>24]
				if known.variant != variant {
					text, replaces := src.Replacement(variant, x.Key.Label)
					known.variant = variant
					known.replaces = replaces
					known.hash = x.hash(text)
				}
				if known.replaces {
					p.hash = known.hash
				}
			}
			if p != last && p.hash != none {
				x.recent = append(x.recent, p)
				last = p
			}
		}
	}
}

func comparePostings(a, b posting) int {
	if a.hash != b.hash {
		return cmp.Compare(a.hash, b.hash)
	}
	return compareStrips(a.strip, b.strip)
}

// Merge moves the recent postings among the sorted ones.
func (x *Strips) Merge() {
	recent := x.recent
	slices.SortFunc(recent, comparePostings)
	all := make([]posting, 0, len(recent)+len(x.strips))
	for i, hash := range x.hashes {
		for _, strip := range x.stripsOf(i) {
			old := posting{hash, strip}
			for len(recent) > 0 && comparePostings(recent[0], old) < 0 {
				all = append(all, recent[0])
				recent = recent[1:]
			}
			all = append(all, old)
		}
	}
	all = append(all, recent...)
	all = slices.Compact(all)
	values := 0
	for i := range all {
		if i == 0 || all[i].hash != all[i-1].hash {
			values++
		}
	}
	x.recent = nil
	x.hashes = make([]uint64, 0, values)
	x.starts = make([]uint32, 0, values+1)
	x.strips = make([]head.StripID, len(all))
	for i, p := range all {
		if i == 0 || p.hash != all[i-1].hash {
			x.hashes = append(x.hashes, p.hash)
			x.starts = append(x.starts, uint32(i))
		}
		x.strips[i] = p.strip
	}
	x.starts = append(x.starts, uint32(len(all)))
}

func compareStrips(a, b head.StripID) int { return cmp.Compare(a.Serial, b.Serial) }

// Purge drops the strips that have no live series.
func (x *Strips) Purge(src Source) {
	x.recent = slices.DeleteFunc(x.recent, func(p posting) bool { return src.Live(p.strip) == 0 })
	values, kept := 0, uint32(0)
	for i, hash := range x.hashes {
		start := kept
		for _, strip := range x.stripsOf(i) {
			if src.Live(strip) != 0 {
				x.strips[kept] = strip
				kept++
			}
		}
		if kept > start {
			x.hashes[values] = hash
			x.starts[values] = start
			values++
		}
	}
	x.hashes = x.hashes[:values]
	x.starts = append(x.starts[:values], kept)
	x.strips = x.strips[:kept]
}

func (x *Strips) stripsOf(i int) []head.StripID { return x.strips[x.starts[i]:x.starts[i+1]] }

// Find returns the strips that may have one of some values, sorted, or false if they are more than limit.
func (x *Strips) Find(values []string, limit int) (strips []head.StripID, ok bool) {
	var capacity [8]uint64
	wanted := capacity[:0]
	for _, value := range values {
		hash := x.hash(value)
		wanted = append(wanted, hash)
		if i, found := slices.BinarySearch(x.hashes, hash); found {
			if len(strips)+len(x.stripsOf(i)) > limit {
				return nil, false
			}
			strips = append(strips, x.stripsOf(i)...)
		}
	}
	slices.Sort(wanted)
	for _, p := range x.recent {
		if _, found := slices.BinarySearch(wanted, p.hash); found {
			strips = append(strips, p.strip)
		}
	}
	slices.SortFunc(strips, compareStrips)
	strips = slices.Compact(strips)
	return strips, len(strips) <= limit
}

// Distinct gives add each value that is not in seen, and puts it there. A value lasts only for the call. labelsOf returns the labels of
// a live series, or false if it does not count.
//
// It begins with the value at the position from, and stops once it has looked at about so many series. It returns the position to go
// on from, or 0 at the end. Positions shift as the index changes, so only a call that goes from 0 to the end misses nothing.
func (x *Strips) Distinct(from, series int, seen *Seen, src Source, add func(text string), labelsOf func(strip head.StripID, i int) (labelpool.Ref, bool)) (next int) {
	var scratch []byte
	findIn := func(strip head.StripID, hash uint64) (found bool) {
		for i := range src.Live(strip).All() {
			series--
			r, counts := labelsOf(strip, i)
			if !counts {
				continue
			}
			text := x.Key.of(src, r, &scratch)
			own := x.hash(text)
			if text != "" && !seen.has(own) { // Its lanes may be of as many pods.
				add(text)
				seen.add(own)
			}
			if own == hash {
				return true
			}
		}
		return false
	}
	seen.reserve(len(x.hashes) + len(x.recent))
	for i := from; i < len(x.hashes)+len(x.recent); i++ {
		if series < 0 {
			return i
		}
		if i >= len(x.hashes) {
			if p := x.recent[i-len(x.hashes)]; !seen.has(p.hash) {
				findIn(p.strip, p.hash)
			}
		} else if hash := x.hashes[i]; !seen.has(hash) {
			for _, strip := range x.stripsOf(i) {
				if findIn(strip, hash) {
					break
				}
			}
		}
	}
	return 0
}

// Seen is the values that a look-up has found in earlier shards. The zero value is empty.
type Seen struct {
	// Open addressing by the top bits, so that sorted hashes go through it in order. It is at most half full. 0 is free.
	slots []uint64
	shift uint
	count int
}

func (s *Seen) probe(hash uint64) *uint64 {
	for i := hash >> s.shift; ; i++ {
		if slot := &s.slots[i&uint64(len(s.slots)-1)]; *slot == hash || *slot == 0 {
			return slot
		}
	}
}

func (s *Seen) has(hash uint64) bool { return *s.probe(hash) != 0 }

func (s *Seen) add(hash uint64) {
	*s.probe(hash) = hash
	s.count++
}

// reserve makes room for n more. Sorted hashes would crowd one end of a table that grew as they came.
func (s *Seen) reserve(n int) {
	if 2*(s.count+n) < len(s.slots) {
		return
	}
	old := s.slots
	size := bits.Len(uint(2*(s.count+n) + 1))
	s.slots = make([]uint64, 1<<size)
	s.shift = uint(64 - size)
	for _, known := range old {
		if known != 0 {
			*s.probe(known) = known
		}
	}
}
