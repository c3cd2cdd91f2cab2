package oracle

import (
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
)

// Tolerance says how far two finite numbers may differ. The zero value demands that they be equal.
type Tolerance struct{ Relative, Absolute float64 }

// Same reports whether a and b agree. NaN agrees with NaN.
func (tol Tolerance) Same(a, b float64) bool {
	if a == b || (math.IsNaN(a) && math.IsNaN(b)) {
		return true
	}
	return !math.IsInf(a, 0) && !math.IsInf(b, 0) && math.Abs(a-b) <= tol.Absolute+tol.Relative*math.Abs(b)
}

// Diff describes the first difference between two answers, in whatever order their series are.
// It returns nil if there is none.
func Diff(got, want Answer, tol Tolerance) error {
	a := slices.SortedFunc(slices.Values(got.Matrix), byLabels)
	b := slices.SortedFunc(slices.Values(want.Matrix), byLabels)
	if !slices.EqualFunc(a, b, func(x, y promql.Series) bool { return labels.Equal(x.Metric, y.Metric) }) {
		return fmt.Errorf("got series\n%v\nwant\n%v", got.Matrix, want.Matrix)
	}
	for i := range a {
		if err := diffPoints(a[i].Floats, b[i].Floats, func(x, y promql.FPoint) bool { return x.T == y.T && tol.Same(x.F, y.F) }); err != nil {
			return fmt.Errorf("%s: %w", a[i].Metric, err)
		}
		if err := diffPoints(a[i].Histograms, b[i].Histograms, func(x, y promql.HPoint) bool { return x.T == y.T && tol.sameHistogram(x.H, y.H) }); err != nil {
			return fmt.Errorf("%s: %w", a[i].Metric, err)
		}
	}
	if !slices.Equal(got.Notes, want.Notes) {
		return fmt.Errorf("got annotations %q, want %q", got.Notes, want.Notes)
	}
	return nil
}

func diffPoints[P any](got, want []P, same func(a, b P) bool) error {
	for i := range min(len(got), len(want)) {
		if !same(got[i], want[i]) {
			return fmt.Errorf("point %d is %v, want %v", i, got[i], want[i])
		}
	}
	if len(got) != len(want) {
		return fmt.Errorf("got %d points %v, want %d: %v", len(got), got, len(want), want)
	}
	return nil
}

func (tol Tolerance) sameHistogram(a, b *histogram.FloatHistogram) bool {
	if a.Schema != b.Schema || !tol.Same(a.Count, b.Count) || !tol.Same(a.Sum, b.Sum) {
		return false
	}
	// A missing bucket counts as an empty one.
	buckets := map[[2]float64][2]float64{}
	for side, h := range []*histogram.FloatHistogram{a, b} {
		for it := h.AllBucketIterator(); it.Next(); {
			bounds := [2]float64{it.At().Lower, it.At().Upper}
			counts := buckets[bounds]
			counts[side] = it.At().Count
			buckets[bounds] = counts
		}
	}
	for _, counts := range buckets {
		if !tol.Same(counts[0], counts[1]) {
			return false
		}
	}
	return true
}
