package partial

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/schema"

	"harborline.example/tidemark/internal/plan/leaf"
)

// This file computes count(count by (pod) (x)), a distinct count. One pod may have series on several shards, so counts
// cannot be added: a group keeps the set of its values' hashes, and merging takes the union. Most values last for many
// steps, so a hash is stored once for 64 steps, with a bitmap of the steps that have it. If the leaf allows a sketch, a step
// with too many values switches to HyperLogLog.

// maxExactMembers is the most distinct values that a group keeps at one step, if its leaf allows a sketch.
const maxExactMembers = 1 << 14

// members is one group of a distinct count: for each value, the steps at which it is present.
type members struct{ blocks span[memberBlock] }

const blockSteps = 64

// memberBlock holds 64 steps, as a bitmap for each key. No bitmap is 0. A key is a value's 64-bit hash, as a group's is in
// Prometheus' engine. At a sketched step it is a HyperLogLog register and rank instead (see hll.go).
type memberBlock struct {
	keys []member
	// slots finds a key by open addressing: its index plus one, or 0. It is made by the first write.
	slots    []int32
	sketched uint64
	// sizes counts the keys at each exact step. It is nil while they are too few for any step to need a sketch.
	sizes *[blockSteps]int32
}

type member struct{ key, steps uint64 }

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
	m := c.ensureMembers()
	hash := memberHash(l, series)
	w := stepWriter{m: m, write: func(b *memberBlock, steps uint64) { b.sketchFull(l, b.addHash(hash, steps)) }}
	o = o.clip(v.lo, v.hi(1))
	if !o.isRun() {
		eachValue(o, v, func(step int, _ float64) { w.set(step) })
		o.n = 0
	}
	for k := 0; k < o.n; { // A block at a time.
		first := (o.dst + k) % blockSteps
		values := v.v[o.src+k-v.lo:][:min(o.n-k, blockSteps-first)]
		w.block = (o.dst + k) / blockSteps
		k = k + len(values)
		for i, x := range values {
			if !IsAbsent(x) {
				w.steps |= 1 << ((first + i) & 63)
			}
		}
		w.flush()
	}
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
		m.block(shared.dst / blockSteps).reserve(len(from.keys))
		m.eachShared(shared, from.sketched>>skip, (*memberBlock).toSketch)
		if to := shared.dst % blockSteps; shared.isRun() && to+shared.n <= blockSteps { // All go to one block.
			b := m.block(shared.dst / blockSteps)
			mask := lowBits(shared.n)
			for _, k := range from.keys {
				b.set(k.key, k.steps&from.sketched>>skip&mask<<to)
				b.addHash(k.key, k.steps&^from.sketched>>skip&mask<<to)
			}
			continue
		}
		for _, k := range from.keys {
			m.eachShared(shared, k.steps&from.sketched>>skip, func(b *memberBlock, steps uint64) { b.set(k.key, steps) })
			m.eachShared(shared, k.steps&^from.sketched>>skip, func(b *memberBlock, steps uint64) { b.addHash(k.key, steps) })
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

// slot returns the entry of b.slots that has a key, or else the free one that would.
func (b *memberBlock) slot(key uint64) *int32 {
	for h := key * 0x9e3779b97f4a7c15 >> 32; ; h++ {
		if s := &b.slots[h&uint64(len(b.slots)-1)]; *s == 0 || b.keys[*s-1].key == key {
			return s
		}
	}
}

// reserve makes the slots at most half full with so many keys in all.
func (b *memberBlock) reserve(keys int) {
	keys = max(keys, len(b.keys))
	if len(b.slots) > 2*keys {
		return
	}
	b.keys, b.slots = slices.Grow(b.keys, keys-len(b.keys)), make([]int32, 2<<bits.Len(uint(keys)))
	for i, k := range b.keys {
		*b.slot(k.key) = int32(i + 1)
	}
}

// set marks a key at some steps, and returns those at which it is new.
func (b *memberBlock) set(key, steps uint64) (added uint64) {
	if steps == 0 {
		return 0
	}
	if len(b.slots) <= 2*(len(b.keys)+1) {
		b.reserve(len(b.keys) + len(b.keys)/2 + 1)
	}
	s := b.slot(key)
	if *s == 0 {
		b.keys = append(b.keys, member{key: key})
		*s = int32(len(b.keys))
	}
	k := &b.keys[*s-1]
	added = steps &^ k.steps
	k.steps = k.steps | steps
	return added
}

// addHash adds a value at some steps, and returns the exact ones at which it is new.
func (b *memberBlock) addHash(hash, steps uint64) (added uint64) {
	if steps&b.sketched != 0 {
		b.set(registerKey(hash), steps&b.sketched)
	}
	added = b.set(hash, steps&^b.sketched)
	if b.sizes != nil {
		for rest := added; rest != 0; rest &= rest - 1 {
			b.sizes[bits.TrailingZeros64(rest)]++
		}
	}
	return added
}

// sketchFull sketches those of some steps that have too many values, if the leaf allows it.
func (b *memberBlock) sketchFull(l *leaf.Leaf, steps uint64) {
	if !l.Sketch || (b.sizes == nil && len(b.keys) <= maxExactMembers) {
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
	which &^= b.sketched
	if which == 0 {
		return
	}
	old := b.keys
	b.keys = nil
	b.slots = nil
	b.sketched = b.sketched | which
	b.reserve(len(old))
	for _, k := range old {
		b.set(k.key, k.steps&^which)
		b.set(registerKey(k.key), k.steps&which)
	}
}

// entries yields a block's keys in descending order, with their steps. It leaves out the sketched steps at which the same
// register has a higher rank.
func (b *memberBlock) entries() iter.Seq2[uint64, uint64] {
	return func(yield func(key, steps uint64) bool) {
		var register, outranked uint64
		sorted := slices.Clone(b.keys)
		slices.SortFunc(sorted, func(x, y member) int { return cmp.Compare(y.key, x.key) })
		for _, k := range sorted {
			key := k.key
			if key>>rankBits != register {
				register, outranked = key>>rankBits, 0
			}
			steps := k.steps &^ outranked
			outranked |= steps & b.sketched
			if steps != 0 && !yield(key, steps) {
				return
			}
		}
	}
}

// exactCounts returns the number of members at each step that is not sketched.
func (b *memberBlock) exactCounts() (counts [blockSteps]int32) {
	for _, k := range b.keys {
		// A member is mostly present in one run, so only the ends of runs are visited.
		steps := k.steps &^ b.sketched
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
		for k := range b.keys {
			b.keys[k].steps &^= mask
		}
		b.keys = slices.DeleteFunc(b.keys, func(k member) bool { return k.steps == 0 })
		b.slots = nil
		b.sketched = b.sketched &^ mask
		b.sizes = nil
	}
}

func (m *members) empty() bool {
	return m == nil || !slices.ContainsFunc(m.blocks.v, func(b memberBlock) bool { return len(b.keys) > 0 })
}

func (m *members) bytes() int {
	if m == nil {
		return 0
	}
	n := capBytes(m.blocks.v)
	for i := range m.blocks.v {
		n += capBytes(m.blocks.v[i].keys) + capBytes(m.blocks.v[i].slots)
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
		b.sketched, b.keys = in.uvarint()&lowBits(n-base), make([]member, 0, in.left()/9)
		var key, steps uint64
		for in.left() > 0 {
			last := key
			key -= in.uvarint()
			steps ^= in.uvarint()
			if (steps&b.sketched != 0 && !validRegisterKey(key)) || (len(b.keys) > 0 && key >= last) || steps&lowBits(n-base) == 0 {
				in.fail()
			}
			b.keys = append(b.keys, member{key, steps & lowBits(n-base)})
		}
		if in.failed {
			d.fail()
		}
	}
	return m
}

// lowBits returns a word with its n low bits set, or all if n is 64 or more.
func lowBits(n int) uint64 { return 1<<n - 1 }
