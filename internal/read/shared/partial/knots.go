package partial

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync"

	"harborline.example/tidemark/internal/wire"
)

// knots is a mergeable quantile sketch: values with counts, in ascending order. Each input value is counted twice, rounded
// down to one knot and rounded up to another. The true quantile then lies between the quantiles of the two roundings. For
// example, if thin drops the knot of 100.5 between knots at 100 and 101, it adds one to down at 100, and one to up at 101.
// Until then, each value is rounded to itself and the knots are exact.
//
// Two rules hold, and merging keeps both. First, no value is rounded out of its cell, a range at most 1/64 of its magnitude
// wide. That bounds the error in value. Second, at any point on the number line, at most one value in rankShare is rounded
// down below the point and up above it. That bounds the error in rank.
type knots []knot

type knot struct {
	key      int64
	down, up uint32 // how many values are rounded down to it, and up to it
}

const (
	rankShare = 128

	// The keys of a cell differ only in their low bits. A key with none of those is an edge.
	cellBits = 52 - 6
	cellSize = 1 << cellBits

	keyNaN      = math.MinInt64 // PromQL ranks NaN lowest
	keyInf      = 0x7ff << 52
	keyMinusInf = -cellSize - keyInf
)

// keyOf maps floats to integers in the same order. Both zeros, the infinities and NaN are edges.
func keyOf(x float64) int64 {
	key := int64(math.Float64bits(x) &^ (1 << 63))
	switch {
	case key > keyInf:
		return keyNaN
	case math.Signbit(x):
		return -cellSize - key
	}
	return key
}

func valueOf(key int64) float64 {
	switch {
	case key == keyNaN:
		return math.NaN()
	case key < 0:
		return math.Float64frombits(uint64(-cellSize-key) | 1<<63)
	}
	return math.Float64frombits(uint64(key))
}

// knotter is the scratch for finding knots. The zero value is ready.
type knotter struct {
	keys  []int64
	knots knots
}

var knotters = sync.Pool{New: func() any { return new(knotter) }}

// knotsOf returns a knot for each distinct value, until the next call.
func (k *knotter) knotsOf(values []float64) knots {
	n := len(values)
	k.keys = slices.Grow(wire.Reuse(k.keys), 2*n)[:2*n]
	k.knots = slices.Grow(wire.Reuse(k.knots), n)[:n]
	keys := k.keys[:n]
	for i, x := range values {
		keys[i] = keyOf(x)
	}
	sortKeys(keys, k.keys[n:])
	ks := k.knots[:0]
	for i, key := range keys {
		if i == 0 || key != keys[i-1] {
			ks = append(ks, knot{key: key})
		}
		ks[len(ks)-1].down++
		ks[len(ks)-1].up++
	}
	return ks
}

// sortKeys deals keys into buckets by their leading bits that differ, and sorts those. scratch is as long as keys.
func sortKeys(keys, scratch []int64) {
	const fewKeys, maxBucketBits = 24, 11
	if len(keys) <= fewKeys {
		slices.Sort(keys)
		return
	}
	least := slices.Min(keys)
	most := slices.Max(keys)
	if least == most {
		return
	}
	bucketBits := min(bits.Len(uint(len(keys)))-1, maxBucketBits)
	shift := max(bits.Len64(uint64(most-least))-bucketBits, 0)
	ends := make([]int32, 1<<bucketBits)
	for _, key := range keys {
		ends[uint64(key-least)>>shift]++
	}
	for i, at := 0, int32(0); i < len(ends); i++ {
		ends[i], at = at, at+ends[i]
	}
	for _, key := range keys {
		end := &ends[uint64(key-least)>>shift]
		scratch[*end] = key
		*end++
	}
	copy(keys, scratch)
	for i, start := 0, int32(0); i < len(ends); i, start = i+1, ends[i] {
		if ends[i]-start > 1 {
			sortKeys(keys[start:ends[i]], scratch[start:ends[i]])
		}
	}
}

// exact reports whether no value has been rounded.
func (ks knots) exact() bool {
	return !slices.ContainsFunc(ks, func(k knot) bool { return k.down != k.up })
}

// A rounding picks one of a knot's counts.
type rounding bool

const roundedDown, roundedUp rounding = false, true

func (ks knots) count(r rounding) (n int) {
	for _, k := range ks {
		if r == roundedUp {
			n += int(k.up)
		} else {
			n += int(k.down)
		}
	}
	return n
}

