package column

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/schema"

	"harborline.example/tidemark/internal/read/shared/fan"
	"harborline.example/tidemark/internal/wire"
)

// labelNanos is about what it takes to walk or to build one label set.
const labelNanos = 100

// A grouping is the labels by which series are sorted into groups, or those that are left out.
type grouping struct {
	names   []string // sorted
	without bool
	// onlySchema says that it leaves out just the name, type and unit, as most matching does.
	onlySchema bool
}

// newGrouping groups as by or without do, or as on and ignoring.
func newGrouping(names []string, without bool) grouping {
	onlySchema := without && len(names) == 0
	if names = slices.Clone(names); without {
		names = append(names, schemaLabels()...)
	}
	slices.Sort(names)
	return grouping{names, without, onlySchema}
}

func schemaLabels() []string { return []string{"__name__", "__type__", "__unit__"} }

// key returns ls's key, which may be in *buf or in ls.
func (g grouping) key(buf *[]byte, ls labels.Labels) (key fan.Key, inBuf bool) {
	switch {
	case !g.without:
		*buf = ls.BytesWithLabels(*buf, g.names...)
	case len(g.names) == 0:
		return fan.KeyOf(wire.LabelBytes(ls)), false
	case g.onlySchema:
		return fan.KeyOf(wire.LabelBytes(ls.DropReserved(schema.IsMetadataLabel))), false
	default:
		*buf = ls.BytesWithoutLabels(*buf, g.names...)
	}
	return fan.KeyOf(*buf), true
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

// groups is a vector sorted into groups.
type groups struct {
	grouping
	index   *fan.Index
	members []vector // in the order of first appearance
}

func (g grouping) number(vec vector) *fan.Index {
	keys := make([]fan.Key, len(vec))
	fan.Each(len(vec), labelNanos, func(lo, hi int) {
		var buf, kept []byte
		for i := lo; i < hi; i++ {
			key, inBuf := g.key(&buf, vec[i].labels)
			if keys[i] = key; !inBuf {
				continue
			}
			if len(buf) > cap(kept)-len(kept) {
				kept = make([]byte, 0, max(len(buf), min(len(buf)*(hi-i), 16<<10)))
			}
			kept = append(kept, buf...)
			keys[i].Bytes = kept[len(kept)-len(buf):]
		}
	})
	return fan.NewIndex(keys)
}

func (g grouping) sort(vec vector) groups {
	index := g.number(vec)
	return groups{g, index, fan.Deal(vec, index.Of, index.Len)}
}

// find returns the number of the group that each series of vec would join, or -1.
func (g groups) find(vec vector) []int32 {
	found := make([]int32, len(vec))
	fan.Each(len(vec), labelNanos, func(lo, hi int) {
		var buf []byte
		for i := lo; i < hi; i++ {
			key, _ := g.key(&buf, vec[i].labels)
			found[i] = g.index.Find(key)
		}
	})
	return found
}

// at returns the members of a group that find gave.
func (g groups) at(i int32) vector {
	if i < 0 {
		return nil
	}
	return g.members[i]
}

// nanosEach guesses the cost of a group, from that of one value.
func (ev *evaluator) nanosEach(g groups, perValue int) int {
	return labelNanos + len(g.index.Of)*(labelNanos/4+ev.grid.N*perValue)/max(len(g.members), 1)
}

// unite merges series that have equal labels. It declines if two of them share a step.
func unite(vec vector) (vector, bool) {
	if len(vec) < 2 {
		return vec, true
	}
	index := grouping{without: true}.number(vec)
	out := vec[:0]
	for i, s := range vec {
		if n := int(index.Of[i]); n == len(out) {
			out = append(out, s)
		} else if !overlay(out[n].v, s.v) {
			return nil, false
		}
	}
	return out, true
}
