package column

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/read/oracle"
)

func TestUsualQuantilesEqualPrometheus(t *testing.T) {
	r, taken := rand.New(rand.NewPCG(1, 0)), 0
	for range 200_000 {
		var ours []bucket
		var theirs promql.Buckets
		bound, count := oracle.Pick(r, -1.0, 0, 0, 0), 0.0
		for n := r.IntN(6); n >= 0; n-- {
			bound += oracle.Pick(r, 0, 0.1, 0.5, 1, 1, 2, 3)
			if n == 0 && r.IntN(10) > 0 {
				bound = math.Inf(1)
			}
			count += oracle.Pick(r, 0, 1, 1, r.Float64(), r.Float64())
			if r.IntN(10) == 0 {
				count = oracle.Pick(r, count*(1+1e-12), count*(1+1e-9), count*(1-1e-13), -count, 5e-324, 1e308, math.NaN(), math.Inf(1))
			}
			ours, theirs = append(ours, bucket{bound, []float64{count}}), append(theirs, promql.Bucket{UpperBound: bound, Count: count})
		}
		q := oracle.Pick(r, 0, 0.5, 0.99, 1, r.Float64())
		got, ok := usualQuantile(q, ours, 0)
		if !ok || !usualBounds(ours) {
			continue
		}
		taken++
		if want, forced, _, _, _, _ := promql.BucketQuantile(q, theirs); forced || (got != want && !(math.IsNaN(got) && math.IsNaN(want))) {
			t.Fatalf("the %g-quantile of %v is %g, want %g (forced: %t)", q, ours, got, want, forced)
		}
	}
	if taken < 40_000 {
		t.Errorf("only %d histograms were usual", taken)
	}
}
