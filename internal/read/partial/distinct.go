package partial

import (
	"encoding/binary"
	"iter"
	"maps"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/schema"

	"harborline.example/tidemark/internal/read/leaf"
)

// maxExactMembers is the most distinct values that a group keeps if its leaf allows a sketch.
const maxExactMembers = 1 << 14

// members is one group of a distinct count: for each value, the steps at which it is present.
// A value is known by a 64-bit hash, as a group is in Prometheus' engine. Once sketched, it is
// known only by its HyperLogLog register and rank (see hll.go), and all else stays the same.
type members struct {
	sketched bool
	// blocks holds 64 steps each, as a bitmap per key. No bitmap is 0, and a block may be nil.
	blocks span[map[uint64]uint64]
}

const blockSteps = 64

// memberHash hashes the values that a series has for the counted labels.
func memberHash(l *leaf.Leaf, series labels.Labels) uint64 {
	b := make([]byte, 0, 256)
	for _, name := range l.Of {
		if !l.DropName || !schema.IsMetadataLabel(name) {
			b = append(append(b, series.Get(name)...), 0xff)
		}
	}
	return xxhash.Sum64(b)
}

func (c *cells) ensureMembers() *members {
	if c.members == nil {
		c.members = &members{}
	}
	return c.members
}

func (c *cells) addMember(l *leaf.Leaf, o overlap, series labels.Labels, v span[float64]) {
	m, key := c.ensureMembers(), memberHash(l, series)
	if m.sketched {
		key = registerKey(key)
	}
	w := stepWriter{m: m, key: key}
	eachValue(o, v, func(step int, _ float64) { w.set(step) })
	w.flush()
	m.sketchIfLarge(l)
}

// foldMembers takes the union.
func (c *cells) foldMembers(l *leaf.Leaf, o overlap, src source) {
	if src.members.empty() {
		return
	}
	m := c.ensureMembers()
	if src.members.sketched {
		m.toSketch()
	}
	for i, block := range src.members.blocks.v {
		base := (src.members.blocks.lo + i) * blockSteps
		shared := o.clip(base, base+blockSteps)
		if shared.n == 0 {
			continue
		}
		for key, steps := range block {
			if m.sketched && !src.members.sketched {
				key = registerKey(key)
			}
			m.setShared(key, shared, steps>>(shared.src-base))
		}
	}
	m.sketchIfLarge(l)
}

// setShared marks key at the times of o, which are within one block of the source. Bit 0 of
// steps is the first of them.
func (m *members) setShared(key uint64, o overlap, steps uint64) {
	if o.isRun() {
		steps &= lowBits(o.n)
		block, shift := o.dst/blockSteps, o.dst%blockSteps
		m.set(block, key, steps<<shift)
		m.set(block+1, key, steps>>(blockSteps-shift))
		return
	}
	w := stepWriter{m: m, key: key}
	for k := range o.n {
		if steps>>(k*int(o.stride.src))&1 != 0 {
			w.set(o.dstAt(k))
		}
	}
	w.flush()
}

func (m *members) set(block int, key, steps uint64) {
	if steps == 0 {
		return
	}
	slot := &m.blocks.cover(block, block+1, 1, nil)[0]
	if *slot == nil {
		*slot = map[uint64]uint64{}
	}
	(*slot)[key] |= steps
}

// stepWriter gathers one key's steps, so that each block is looked up once.
type stepWriter struct {
	m          *members
	key, steps uint64
	block      int
}

func (w *stepWriter) set(step int) {
	if block := step / blockSteps; block != w.block {
		w.flush()
		w.block = block
	}
	w.steps |= 1 << (step % blockSteps)
}

func (w *stepWriter) flush() {
	w.m.set(w.block, w.key, w.steps)
	w.steps = 0
}

func (m *members) sketchIfLarge(l *leaf.Leaf) {
	if l.Sketch && slices.ContainsFunc(m.blocks.v, func(b map[uint64]uint64) bool { return len(b) > maxExactMembers }) {
		m.toSketch()
	}
}

