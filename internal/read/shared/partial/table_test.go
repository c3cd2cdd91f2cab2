package partial

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/suite"
)

// These tests compare tables with each other. Package scan compares them with Prometheus.

var nearly = oracle.Tolerance{Relative: 1e-11, Absolute: 1e-9}

func seeds(t *testing.T, n uint64, f func(t *testing.T, r *rand.Rand)) {
	for seed := range suite.Size((n+3)/4, n) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { f(t, rand.New(rand.NewPCG(seed, 1))) })
	}
}

func leafOf(op leaf.Op, grouping ...string) *leaf.Leaf {
	l := leaf.Leaf{Series: "_", Reach: 1, Op: op, Grouping: grouping}
	switch op {
	case leaf.Quantile:
		l.Param = 0.9
	case leaf.TopK, leaf.BottomK:
		l.Param = 2
	case leaf.Distinct:
		l.Of = []string{"pod"}
	}
	return leaf.New(l)
}

type input struct {
	labels labels.Labels
	steps  *Steps
}

func randomInputs(r *rand.Rand, g leaf.Grid) (inputs []input) {
	histograms := r.IntN(3) == 0
	for id := range 1 + r.IntN(30) {
		in := input{steps: &Steps{}, labels: labels.FromStrings(
			"id", strconv.Itoa(id), "job", strconv.Itoa(r.IntN(3)), "pod", strconv.Itoa(r.IntN(5)), "zone", strconv.Itoa(r.IntN(2)))}
		in.steps.Reset(g)
		lo, scale := r.IntN(g.N), oracle.Pick(r, 1, 100, math.Pi)
		for i := range r.IntN(g.N-lo) + 1 {
			i += lo
			switch {
			case r.IntN(20) == 0:
			case histograms && id%7 == 0:
				n := float64(r.IntN(9)) / scale
				in.steps.SetHistogram(i, &histogram.FloatHistogram{Count: n, Sum: n, PositiveSpans: []histogram.Span{{Offset: int32(id), Length: 1}}, PositiveBuckets: []float64{n}})
			case r.IntN(200) == 0:
				in.steps.V[i] = oracle.Pick(r, math.NaN(), math.Inf(1), math.Inf(-1))
			default:
				in.steps.V[i] = float64(r.IntN(200)-50) / scale
			}
		}
		if r.IntN(4) == 0 {
			in.steps.Annotate("PromQL info: about "+strconv.Itoa(id), lo, min(g.N, lo+1+r.IntN(9)))
		}
		inputs = append(inputs, in)
	}
	return inputs
}

func tableOf(l *leaf.Leaf, g leaf.Grid, inputs []input) *Table {
	t := New(l, g)
	for _, in := range inputs {
		t.Add(t.Group(l.GroupLabels(in.labels)), in.labels, in.steps)
	}
	return t
}

// resample is the slow twin of a fold across grids: it looks each time up, and asks keep.
func resample(inputs []input, g leaf.Grid, keep func(series labels.Labels, t int64) bool) (out []input) {
	for _, in := range inputs {
		s := &Steps{}
		s.Reset(g)
		for i := range g.N {
			from := in.steps.Grid.Search(g.At(i))
			if from == in.steps.Grid.N || in.steps.Grid.At(from) != g.At(i) || !keep(in.labels, g.At(i)) {
				continue
			}
			s.V[i] = in.steps.V[from]
			if len(in.steps.H) > 0 && in.steps.H[from] != nil {
				s.SetHistogram(i, in.steps.H[from])
			}
			for _, n := range in.steps.notes {
				if n.lo <= from && from < n.hi {
					s.Annotate(n.text, i, i+1)
				}
			}
		}
		out = append(out, input{in.labels, s})
	}
	return out
}

func keepAll(labels.Labels, int64) bool { return true }

func requireSame(t *testing.T, got, want *Table) {
	t.Helper()
	var answers [2]oracle.Answer
	for i, table := range []*Table{got, want} {
		res, err := table.Finish()
		if err != nil {
			t.Fatal(err)
		}
		answers[i] = oracle.Answer{Matrix: res.Matrix, Notes: oracle.Texts(res.Notes, "")}
		if held := recount(table); table.held != held {
			t.Fatalf("%s: accounts for %d bytes, but holds %d", table.leaf, table.held, held)
		}
	}
	if err := oracle.Diff(answers[0], answers[1], nearly); err != nil {
		t.Fatalf("%s on %+v: %v", got.leaf, got.grid, err)
	}
}

func recount(t *Table) (n int) {
	for _, g := range t.groups {
		n += int(g.labels.ByteSize()) + cap(g.packed)
		if g.open != nil {
			n += g.open.bytes() - g.open.objectBytes
			for _, obj := range g.open.objects.v {
				if obj != nil {
					n += obj.bytes()
				}
			}
		}
	}
	return n
}

