package leaf

import "harborline.example/tidemark/internal/level"

// Adds reports whether the aggregation's state is a sum and its rounding error.
func (o Op) Adds() bool { return o == Sum || o == Avg }

// PlainSums reports whether l adds as release 0.4.0 does, with no record of lost digits. That is no part of the Key.
func (l *Leaf) PlainSums() bool { return l.plainSums && l.Op.Adds() }

// RecordsLoss reports whether l adds, and keeps that record.
func (l *Leaf) RecordsLoss() bool { return !l.plainSums && l.Op.Adds() }

// AddsLike reports whether the two leaves read each other's sums rightly, if both have any.
func (l *Leaf) AddsLike(o *Leaf) bool {
	return l.plainSums == o.plainSums || !l.Op.Adds() || !o.Op.Adds()
}

// At returns l as a cluster at a feature level evaluates it.
func (l *Leaf) At(reached level.Level) *Leaf {
	plain := reached < level.Mended
	if !l.Op.Adds() || l.plainSums == plain {
		return l
	}
	other := *l
	other.plainSums = plain
	return &other
}
