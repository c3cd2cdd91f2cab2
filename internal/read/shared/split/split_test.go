package split_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/corpus"
	"harborline.example/tidemark/internal/read/node/kernel"
	"harborline.example/tidemark/internal/read/shared/split"
)

var hour = split.Times{Start: 3_600_000, End: 7_200_000, Step: 60_000, Lookback: 300_000}

func splitText(text string) (*split.Query, error) {
	return split.New(parser.NewParser(parser.Options{}), text, hour)
}

func mustSplit(t *testing.T, text string) *split.Query {
	t.Helper()
	q, err := splitText(text)
	if err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	return q
}

func TestLeaves(t *testing.T) {
	f := func(text, above string, leaves ...string) {
		t.Helper()
		q := mustSplit(t, text)
		var got []string
		for _, p := range q.Parts {
			got = append(got, p.Leaf.String())
		}
		if q.Above.String() != above || !slices.Equal(got, leaves) {
			t.Errorf("%s:\n got %s over %q\nwant %s over %q", text, q.Above, got, above, leaves)
		}
	}
	f(`1 + 1`, `1 + 1`)
	f(`sum by (a) (rate(x{b=~"c"}[60s]))`, `leaf0`, `sum by (a) (rate(x{b="c"}[1m]))`)
	f(`sum(x) / (sum(x) + sum(y))`, `leaf0 / (leaf0 + leaf1)`, `sum(x)`, `sum(y)`)
	f(`x - x offset 1h`, `leaf0 - leaf1`, `x`, `x`)
	f(`irate(x[1m]) * 8`, `leaf0 * 8`, `irate(x[1m])`)
	f(`(irate(x[1m]) * 8 > 0) / 2`, `leaf0 / 2`, `(irate(x[1m]) * 8) > 0`)
	f(`avg(1 - clamp_min(-x, -2 * 3))`, `leaf0`, `avg(1 - clamp_min(-x, -6))`)
	f(`sum(-2 ^ x)`, `leaf0`, `sum(-(2 ^ x))`)
	f(`sum((-2) ^ x)`, `leaf0`, `sum((-2) ^ x)`)
	f(`sum by (n) (x * on (p) group_left (n) y)`, `sum by (n) (leaf0 * on (p) group_left (n) leaf1)`, `x`, `y`)
	f(`topk(3.7, x)`, `leaf0`, `topk(3, x)`)
	f(`topk(scalar(y), x)`, `topk(scalar(leaf0), leaf1)`, `y`, `x`)
	f(`quantile(2, x)`, `quantile(2, leaf0)`, `x`)
	f(`count by (a, z) (group by (a, b) (x))`, `leaf0`, `count by (a) (count by (a, b) (x))`)
	f(`count_values("v", x)`, `count_values("v", leaf0)`, `x`)
	f(`absent(x{a="b"})`, `absent(leaf0{__name__="x",a="b"})`, `group(x{a="b"})`)
	f(`absent_over_time(x[5m])`, `absent(leaf0{__name__="x"})`, `group(last_over_time(x[5m]))`)
	f(`max_over_time(sum(x)[1h:1m])`, `max_over_time(leaf0[1h:1m])`, `sum(x)`)
	f(`predict_linear(x[1h] offset 1m, 60)`, `leaf0`, `predict_linear(x[1h] offset 1m, 60)`)

	// Series of two metrics may collide once they lose their names, and the engine must see that.
	f(`sum(rate({__name__=~"x|y"}[1m]) > 0)`, `sum(leaf0 > 0)`, `rate({__name__=~"x|y"}[1m])`)
	f(`sum({__name__=~"x|y"} > 0)`, `leaf0`, `sum({__name__=~"x|y"} > 0)`)

	f(`x[5m]`, `x[5m]`, `x[30s]`)
	f(`x[2d]`, `x[2d]`, `x[1h]`)
	f(`quantile_over_time(scalar(y), x[5m])`, `quantile_over_time(scalar(leaf0), x[5m])`, `y`, `x[30s]`)
}

func TestGrids(t *testing.T) {
	root := leaf.Between(hour.Start, hour.End, hour.Step)
	f := func(text string, want leaf.Grid) {
		t.Helper()
		if got, _ := mustSplit(t, text).Parts[0].Grids(root); got != want {
			t.Errorf("%s is read on %+v, want %+v", text, got, want)
		}
	}
	f(`x`, root)
	f(`x offset 10s`, leaf.Between(3_590_000, 7_190_000, 60_000))
	f(`rate(x[1m] offset -10s)`, leaf.Between(3_610_000, 7_210_000, 60_000))
	f(`x @ 100 offset 10s`, leaf.Grid{Start: 90_000, Step: 60_000, N: 1})
	f(`sum(x @ end())`, leaf.Grid{Start: 7_200_000, Step: 60_000, N: 1})
	f(`predict_linear(x[1s] @ 100, 1)`, leaf.Between(90_000, 120_000, 30_000))
	f(`rate(x[1m] anchored offset 1s)`, leaf.Between(3_240_000, 7_260_000, 30_000))
	f(`max_over_time(x[10m:7s])`, leaf.Between(3_003_000, 7_200_000, 7_000))
	f(`max_over_time((x offset 1s)[2m:] offset 1m)`, leaf.Between(3_479_000, 7_139_000, 60_000))
	f(`max_over_time(x[2m:1m] @ 30)`, leaf.Between(-60_000, 0, 60_000))
}

