package partial

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/oracle"
)

func sketching(l *leaf.Leaf, param float64) *leaf.Leaf {
	c := *l
	c.Sketch, c.Param = true, param
	return leaf.New(c)
}

// scatter adds inputs to a few shards' tables, and merges these as a gateway does.
func scatter(t *testing.T, r *rand.Rand, l *leaf.Leaf, g leaf.Grid, inputs []input) *Table {
	total := New(l, g)
	for len(inputs) > 0 {
		n := 1 + r.IntN(len(inputs))
		part := tableOf(l, g, inputs[:n])
		part.Pack()
		if err := total.MergeEncoded(part.Append(nil)); err != nil {
			t.Fatal(err)
		}
		inputs = inputs[n:]
	}
	return total
}

func instants(values []float64) (inputs []input) {
	for _, v := range values {
		inputs = append(inputs, input{steps: &Steps{Grid: leaf.Instant(0), V: []float64{v}}})
	}
	return inputs
}

func pods(r *rand.Rand, n int, g leaf.Grid) (inputs []input, present []float64) {
	present = make([]float64, g.N)
	prefix := strconv.Itoa(r.Int())
	for i := range n {
		s := &Steps{}
		s.Reset(g)
		for step := range 1 + i%g.N { // later steps have fewer
			s.V[step] = 1
			present[step]++
		}
		// A heavy tail of repeats, which may fall on other shards.
		for range min(50, int(math.Pow(r.Float64(), -0.5))) {
			inputs = append(inputs, input{labels.FromStrings("pod", prefix+strconv.Itoa(i)), s})
		}
	}
	r.Shuffle(len(inputs), func(i, j int) { inputs[i], inputs[j] = inputs[j], inputs[i] })
	return inputs, present
}

func TestDistinctSketchKeepsItsBound(t *testing.T) {
	seeds(t, 4, func(t *testing.T, r *rand.Rand) {
		g := leaf.Grid{Step: 1, N: 12}
		inputs, present := pods(r, maxExactMembers+1+r.IntN(50_000), g)
		res, err := scatter(t, r, sketching(leafOf(leaf.Distinct), 0), g, inputs).Finish()
		if err != nil || res.ErrorBound != DistinctBound || len(res.Matrix[0].Floats) != g.N {
			t.Fatalf("got %+v, %v", res, err)
		}
		for i, p := range res.Matrix[0].Floats {
			if math.Abs(p.F/present[i]-1) > DistinctBound {
				t.Errorf("step %d: got %v, want %v", i, p.F, present[i])
			}
		}
	})
}

func TestSketchesAreExactWhileSmallOrNotAllowed(t *testing.T) {
	r, g := rand.New(rand.NewPCG(1, 1)), leaf.Instant(0)
	values := make([]float64, 4*maxExactValues+1)
	for i := range values {
		values[i] = float64(i)
	}
	few, _ := pods(r, maxExactMembers, g)
	many, _ := pods(r, 2*maxExactMembers, g)
	for _, c := range []struct {
		leaf   *leaf.Leaf
		inputs []input
		want   float64
	}{
		{sketching(leafOf(leaf.Quantile), 1), instants(values[:maxExactValues]), maxExactValues - 1},
		{sketching(leafOf(leaf.Quantile), 0.5).Exact(), instants(values), 2 * maxExactValues},
		{sketching(leafOf(leaf.Distinct), 0), few, maxExactMembers},
		{leafOf(leaf.Distinct), many, 2 * maxExactMembers},
	} {
		res, err := scatter(t, r, c.leaf, g, c.inputs).Finish()
		if err != nil || res.ErrorBound != 0 || res.Matrix[0].Floats[0].F != c.want {
			t.Errorf("%s: got %+v, %v, want exactly %v", c.leaf, res, err, c.want)
		}
	}
}

func TestQuantileBySelectionEqualsQuantileBySorting(t *testing.T) {
	seeds(t, 300, func(t *testing.T, r *rand.Rand) {
		choices := []float64{math.Inf(1), 0, math.Inf(-1), math.NaN()}[:r.IntN(5)]
		for range r.IntN(3)*r.IntN(200) + 1 {
			choices = append(choices, r.NormFloat64())
		}
		values := make([]float64, 1+r.IntN(400))
		for i := range values {
			values[i] = oracle.Pick(r, choices...)
		}
		sorted := slices.Sorted(slices.Values(values))
		for _, q := range []float64{0, 1, r.Float64(), r.Float64(), 0.5} {
			if got, want := Quantile(q, values), SortedQuantile(q, sorted); !(oracle.Tolerance{}).Same(got, want) {
				t.Fatalf("q=%v: got %v, want %v", q, got, want)
			}
		}
	})
}
