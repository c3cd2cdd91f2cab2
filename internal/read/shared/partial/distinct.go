package partial

import (
	"encoding/binary"
	"iter"
	"maps"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/schema"

	"harborline.example/tidemark/internal/read/shared/leaf"
)

// maxExactMembers is the most distinct values that a group keeps at one step, if its leaf allows a sketch.
const maxExactMembers = 1 << 14

// members is one group of a distinct count: for each value, the steps at which it is present.
type members struct{ blocks span[memberBlock] }

const blockSteps = 64

// memberBlock holds 64 steps, as a bitmap for each key. No bitmap is 0. A key is a value's 64-bit hash, as a group's is in
// Prometheus' engine. At a sketched step it is a HyperLogLog register and rank instead (see hll.go).
type memberBlock struct {
	keys     map[uint64]uint64
	sketched uint64
	// sizes counts the keys at each exact step. It is nil while they are too few for any step to need a sketch.
	sizes *[blockSteps]int32
}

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
	m, hash := c.ensureMembers(), memberHash(l, series)
	w := stepWriter{m: m, write: func(b *memberBlock, steps uint64) { b.sketchFull(l, b.addHash(hash, steps)) }}
	eachValue(o, v, func(step int, _ float64) { w.set(step) })
	w.flush()
}

// foldMembers takes the union.
func (c *cells) foldMembers(l *leaf.Leaf, o overlap, src source) {
	if src.members.empty() {
		return
	}
	m := c.ensureMembers()
	for i, from := range src.members.blocks.v {
		base := (src.members.blocks.lo + i) * blockSteps
		shared := o.clip(base, base+blockSteps)
		if shared.n == 0 {
			continue
		}
		skip := shared.src - base
		if to := m.block(shared.dst / blockSteps); to.keys == nil {
			to.keys = make(map[uint64]uint64, len(from.keys))
		}
		m.eachShared(shared, from.sketched>>skip, (*memberBlock).toSketch)
		for key, steps := range from.keys {
			m.eachShared(shared, steps&from.sketched>>skip, func(b *memberBlock, steps uint64) { b.set(key, steps) })
			m.eachShared(shared, steps&^from.sketched>>skip, func(b *memberBlock, steps uint64) { b.addHash(key, steps) })
		}
	}
	// Only now, since steps that fill up one after the other would each have all keys moved.
	for i := range m.blocks.v {
		m.blocks.v[i].sketchFull(l, ^uint64(0))
	}
}

// eachShared moves a bitmap of the times of o, which are within one block of the source, to m's blocks. Bit 0 of steps is
// the first of those times.
func (m *members) eachShared(o overlap, steps uint64, write func(b *memberBlock, steps uint64)) {
	switch {
	case steps == 0:
	case o.isRun():
		steps &= lowBits(o.n)
		block, shift := o.dst/blockSteps, o.dst%blockSteps
		for i, part := range [...]uint64{steps << shift, steps >> (blockSteps - shift)} {
			if part != 0 {
				write(m.block(block+i), part)
			}
		}
	default:
		w := stepWriter{m: m, write: write}
		for k := range o.n {
			if steps>>(k*int(o.stride.src))&1 != 0 {
				w.set(o.dstAt(k))
			}
		}
		w.flush()
	}
}

func (m *members) block(i int) *memberBlock { return &m.blocks.cover(i, i+1, 1, memberBlock{})[0] }

// stepWriter gathers steps, so that each block is written once.
type stepWriter struct {
	m     *members
	write func(b *memberBlock, steps uint64)
	steps uint64
	block int
}

func (w *stepWriter) set(step int) {
	if block := step / blockSteps; block != w.block {
		w.flush()
		w.block = block
	}
	w.steps |= 1 << (step % blockSteps)
}

func (w *stepWriter) flush() {
	if w.steps != 0 {
		w.write(w.m.block(w.block), w.steps)
	}
	w.steps = 0
}

// set marks a key at some steps, and returns those at which it is new.
func (b *memberBlock) set(key, steps uint64) (added uint64) {
	old := b.keys[key]
	if added = steps &^ old; added == 0 {
		return 0
	}
	if b.keys == nil {
		b.keys = map[uint64]uint64{}
	}
	b.keys[key] = old | steps
	return added
}

// addHash adds a value at some steps, and returns the exact ones at which it is new.
func (b *memberBlock) addHash(hash, steps uint64) (added uint64) {
	if steps&b.sketched != 0 {
		b.set(registerKey(hash), steps&b.sketched)
	}
	if added = b.set(hash, steps&^b.sketched); b.sizes != nil {
		for rest := added; rest != 0; rest &= rest - 1 {
			b.sizes[bits.TrailingZeros64(rest)]++
		}
	}
	return added
}