func TestSketchOnlyWhereTheBoundSurvives(t *testing.T) {
	for _, inner := range []string{`quantile(0.9, x)`, `count(count by (a) (x))`} {
		for form, want := range map[string]bool{
			`%s`: true, `%s * 1000`: true, `-(%s / 8)`: true, `max(%s)`: true, `label_replace(%s, "a", "b", "", "")`: true,
			`%s > 1`: false, `%s - 1`: false, `%s + 1`: false, `1 / %s`: false, `%s / y`: false, `%s ^ 2`: false, `sum(%s)`: false,
			`topk(1, %s)`: false, `sort(%s)`: false, `round(%s)`: false, `delta(%s[5m:])`: false, `quantile(0.5, %s)`: false,
			`vector(scalar(%s))`: false, `sum(%s > 1)`: false,
		} {
			text := fmt.Sprintf(form, inner)
			if got := mustSplit(t, text).Parts[0].Leaf.Sketch; got != want {
				t.Errorf("%s: sketch allowed = %v", text, got)
			}
			instant, err := split.New(parser.NewParser(parser.Options{}), text, split.Times{Lookback: hour.Lookback})
			if err != nil || instant.Parts[0].Leaf.Sketch {
				t.Errorf("%s: an instant allows a sketch, or fails: %v", text, err)
			}
		}
	}
}

func TestWhatMayBeCached(t *testing.T) {
	for text, want := range map[string][2]bool{ // Contextual, Stepwise
		`sum(x offset 1h)`:                 {false, true},
		`rate(x[1m + 30s])`:                {false, true},
		`x @ 5`:                            {false, false},
		`x @ start()`:                      {true, false},
		`rate(x[5m:] @ end())`:             {true, false},
		`rate(x[4 * step()])`:              {true, false},
		`predict_linear(x[1m], time())`:    {false, true},
		`predict_linear(x[1m], scalar(y))`: {false, false},
	} {
		if q := mustSplit(t, text); q.Contextual != want[0] || q.Stepwise() != want[1] {
			t.Errorf("%s: contextual %v, stepwise %v", text, q.Contextual, q.Stepwise())
		}
	}
}

func TestLimits(t *testing.T) {
	var many []string
	for i := range split.MaxLeaves + 1 {
		many = append(many, fmt.Sprintf("x%d", i))
	}
	half := len(many) / 2
	for name, text := range map[string]string{
		"long":   strings.Repeat("x+", 100_000) + "x",
		"deep":   strings.Repeat("(", 600) + "x" + strings.Repeat(")", 600),
		"leaves": "(" + strings.Join(many[:half], "+") + ")+(" + strings.Join(many[half:], "+") + ")",
	} {
		if _, err := splitText(text); fault.KindOf(err) != fault.KindLimit {
			t.Errorf("%s: %v", name, err)
		}
	}
	if _, err := splitText(`sum(`); fault.KindOf(err) != fault.KindInvalid {
		t.Errorf("bad syntax: %v", err)
	}
	mustSplit(t, `x{pod=~"`+strings.Repeat("pod-1234|", 20_000)+`"}`)
}

func TestCorpusSplitsIntoLeavesOnly(t *testing.T) {
	queries := corpus.Load(t)
	if len(queries) != 2408 {
		t.Fatalf("the corpus has %d queries", len(queries))
	}
	for _, c := range queries {
		q := mustSplit(t, c.Expr)
		if !q.Stepwise() {
			t.Errorf("%s needs raw samples", c.Expr)
		}
		mustCompile(t, q)
	}
}

func mustCompile(t *testing.T, q *split.Query) {
	t.Helper()
	for _, p := range q.Parts {
		if _, err := kernel.Compile(p.Leaf); err != nil {
			t.Errorf("%s: %v", q.Text, err)
		}
	}
}

// FuzzSplit checks that no text makes the splitter panic, or yields a leaf that the shards would refuse.
func FuzzSplit(f *testing.F) {
	for _, text := range []string{`sum(rate(x[1m]) * -Inf > bool NaN)`, `absent_over_time(x[1m] @ 1)`, `topk(1, -timestamp(x))[1m:]`} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if q, err := splitText(text); err == nil {
			mustCompile(t, q)
		}
	})
}
