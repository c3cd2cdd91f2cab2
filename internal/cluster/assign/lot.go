package assign

import (
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

// A lot is shards that have the same replicas in the same order, and move as one. It lies within one bundle of the layout.
// A query asks for all of a bundle's shards that its metric uses, so a bundle that stays whole costs it one message.
type lot struct {
	shards []int
	weight int64
	heat   int64 // for each holder
	size   cluster.Size
	// perZone is the most replicas that its next team may have in one zone. A move for balance need not spread them further than they are.
	perZone int
}

func (f *fleet) alone(s int) lot {
	l := lot{shards: []int{s}, weight: f.weights[s], heat: f.heats[s], size: f.sizes[s], perZone: f.perZone}
	for _, n := range f.placed[s] {
		l.perZone = max(l.perZone, inZone(f.placed[s], n.zone))
	}
	return l
}

// bundleOf returns the bounds of the bundle that has shard s.
func (f *fleet) bundleOf(s int) (from, to int) {
	return s &^ (f.bundle - 1), s&^(f.bundle-1) + f.bundle
}

// lotOf returns s, and after it the other shards of its bundle that are placed as it is and pass a test. If they
// would nearly fill a node, it returns s alone.
func (f *fleet) lotOf(s int, may func(s int) bool) lot {
	l := f.alone(s)
	for o, end := f.bundleOf(s); o < end; o++ {
		if o != s && slices.Equal(f.placed[o], f.placed[s]) && may(o) {
			l.shards = append(l.shards, o)
			l.weight += f.weights[o]
			l.heat += f.heats[o]
			l.size = l.size.Plus(f.sizes[o])
		}
	}
	if l.weight > f.percent(wholeBelow) {
		return f.alone(s)
	}
	return l
}