func randomGrid(r *rand.Rand) leaf.Grid {
	if r.IntN(6) == 0 {
		return leaf.Instant(int64(r.IntN(30)) * 10)
	}
	return leaf.Grid{Start: int64(r.IntN(40)-20) * 10, Step: oracle.Pick[int64](r, 10, 10, 10, 20, 30, 700), N: 2 + r.IntN(200)}
}

func TestFoldServesEveryLeafThatIsSubsumedOnAnyGrid(t *testing.T) {
	seeds(t, 40, func(t *testing.T, r *rand.Rand) {
		stored := randomGrid(r)
		inputs := randomInputs(r, stored)
		for from := leaf.None; from <= leaf.Distinct; from++ {
			src := tableOf(leafOf(from, "job", "zone"), stored, inputs)
			if r.IntN(2) == 0 {
				src.Pack()
			}
			for op := leaf.None; op <= leaf.Distinct; op++ {
				l, g := leafOf(op, []string{"job", "zone"}[:r.IntN(3)]...), randomGrid(r)
				if _, ok := src.leaf.Serves(l); ok {
					got := New(l, g)
					for i := range src.Len() {
						got.Fold(got.Group(l.GroupLabels(src.Labels(i))), src, i)
					}
					want := tableOf(l, g, resample(inputs, g, keepAll))
					requireSame(t, got, want)
					requireSame(t, tableOf(l, g, inputs), want)
				}
			}
			g := randomGrid(r)
			got := New(src.leaf, g)
			if err := got.MergeEncoded(src.Append(nil)); err != nil {
				t.Fatal(err)
			}
			requireSame(t, got, tableOf(src.leaf, g, resample(inputs, g, keepAll)))
		}
	})
}

func TestClearForgetsValuesAndAnnotationsAndCanBeRefilled(t *testing.T) {
	seeds(t, 40, func(t *testing.T, r *rand.Rand) {
		g := randomGrid(r)
		inputs := randomInputs(r, g)
		for op := leaf.None; op <= leaf.Distinct; op++ {
			l := leafOf(op, "job")
			got := tableOf(l, g, inputs)
			from := g.At(r.IntN(g.N)) - r.Int64N(15)
			to := oracle.Pick(r, from+r.Int64N(900), math.MaxInt64)
			group := r.IntN(got.Len())
			cleared := func(series labels.Labels, t int64) bool {
				return from <= t && t <= to && labels.Equal(l.GroupLabels(series), got.Labels(group))
			}
			if r.IntN(2) == 0 {
				got.Pack()
			}
			got.Clear(group, from, to)
			requireSame(t, got, tableOf(l, g, resample(inputs, g, func(s labels.Labels, t int64) bool { return !cleared(s, t) })))
			if r.IntN(2) == 0 {
				got.Pack()
			}
			for _, in := range resample(inputs, g, cleared) {
				got.Add(group, in.labels, in.steps)
			}
			requireSame(t, got, tableOf(l, g, inputs))
		}
	})
}

func TestCollisionBelongsToItsStep(t *testing.T) {
	g := leaf.Grid{Step: 10, N: 3}
	table := New(leafOf(leaf.None), g)
	group := table.Group(labels.EmptyLabels())
	table.Add(group, labels.EmptyLabels(), &Steps{Grid: g, V: []float64{1, 2, Absent()}})
	table.Add(group, labels.EmptyLabels(), &Steps{Grid: g, V: []float64{Absent(), 3, 4}})
	table.Pack()
	for i, collides := range []bool{false, true, false} {
		sum := New(leafOf(leaf.Sum), leaf.Instant(g.At(i)))
		sum.Merge(table)
		if _, err := sum.Finish(); (err != nil) != collides {
			t.Errorf("step %d: got %v", i, err)
		}
	}
}

func TestManyGoroutinesMayReadOneTable(t *testing.T) {
	r, g := rand.New(rand.NewPCG(3, 3)), leaf.Grid{Step: 10, N: 70}
	inputs := randomInputs(r, g)
	for op := leaf.None; op <= leaf.Distinct; op++ {
		src := tableOf(leafOf(op, "id"), g, inputs[:len(inputs)/2])
		src.Pack()
		src.Merge(tableOf(src.leaf, g, inputs[len(inputs)/2:]))
		copies := []*Table{New(src.leaf, g), New(src.leaf, g), New(src.leaf, g)}
		var readers sync.WaitGroup
		for _, dst := range copies {
			readers.Go(func() {
				dst.Merge(src)
				src.Append(nil)
				src.Find(labels.EmptyLabels())
			})
		}
		readers.Wait()
		for _, dst := range copies {
			requireSame(t, dst, src)
		}
	}
}

