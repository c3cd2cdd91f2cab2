package leaf

import (
	"slices"

	"harborline.example/tidemark/internal/wire"
)

// Use says what the query does with a leaf's result, if it needs only a part of it. In topk(5, sum by (pod) (x)), the leaf is the
// sum, and its Use is ByTopK with a Param of 5.
type Use struct {
	By    User
	Param float64 // k or q
}

// User is the function that takes a leaf's result.
type User uint8

// The users. ByOwnQuantile is the leaf's own aggregation.
const (
	ByAnything User = iota
	ByTopK
	ByBottomK
	ByHistogramQuantile
	ByOwnQuantile
)

// Fits reports whether a leaf can have u.
func (u Use) Fits(l *Leaf) bool {
	switch u.By {
	case ByTopK, ByBottomK:
		return Sum <= l.Op && l.Op <= Stdvar && u.Param >= 1 && u.Param <= 1<<16
	case ByHistogramQuantile:
		return l.Op == Sum && u.Param >= 0 && u.Param <= 1
	case ByOwnQuantile:
		return l.Op == Quantile && l.Param >= 0 && l.Param <= 1
	}
	return u.By == ByAnything
}

// Append encodes u.
func (u Use) Append(b []byte) []byte {
	b = append(b, byte(u.By))
	if u.By == ByAnything {
		return b
	}
	return wire.AppendFloat(b, u.Param)
}

// GroupsBySource reports whether each of l's groups is likely to be of one scrape target.
func (l *Leaf) GroupsBySource() bool {
	return !l.Op.PerSeries() && slices.ContainsFunc([]string{"instance", "pod"}, l.GroupsBy)
}