func (m *members) toSketch() {
	if m.sketched {
		return
	}
	m.sketched = true
	for i, block := range m.blocks.v {
		registers := make(map[uint64]uint64, len(block))
		for hash, steps := range block {
			registers[registerKey(hash)] |= steps
		}
		m.blocks.v[i] = registers
	}
}

// entries yields a block's keys in descending order, with their steps. In a sketch it leaves out
// the steps at which the same register has a higher rank.
func (m *members) entries(block map[uint64]uint64) iter.Seq2[uint64, uint64] {
	return func(yield func(key, steps uint64) bool) {
		var register, outranked uint64
		for _, key := range slices.Backward(slices.Sorted(maps.Keys(block))) {
			if !m.sketched || key>>rankBits != register {
				register, outranked = key>>rankBits, 0
			}
			steps := block[key] &^ outranked
			outranked |= steps
			if steps != 0 && !yield(key, steps) {
				return
			}
		}
	}
}

// counts returns the number of members at each step of a block.
func (m *members) counts(block map[uint64]uint64) (counts [blockSteps]float64) {
	if m.sketched {
		return estimateBlock(m.entries(block))
	}
	for _, steps := range block {
		// A member is mostly present in one run, so only the ends of runs are visited.
		for starts := steps &^ (steps << 1); starts != 0; starts &= starts - 1 {
			counts[bits.TrailingZeros64(starts)]++
		}
		for ends := steps << 1 &^ steps; ends != 0; ends &= ends - 1 {
			counts[bits.TrailingZeros64(ends)]--
		}
	}
	for i := 1; i < blockSteps; i++ {
		counts[i] += counts[i-1]
	}
	return counts
}

func (m *members) clear(lo, hi int) {
	for i, block := range m.blocks.v {
		base := (m.blocks.lo + i) * blockSteps
		mask := lowBits(max(0, hi-base)) &^ lowBits(max(0, lo-base))
		if mask == 0 {
			continue
		}
		for key, steps := range block {
			if steps &^= mask; steps == 0 {
				delete(block, key)
			} else {
				block[key] = steps
			}
		}
	}
	m.sketched = m.sketched && !m.empty()
}

func (m *members) empty() bool {
	return m == nil || !slices.ContainsFunc(m.blocks.v, func(b map[uint64]uint64) bool { return len(b) > 0 })
}

func (m *members) bytes() int {
	if m == nil {
		return 0
	}
	const perMap, perEntry = 192, 26 // of Go's maps, at their mean load
	n := capBytes(m.blocks.v)
	for _, block := range m.blocks.v {
		n += perMap + perEntry*len(block)
	}
	return n
}

func (m *members) append(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(m.blocks.lo)), uint64(len(m.blocks.v)))
	for _, block := range m.blocks.v {
		start := len(b)
		var lastKey, lastSteps uint64
		for key, steps := range m.entries(block) {
			gap := lastKey - key
			b = binary.AppendUvarint(binary.AppendUvarint(b, gap), steps^lastSteps)
			lastKey, lastSteps = key, steps
		}
		b = prefixLength(b, start)
	}
	return b
}

// members decodes the blocks that hold the steps in [lo, hi) of a grid of n.
func (d *decoder) members(sketched bool, n, lo, hi int) *members {
	m := &members{sketched: sketched}
	blocks := ceilDiv(n, blockSteps)
	first := d.upTo(blocks)
	for i := range min(d.upTo(blocks-first), d.left()+1) {
		in, base := decoder{b: d.bytes()}, (first+i)*blockSteps
		if base >= hi || base+blockSteps <= lo {
			continue
		}
		var key, steps uint64
		for in.left() > 0 {
			key -= in.uvarint()
			steps ^= in.uvarint()
			if sketched && !validRegisterKey(key) {
				in.fail()
			}
			m.set(first+i, key, steps&lowBits(n-base))
		}
		if in.failed {
			d.fail()
		}
	}
	return m
}

// lowBits returns a word with its n low bits set, or all if n is 64 or more.
func lowBits(n int) uint64 { return 1<<n - 1 }