// merge adds in place, from the back. Sketches of like data share most keys, so it seldom grows.
func (ks *knots) merge(src knots) {
	all, fresh, i := *ks, 0, 0
	for _, k := range src {
		for i < len(all) && all[i].key < k.key {
			i++
		}
		if i == len(all) || all[i].key != k.key {
			fresh++
		}
	}
	i = len(all) - 1
	all = slices.Grow(all, fresh)[:len(all)+fresh]
	out := len(all) - 1
	for _, k := range slices.Backward(src) {
		for ; i >= 0 && all[i].key > k.key; i, out = i-1, out-1 {
			all[out] = all[i]
		}
		if i >= 0 && all[i].key == k.key {
			k.down = k.down + all[i].down
			k.up = k.up + all[i].up
			i--
		}
		all[out] = k
		out--
	}
	*ks = all
}

// thin drops every knot that the two rules allow, and rounds its values on to a neighbour or to an edge of its cell.
// The least and the greatest finite value stay, so no rounding leaves their range.
func (ks knots) thin() (out knots) {
	limit := ks.count(roundedDown) / rankShare
	across := 0     // the values that are rounded down to a knot of out, and up past the last
	var rising knot // the dropped values that have yet to be rounded up, and the edge that they may not pass
	for i, k := range ks {
		if rising.up > 0 && rising.key < k.key {
			out = append(out, rising)
			across = across - int(rising.up)
			rising.up = 0
		}
		floor := k.key &^ (cellSize - 1)
		extreme := i == 0 || i == len(ks)-1 || ks[i-1].key <= keyMinusInf || ks[i+1].key == keyInf
		across += int(k.down)
		if extreme || k.key == floor || across > limit {
			k.up += rising.up
			out = append(out, k)
			across = across - int(k.up)
			rising.up = 0
			continue
		}
		if out[len(out)-1].key < floor {
			out = append(out, knot{key: floor})
		}
		out[len(out)-1].down += k.down
		rising = knot{key: floor + cellSize, up: rising.up + k.up}
	}
	return out
}

// quantile is PromQL's, of the knots and some more values, whose order it changes. q must be in [0, 1].
func (ks knots) quantile(q float64, values []float64, r rounding) float64 {
	rank, weight := rankOf(q, len(values)+ks.count(r))
	nans := moveNaNs(values)
	values = values[nans:]
	if ks[0].key == keyNaN {
		ks, nans = ks[1:], nans+ks[:1].count(r)
	}
	rank -= nans
	if rank < 0 {
		return math.NaN()
	}
	if weight == 0 {
		return ks.at(rank, values, r)
	}
	return interpolate(ks.at(rank, values, r), ks.at(rank+1, values, r), weight)
}

// at returns the value that has a rank among the knots and the values together. None may be NaN.
func (ks knots) at(rank int, values []float64, r rounding) float64 {
	for len(ks) > 0 {
		mid := len(ks) / 2
		pivot := valueOf(ks[mid].key)
		below := partition(values, pivot)
		before := below + ks[:mid].count(r)
		switch through := before + ks[mid:mid+1].count(r); {
		case rank < before:
			ks, values = ks[:mid], values[:below]
		case rank < through:
			return pivot
		default:
			ks, values, rank = ks[mid+1:], values[below:], rank-through
		}
	}
	placeRank(values, rank)
	return values[rank]
}

func (ks knots) append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(ks)))
	cell := int64(keyNaN >> cellBits)
	for _, k := range ks {
		gap, low := uint64(k.key>>cellBits-cell), uint64(k.key&(cellSize-1))
		b = binary.AppendUvarint(b, gap<<1|min(low, 1))
		if low != 0 {
			b = appendWord(b, low<<(64-cellBits))
		}
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(k.down)), uint64(k.up))
		cell = k.key >> cellBits
	}
	return b
}

func (d *decoder) knots(capacity knots) knots {
	n := d.count()
	cell := keyNaN >> cellBits
	if n == 0 {
		return capacity
	}
	ks := slices.Grow(capacity, n)[:n]
	for i := range ks {
		head := d.upTo((keyInf>>cellBits-cell)<<1 | 1)
		cell += head >> 1
		key := int64(cell) << cellBits
		if head&1 != 0 {
			key |= int64(d.word() >> (64 - cellBits))
		}
		ks[i] = knot{key, uint32(d.upTo(math.MaxUint32)), uint32(d.upTo(math.MaxUint32))}
		if (i > 0 && key <= ks[i-1].key) || keyOf(valueOf(key)) != key {
			d.fail()
		}
	}
	if n := ks.count(roundedDown); (len(ks) > 0 && n == 0) || n != ks.count(roundedUp) || (n > 0 && ks[0].key == keyNaN && !ks[:1].exact()) {
		d.fail()
	}
	return ks
}
