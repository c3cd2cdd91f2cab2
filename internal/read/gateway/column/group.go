package column

import (
	"hash/maphash"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/schema"

	"harborline.example/tidemark/internal/read/shared/fan"
	"harborline.example/tidemark/internal/wire"
)

// labelNanos is about what it takes to walk or to build one label set.
const labelNanos = 100

// A grouping is the labels by which series are sorted into groups, or those that are left out. Groups are told apart by a
// 128-bit hash. Its seeds are random, so no labels can be made to collide.
type grouping struct {
	names   []string // sorted
	without bool
	// onlySchema says that it leaves out just the name, type and unit, as most matching does.
	onlySchema bool
	seeds      [2]maphash.Seed
}

// A key is the hash of a group. The first half finds it, and the second confirms that.
type key [2]uint64

func newSeeds() [2]maphash.Seed { return [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()} }

// newGrouping groups as by or without do, or as on and ignoring.
func newGrouping(names []string, without bool) grouping {
	g := grouping{names: slices.Clone(names), without: without, onlySchema: without && len(names) == 0, seeds: newSeeds()}
	if without {
		g.names = append(g.names, "__name__", "__type__", "__unit__")
	}
	slices.Sort(g.names)
	return g
}

// allBut groups by all labels but those given in order, even by the name.
func allBut(names ...string) grouping {
	return grouping{names: names, without: true, seeds: newSeeds()}
}

// keys appends the key of each series' group. Looking them up in a loop of its own lets the cache misses overlap.
func (g grouping) keys(dst []key, vec vector) []key {
	var buf []byte
	for i := range vec {
		var text []byte
		switch ls := vec[i].labels; {
		case !g.without:
			buf = ls.BytesWithLabels(buf, g.names...)
			text = buf
		case len(g.names) == 0:
			text = wire.LabelBytes(ls)
		case g.onlySchema:
			text = wire.LabelBytes(ls.DropReserved(schema.IsMetadataLabel))
		default:
			buf = ls.BytesWithoutLabels(buf, g.names...)
			text = buf
		}
		dst = append(dst, key{maphash.Bytes(g.seeds[0], text), maphash.Bytes(g.seeds[1], text)})
	}
	return dst
}

// labels returns the labels that the members of ls's group share.
func (g grouping) labels(b *labels.ScratchBuilder, ls labels.Labels) labels.Labels {
	b.Reset()
	ls.Range(func(l labels.Label) {
		if l.Value != "" && slices.Contains(g.names, l.Name) != g.without {
			b.Add(l.Name, l.Value)
		}
	})
	return b.Labels()
}

// groups is a vector sorted into groups, which are numbered in the order of their first series.
type groups struct {
	grouping
	index fan.Index
	// confirms has the second half of each group's key. A key whose first half is taken is indexed by the next free number.
	confirms []uint64
	of       []int32 // by series
	// members has the series of group i from starts[i] on. If each is alone, starts is nil.
	members vector
	starts  []int32
}

// number leaves the series where they are. It expects about so many groups.
func (g grouping) number(vec vector, expected int) *groups {
	keys := make([]key, len(vec))
	fan.Each(len(vec), labelNanos, func(lo, hi int) { g.keys(keys[lo:lo], vec[lo:hi]) })
	out := &groups{grouping: g, confirms: make([]uint64, 0, expected), of: make([]int32, len(vec)), members: vec}
	out.index.Reserve(expected)
	for i, k := range keys {
		out.of[i] = out.add(k)
	}
	return out
}

func (g *groups) add(k key) int32 {
	for ; ; k[0]++ {
		n, isNew := g.index.Add(k[0])
		if isNew {
			g.confirms = append(g.confirms, k[1])
		}
		if g.confirms[n] == k[1] {
			return int32(n)
		}
	}
}

func (g *groups) lookUp(k key) int32 {
	for ; ; k[0]++ {
		if n := g.index.Find(k[0]); n < 0 || g.confirms[n] == k[1] {
			return int32(n)
		}
	}
}

func (g grouping) sort(vec vector) *groups {
	expected := min(len(vec), 512)
	if g.without {
		expected = len(vec)
	}
	out := g.number(vec, expected)
	if out.len() == len(vec) {
		return out
	}
	next := make([]int32, out.len()+2)
	for _, n := range out.of {
		next[n+2]++
	}
	for i := 1; i < len(next); i++ {
		next[i] += next[i-1]
	}
	out.members = make(vector, len(vec))
	out.starts = next[:len(next)-1]
	for i, n := range out.of {
		out.members[next[n+1]] = vec[i]
		next[n+1]++
	}
	return out
}

func (g *groups) len() int { return len(g.index.Hashes) }

// find returns the number of the group that each series of vec would join, or -1.
func (g *groups) find(vec vector) []int32 {
	found := make([]int32, len(vec))
	fan.Each(len(vec), labelNanos, func(lo, hi int) {
		for i, k := range g.keys(make([]key, 0, hi-lo), vec[lo:hi]) {
			found[lo+i] = g.lookUp(k)
		}
	})
	return found
}

// at returns the members of a group, or none for -1.
func (g *groups) at(i int) vector {
	switch {
	case i < 0:
		return nil
	case g.starts == nil:
		return g.members[i : i+1]
	}
	return g.members[g.starts[i]:g.starts[i+1]]
}

// overlaps reports whether any group has two values at one step.
func (g *groups) overlaps() bool {
	for i := 0; g.starts != nil && i < g.len(); i++ {
		if overlap(g.at(i)) {
			return true
		}
	}
	return false
}

func overlap(group vector) bool {
	if len(group) < 2 {
		return false
	}
	seen := slices.Clone(group[0].v)
	return slices.ContainsFunc(group[1:], func(s series) bool { return !overlay(seen, s.v) })
}

// nanosEach guesses the cost of a group, from that of one value.
func (ev *evaluator) nanosEach(g *groups, perValue int) int {
	return labelNanos + len(g.of)*(labelNanos/4+ev.grid.N*perValue)/max(g.len(), 1)
}

// warmed is how many scattered columns are fetched together.
const warmed = 16

// warm reads the first cache lines of some columns, with no load waiting for another. Short columns in no order otherwise
// cost a trip to memory each.
//
//go:noinline
func warm(vec vector) (sum uint64) {
	for i := range vec {
		v := vec[i].v
		for j := 0; j < min(len(v), 40); j += 8 {
			sum += math.Float64bits(v[j])
		}
	}
	return sum
}

// warmly yields the columns of a group.
func (vec vector) warmly(yield func(v []float64) bool) {
	for i := range vec {
		if i%warmed == 0 && len(vec) > 2 {
			warm(vec[i:min(i+warmed, len(vec))])
		}
		if !yield(vec[i].v) {
			return
		}
	}
}

// unite merges series that have equal labels. It declines if two of them share a step.
func unite(vec vector) (vector, bool) {
	if len(vec) < 2 {
		return vec, true
	}
	equal := allBut().number(vec, len(vec))
	if equal.len() == len(vec) {
		return vec, true
	}
	out := vec[:0]
	for i, s := range vec {
		if n := int(equal.of[i]); n == len(out) {
			out = append(out, s)
		} else if !overlay(out[n].v, s.v) {
			return nil, false
		}
	}
	return out, true
}
