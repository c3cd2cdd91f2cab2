package column_test

import (
	"context"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/corpus"
	"harborline.example/tidemark/internal/read/gateway/column"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/read/shared/split"
)

const lookback = 300_000

func mustSplit(t *testing.T, text string) *split.Query {
	t.Helper()
	q, err := split.New(parser.NewParser(parser.Options{}), text, split.Times{Lookback: lookback})
	if err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	return q
}

// leavesOf evaluates q's leaves with Prometheus' engine. It gives up on any that is shifted, fails or has annotations.
func leavesOf(data []promql.Series, q *split.Query, g leaf.Grid) (leaves []column.Leaf, ok bool) {
	for _, part := range q.Parts {
		a, err := oracle.Query(data, part.Leaf.String(), g, lookback)
		if read, _ := part.Grids(g); err != nil || read != g || len(a.Notes) > 0 {
			return nil, false
		}
		leaves = append(leaves, column.Leaf{Matrix: a.Matrix})
	}
	return leaves, true
}

func TestColumnsEqualTheEngine(t *testing.T) {
	compareWithEngine(t, column.Eval, 20, 500, func(r *rand.Rand) leaf.Grid {
		return oracle.Pick(r, leaf.Between(60_000, 900_000, 40_000), leaf.Instant(r.Int64N(900_000)))
	})
}

// The range begins before the data and ends after it, so some windows are empty.
func TestWindowsEqualTheEngine(t *testing.T) {
	compareWithEngine(t, column.Eval, 4, 100, func(*rand.Rand) leaf.Grid { return leaf.Between(-1_800_000, 2_700_000, 3500) })
}

// With room for few cells, windows are halved before the first and between later ones.
func TestNarrowedWindowsEqualTheEngine(t *testing.T) {
	narrowed := func(ctx context.Context, q *split.Query, g leaf.Grid, leaves []column.Leaf) (column.Result, bool) {
		series := 0
		for _, l := range leaves {
			series += len(l.Matrix)
		}
		return column.EvalWithin(ctx, q, g, leaves, 30*series, nil)
	}
	compareWithEngine(t, narrowed, 6, 150, func(r *rand.Rand) leaf.Grid {
		return oracle.Pick(r, leaf.Between(0, 900_000, 7000), leaf.Between(-1_800_000, 1_000_000, 5000))
	})
}

type evaluator func(context.Context, *split.Query, leaf.Grid, []column.Leaf) (column.Result, bool)

func compareWithEngine(t *testing.T, eval evaluator, seeds uint64, least int, grid func(*rand.Rand) leaf.Grid) {
	compared := 0
	for seed := range seeds {
		r := rand.New(rand.NewPCG(seed, 0))
		data := corpus.RandomSeries(r, 0, 900_000)
		for _, s := range data {
			if seed%2 == 0 && s.Metric.Get("__name__") == "meta" && len(s.Floats) > 0 {
				s.Floats[r.IntN(len(s.Floats))].F = oracle.Pick(r, math.NaN(), math.Inf(1), math.Inf(-1), 0)
			}
		}
		for range 200 {
			q := mustSplit(t, corpus.RandomQuery(r, 1+r.IntN(3)))
			g := grid(r)
			leaves, ok := leavesOf(data, q, g)
			if !ok {
				continue
			}
			got, ok := eval(t.Context(), q, g, leaves)
			if !ok {
				continue
			}
			want, err := oracle.Query(data, q.Text, g, lookback)
			if err == nil {
				notes := got.Notes.All(q, g, g.End(), func(int) annotations.Annotations { return nil })
				answer := oracle.Answer{Matrix: got.Matrix, Notes: oracle.Texts(notes, q.Text)}
				err = oracle.Diff(answer, want, oracle.Tolerance{Relative: 1e-12})
			}
			compared++
			if err != nil {
				t.Fatalf("seed %d: %s on %+v: %v", seed, q.Text, g, err)
			}
		}
	}
	if compared < least {
		t.Errorf("only %d queries were compared", compared)
	}
}

func TestTakesNearlyAllOfTheCorpus(t *testing.T) {
	queries := corpus.Load(t)
	bare, taken := 0, 0
	for _, c := range queries {
		q := mustSplit(t, c.Expr)
		if _, ok := q.PartOf(q.Above); ok {
			bare++
		} else if _, ok := column.Eval(t.Context(), q, leaf.Between(0, 60, 15), make([]column.Leaf, len(q.Parts))); ok {
			taken++
		}
	}
	t.Logf("of %d queries, %d are one leaf and %d take columns", len(queries), bare, taken)
	if bare+taken < len(queries)*95/100 {
		t.Error("too many need the engine")
	}
}

func TestCountingValuesAndRelabellingEqualTheEngine(t *testing.T) {
	data, g := corpus.RandomSeries(rand.New(rand.NewPCG(1, 0)), 0, 900_000), leaf.Between(60_000, 900_000, 40_000)
	for _, text := range []string{
		`count_values("v", round(g))`, `count_values by (job) ("pod", ceil(-meta))`, `count_values without (job) ("pod", round(g, 5))`,
		`count_values without (pod) ("v", floor(meta) / floor(meta))`, `count_values by (__name__) ("v", g)`,
		`label_join(g, "job", "-", "pod", "none", "job")`, `label_join(g, "job", "")`, `label_replace(g, "__name__", "${n}_$2", "pod", "(?P<n>p)([0-3])")`,
		`label_replace(g, "job", "", "", "")`, `label_replace(g, "job", "x", "pod", "p")`,
	} {
		q := mustSplit(t, text)
		leaves, _ := leavesOf(data, q, g)
		got, ok := column.Eval(t.Context(), q, g, leaves)
		want, err := oracle.Query(data, text, g, lookback)
		if err == nil {
			err = oracle.Diff(oracle.Answer{Matrix: got.Matrix}, want, oracle.Tolerance{})
		}
		if !ok || err != nil {
			t.Errorf("%s: taken %v: %v", text, ok, err)
		}
	}
}

func TestAnEndedContextDeclines(t *testing.T) {
	q, err := split.Bold.Split(parser.NewParser(parser.Options{}), `sum(a) / sum(b)`, split.Times{End: 60, Step: 15, Lookback: 1})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, want := range []bool{true, false} {
		if _, ok := column.Eval(ctx, q, leaf.Between(0, 60, 15), make([]column.Leaf, len(q.Parts))); ok != want {
			t.Errorf("it answered: %v, want %v", ok, want)
		}
		cancel()
	}
}