// sketchFull sketches those of some steps that have too many values, if the leaf allows it.
func (b *memberBlock) sketchFull(l *leaf.Leaf, steps uint64) {
	if !l.Sketch || b.sizes == nil && len(b.keys) <= maxExactMembers {
		return
	}
	if b.sizes == nil {
		b.sizes = new(b.exactCounts())
	}
	var full uint64
	for ; steps != 0; steps &= steps - 1 {
		if i := bits.TrailingZeros64(steps); b.sizes[i] > maxExactMembers {
			full |= 1 << i
		}
	}
	b.toSketch(full)
}

// toSketch turns the keys of some steps into registers.
func (b *memberBlock) toSketch(which uint64) {
	if which &^= b.sketched; which == 0 {
		return
	}
	old := b.keys
	b.keys, b.sketched = nil, b.sketched|which
	for key, steps := range old {
		b.set(key, steps&^which)
		b.set(registerKey(key), steps&which)
	}
}

// entries yields a block's keys in descending order, with their steps. It leaves out the sketched steps at which the same
// register has a higher rank.
func (b *memberBlock) entries() iter.Seq2[uint64, uint64] {
	return func(yield func(key, steps uint64) bool) {
		var register, outranked uint64
		for _, key := range slices.Backward(slices.Sorted(maps.Keys(b.keys))) {
			if key>>rankBits != register {
				register, outranked = key>>rankBits, 0
			}
			steps := b.keys[key] &^ outranked
			outranked |= steps & b.sketched
			if steps != 0 && !yield(key, steps) {
				return
			}
		}
	}
}

// exactCounts returns the number of members at each step that is not sketched.
func (b *memberBlock) exactCounts() (counts [blockSteps]int32) {
	for _, steps := range b.keys {
		// A member is mostly present in one run, so only the ends of runs are visited.
		steps &^= b.sketched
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

func (f *finisher) distinct(m *members) (points []promql.FPoint) {
	if m.empty() {
		return nil
	}
	for i := range m.blocks.v {
		b := &m.blocks.v[i]
		var estimates [blockSteps]float64
		if b.sketched != 0 {
			f.ErrorBound, estimates = DistinctBound, estimateBlock(b.entries(), b.sketched)
		}
		for j, exact := range b.exactCounts() {
			if n := float64(exact) + estimates[j]; n > 0 {
				points = append(points, promql.FPoint{T: f.grid.At((m.blocks.lo+i)*blockSteps + j), F: n})
			}
		}
	}
	return points
}

func (m *members) clear(lo, hi int) {
	for i := range m.blocks.v {
		b, base := &m.blocks.v[i], (m.blocks.lo+i)*blockSteps
		mask := lowBits(max(0, hi-base)) &^ lowBits(max(0, lo-base))
		if mask == 0 {
			continue
		}
		for key, steps := range b.keys {
			if steps &^= mask; steps == 0 {
				delete(b.keys, key)
			} else {
				b.keys[key] = steps
			}
		}
		b.sketched, b.sizes = b.sketched&^mask, nil
	}
}

func (m *members) empty() bool {
	return m == nil || !slices.ContainsFunc(m.blocks.v, func(b memberBlock) bool { return len(b.keys) > 0 })
}

func (m *members) bytes() int {
	if m == nil {
		return 0
	}
	const perMap, perEntry = 192, 26 // of Go's maps, at their mean load
	n := capBytes(m.blocks.v)
	for i := range m.blocks.v {
		n += perMap + perEntry*len(m.blocks.v[i].keys)
	}
	return n
}

func (m *members) append(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(m.blocks.lo)), uint64(len(m.blocks.v)))
	for i := range m.blocks.v {
		start := len(b)
		b = binary.AppendUvarint(b, m.blocks.v[i].sketched)
		var lastKey, lastSteps uint64
		for key, steps := range m.blocks.v[i].entries() {
			b = binary.AppendUvarint(binary.AppendUvarint(b, lastKey-key), steps^lastSteps)
			lastKey, lastSteps = key, steps
		}
		b = prefixLength(b, start)
	}
	return b
}

// members decodes the blocks that hold the steps in [lo, hi) of a grid of n.
func (d *decoder) members(n, lo, hi int) *members {
	m := &members{}
	blocks := ceilDiv(n, blockSteps)
	first := d.upTo(blocks)
	for i := range min(d.upTo(blocks-first), d.left()+1) {
		in, base := decoder{b: d.bytes()}, (first+i)*blockSteps
		if base >= hi || base+blockSteps <= lo {
			continue
		}
		b := m.block(first + i)
		b.sketched, b.keys = in.uvarint()&lowBits(n-base), make(map[uint64]uint64, in.left()/9)
		var key, steps uint64
		for in.left() > 0 {
			key -= in.uvarint()
			steps ^= in.uvarint()
			if steps&b.sketched != 0 && !validRegisterKey(key) {
				in.fail()
			}
			b.set(key, steps&lowBits(n-base))
		}
		if in.failed {
			d.fail()
		}
	}
	return m
}

// lowBits returns a word with its n low bits set, or all if n is 64 or more.
func lowBits(n int) uint64 { return 1<<n - 1 }
