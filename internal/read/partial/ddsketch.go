package partial

import (
	"encoding/binary"
	"math"
	"slices"
)

// QuantileBound is the relative error of a quantile that comes from a sketch.
const QuantileBound = 0.01

const (
	// accuracy leaves a little of the bound for rounding in logarithms and interpolation.
	accuracy = 0.995 * QuantileBound
	gamma    = (1 + accuracy) / (1 - accuracy)
	logGamma = 2 * (accuracy + accuracy*accuracy*accuracy/3 + accuracy*accuracy*accuracy*accuracy*accuracy/5)

	// Keys rise with the values that they stand for, and that of -x is minus that of x. Zero has
	// key 0. The values in (gamma^(i-1), gamma^i] have key keyOfOne+i.
	keyOfOne = 1 << 16
	keyTiny  = 1             // under smallest, where floats lose relative precision
	keyHuge  = 2 * keyOfOne  // over largest, where a bin's middle could overflow
	keyInf   = keyHuge + 1   // exact
	keyNaN   = -(keyInf + 1) // PromQL ranks NaN lowest
	smallest = 1e-280
	largest  = 1e300
)

// Sketch is a DDSketch (Masson, Rim and Lee, 2019) that keeps its occupied bins in key order. It
// never collapses bins, so its bound holds at every rank.
type Sketch []bin

type bin struct {
	key   int32
	count uint32
}

func keyOf(x float64) int32 {
	switch {
	case math.IsNaN(x):
		return keyNaN
	case x < 0:
		return -keyOf(-x)
	case x == 0:
		return 0
	case x < smallest:
		return keyTiny
	case math.IsInf(x, 1):
		return keyInf
	case x > largest:
		return keyHuge
	}
	return keyOfOne + int32(math.Ceil(math.Log(x)*(1/logGamma)))
}

// valueOf returns a value within the accuracy of all that have this key, if there is one.
func valueOf(key int32) (float64, bool) {
	switch {
	case key == keyNaN:
		return math.NaN(), true
	case key < 0:
		v, ok := valueOf(-key)
		return -v, ok
	case key == 0:
		return 0, true
	case key == keyInf:
		return math.Inf(1), true
	case key == keyTiny, key == keyHuge:
		return 0, false
	}
	return math.Exp(float64(key-keyOfOne)*logGamma) * (2 / (1 + gamma)), true
}

// Add counts one value.
func (s *Sketch) Add(x float64) {
	bins, key := *s, keyOf(x)
	lo, hi := 0, len(bins)
	if hi > 0 { // most values fall in the middle, where no bin is missing
		if i := hi/2 + int(key-bins[hi/2].key); uint(i) < uint(hi) && bins[i].key == key {
			bins[i].count++
			return
		}
	}
	for lo < hi {
		if mid := int(uint(lo+hi) >> 1); bins[mid].key < key {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	if lo < len(bins) && bins[lo].key == key {
		bins[lo].count++
		return
	}
	*s = slices.Insert(bins, lo, bin{key, 1})
}

// addAll is Add for each value. Those within some four orders of magnitude of the first positive one are counted in an
// array and merged in one pass, which spares each a search and perhaps an insertion.
func (s *Sketch) addAll(values []float64) {
	const fewValues, width = 32, 1024
	first := slices.IndexFunc(values, func(x float64) bool { return x > 0 })
	if len(values) < fewValues || first < 0 {
		for _, x := range values {
			s.Add(x)
		}
		return
	}
	var counts [width]uint32
	base := keyOf(values[first]) - width/2
	for _, x := range values {
		if i := uint32(keyOf(x) - base); i < width {
			counts[i]++
		} else {
			s.Add(x)
		}
	}
	var bins [width]bin
	n := 0
	for i, count := range counts {
		bins[n] = bin{base + int32(i), count}
		n += int(min(count, 1))
	}
	s.merge(bins[:n])
}

// merge adds in place, from the back. Sketches of like data share most keys, so it seldom grows.
func (s *Sketch) merge(src Sketch) {
	bins, fresh, i := *s, 0, 0
	for _, b := range src {
		for i < len(bins) && bins[i].key < b.key {
			i++
		}
		if i == len(bins) || bins[i].key != b.key {
			fresh++
		}
	}
	i = len(bins) - 1
	bins = slices.Grow(bins, fresh)[:len(bins)+fresh]
	out := len(bins) - 1
	for _, b := range slices.Backward(src) {
		for ; i >= 0 && bins[i].key > b.key; i, out = i-1, out-1 {
			bins[out] = bins[i]
		}
		if i >= 0 && bins[i].key == b.key {
			b.count += bins[i].count
			i--
		}
		bins[out] = b
		out--
	}
	*s = bins
}

// Count returns the number of values.
func (s Sketch) Count() (n int) {
	for _, b := range s {
		n += int(b.count)
	}
	return n
}

// Bytes returns the sketch's memory.
func (s Sketch) Bytes() int { return capBytes(s) }

// Pack returns the sketch in about two bytes a bin, for MergePacked.
func (s Sketch) Pack() []byte { return slices.Clone(s.append(nil)) }

// MergePacked adds the values of what Pack returned in this process.
func (s *Sketch) MergePacked(packed []byte) { s.merge((&decoder{b: packed}).sketch()) }

// Quantile returns PromQL's q-quantile within QuantileBound, or ErrBound. It needs a q in [0, 1],
// and at least one value.
func (s Sketch) Quantile(q float64) (float64, error) {
	rank, weight := rankOf(q, s.Count())
	below, ok := valueOf(s.keyAt(rank))
	if !ok {
		return 0, ErrBound
	}
	if weight == 0 {
		return below, nil
	}
	above, ok := valueOf(s.keyAt(rank + 1))
	v := interpolate(below, above, weight)
	// Finite values of opposite signs cancel, and their errors do not.
	if !ok || below < 0 && above > 0 && !math.IsInf(v, 0) && !math.IsNaN(v) {
		return 0, ErrBound
	}
	return v, nil
}

func (s Sketch) keyAt(rank int) int32 {
	for _, b := range s {
		if rank -= int(b.count); rank < 0 {
			return b.key
		}
	}
	return s[len(s)-1].key
}

func (s Sketch) append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(s)))
	next := int32(keyNaN)
	for _, bin := range s {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(bin.key-next)), uint64(bin.count-1))
		next = bin.key + 1
	}
	return b
}

func (d *decoder) sketch() Sketch {
	s, next := make(Sketch, d.count()), int32(keyNaN)
	for i := range s {
		key := next + int32(d.upTo(keyInf-int(next)))
		s[i], next = bin{key, uint32(d.upTo(math.MaxUint32-1)) + 1}, key+1
	}
	return s
}