func TestColumnsKeepEveryBit(t *testing.T) {
	seeds(t, 300, func(t *testing.T, r *rand.Rand) {
		width, scale := r.IntN(64), oracle.Pick[float64](r, 1, 10, 1000, 7)
		next := oracle.Pick(r,
			func() float64 { return math.Float64frombits(math.Float64bits(1.5) ^ r.Uint64()>>width) },
			func() float64 { return float64(int64(r.Uint64())>>width) / scale },
			func() float64 { return oracle.Pick(r, 0, math.Copysign(0, -1), 1, math.NaN(), math.Inf(-1)) },
		)
		want := make([]float64, r.IntN(600))
		for i := range want {
			want[i] = next()
		}
		d := decoder{b: appendList(nil, want)}
		got := d.list()
		if d.failed || d.left() > 0 || !slices.EqualFunc(got, want, func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

func TestSmallPanesAreSmall(t *testing.T) {
	g, r := leaf.Grid{Step: 15_000, N: 64}, rand.New(rand.NewPCG(1, 1))
	for _, c := range []struct {
		name  string
		value func(i int) float64
		limit int
	}{
		{"empty", func(int) float64 { return Absent() }, 130},
		{"constant", func(int) float64 { return 3 }, 150},
		{"integers", func(int) float64 { return float64(1e9 + r.IntN(200)) }, 220},
		{"one step", func(i int) float64 { return []float64{r.Float64(), Absent()}[min(i, 1)] }, 150},
		{"noise", func(int) float64 { return 5 + r.Float64() }, 590},
	} {
		s := &Steps{Grid: g}
		for i := range g.N {
			s.V = append(s.V, c.value(i))
		}
		table := tableOf(leafOf(leaf.Sum), g, []input{{steps: s}})
		table.Pack()
		if table.Bytes() > c.limit {
			t.Errorf("%s: %d bytes, want at most %d", c.name, table.Bytes(), c.limit)
		}
	}
}

func TestAnEncodingThatIsCutShortOrOfAnotherKindIsRefused(t *testing.T) {
	g, r := leaf.Grid{Step: 10, N: 9}, rand.New(rand.NewPCG(1, 2))
	for op := leaf.None; op <= leaf.Distinct; op++ {
		b := tableOf(leafOf(op, "zone"), g, randomInputs(r, g)).Append(nil)
		bad := [][]byte{append(slices.Clone(b), 0), append([]byte{formatVersion + 1}, b[1:]...), append([]byte{formatVersion, byte(op) + 1}, b[2:]...)}
		for n := range b {
			bad = append(bad, b[:n])
		}
		for _, b := range bad {
			if New(leafOf(op, "zone"), g).MergeEncoded(b) == nil {
				t.Fatalf("%s: accepted %x", op, b)
			}
			if _, err := finishReplies(leafOf(op, "zone"), g, free, b); err == nil {
				t.Fatalf("%s: Replies accepted %x", op, b)
			}
		}
	}
}

func FuzzMergeEncoded(f *testing.F) {
	g, r := leaf.Grid{Step: 10, N: 9}, rand.New(rand.NewPCG(1, 2))
	for op := leaf.None; op <= leaf.Distinct; op++ {
		for range 4 {
			inputs := randomInputs(r, g)
			f.Add(tableOf(leafOf(op, "zone"), g, inputs[:min(len(inputs), 8)]).Append(nil))
		}
	}
	for _, op := range []leaf.Op{leaf.Quantile, leaf.Distinct} {
		table := tableOf(leafOf(op), g, randomInputs(r, g))
		c := table.groups[0].open
		if op == leaf.Distinct {
			c.members.block(0).toSketch(0b10110)
		} else {
			c.eachObject(identity(g.N), func(_ overlap, obj object) {
				*obj.(*distribution) = distribution{knots: new(knotter).knotsOf(drawn(r, 300, draws["odd"])).thin()}
			})
		}
		f.Add(table.Append(nil))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if len(b) < 2 {
			return
		}
		table := New(sketching(leafOf(leaf.Op(b[1])%(leaf.Distinct+1), "zone"), 1), g)
		_, _ = finishReplies(table.leaf, g, free, b)
		_, _ = finishReplies(table.leaf, g, free, b, b)
		for range 2 {
			if table.MergeEncoded(b) != nil {
				return
			}
		}
		_, before := table.Finish()
		table.Pack()
		if _, after := table.Finish(); (before == nil) != (after == nil) {
			t.Fatalf("Finish gave %v, and after Pack %v", before, after)
		}
	})
}
