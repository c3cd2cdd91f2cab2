package history

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/suite"
)

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// randomRules returns a file whose rules read x and each other in any order, but not in a cycle.
func randomRules(r *rand.Rand) string {
	groups := make([][]string, 1+r.IntN(3))
	inputs := []string{"x"}
	for i := range 2 + r.IntN(4) {
		name, input := fmt.Sprint("r", i), pick(r, inputs...)
		var rules []string
		for _, expr := range pick(r,
			[]string{"X > 4"}, []string{"X > 8"}, []string{"sum(X) or vector(0)"}, []string{"count_over_time(X[7m])"},
			[]string{"X offset 3m"}, []string{"delta(X[5m])"}, []string{"max_over_time(X[4m:1m])"}, []string{"X < 5", "X >= 5"},
		) {
			rules = append(rules, fmt.Sprintf("{record: %s, expr: %q}", name, strings.ReplaceAll(expr, "X", input)))
		}
		g := r.IntN(len(groups))
		groups[g] = slices.Insert(groups[g], r.IntN(len(groups[g])+1), strings.Join(rules, ", "))
		inputs = append(inputs, name)
	}
	file := "groups:"
	for i, rules := range groups {
		const group = "\n- {name: g%d-%d, interval: %s, query_offset: %s, rules: [%s]}"
		file += fmt.Sprintf(group, i, r.IntN(1000), pick(r, "30s", "1m", "2m"), pick(r, "0s", "45s"), strings.Join(rules, ", "))
	}
	return file
}

func TestAnyBackfillsEqualLiveEvaluation(t *testing.T) {
	seeds := []uint64{11010652580415042738, 1518842640776613965, 7566561752438591227}
	more := suite.Rand(t)
	for range suite.Size(1, 12) {
		seeds = append(seeds, more.Uint64())
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runBackfills(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func runBackfills(t *testing.T, r *rand.Rand) {
	const longest = 90 * minute
	file := randomRules(r)
	t.Log(file)
	w := newWorld(t, file)
	for pod := range 3 {
		level := 0.0
		w.send(fmt.Sprintf(`x{pod="%d"}`, pod), now-pick(r, 4*hour, 4*hour, hour), now-pick(r, 0, 0, hour/2), func(int64) float64 {
			level = pick(r, level, level, level, float64(r.IntN(10)))
			return level
		})
	}
	live := w.clone()
	live.record(w.groups, now-3*hour, now)
	hasPrometheus := r.IntN(3) == 0
	if hasPrometheus {
		w.recordElsewhere(file, pick(r, "", "eu1"), now-hour-r.Int64N(hour), now-r.Int64N(hour/2))
	}
	before := w.clone()

	for range r.IntN(5) {
		w.floor = pick(r, 0, 0, now-r.Int64N(2*hour))
		w.interrupt = interruption(rand.New(rand.NewPCG(r.Uint64(), 0)))
		_, _ = w.tryBackfill(r.Int64N(longest))
	}
	w.floor = 0
	w.interrupt = nil
	fills := w.backfill(longest)

	for _, g := range w.groups {
		for _, rule := range g.Rules {
			w.requireHistoryKept(before, rule)
			if hasPrometheus && !strings.Contains(rule.Selectors[0].String(), `"x"`) {
				continue // Its inputs have Prometheus' times.
			}
			w.requireOnlyLiveSamples(live, before, rule)
			leftOut := stretches(fills[rule.Name].LeftOut)
			require.True(t, hasPrometheus || len(leftOut) == 0, "%s lacks %v", rule.Name, leftOut)
			for _, filled := range leftOut.outside(Stretch{From: now - longest + 1, To: now - g.Offset}) {
				w.requireSame(live, rule, filled)
			}
		}
	}
	for name, fill := range w.backfill(longest) {
		require.Zero(t, fill.Samples, "a further run has changed %s", name)
	}
}

// interruption stores a random part of some write, and nothing after it.
func interruption(r *rand.Rand) func([]promql.Series) ([]promql.Series, error) {
	left := r.IntN(12)
	return func(all []promql.Series) ([]promql.Series, error) {
		left--
		if left >= 0 {
			return all, nil
		}
		return slices.DeleteFunc(slices.Clone(all), func(promql.Series) bool { return left < -1 || r.IntN(2) == 0 }), errors.New("killed")
	}
}

// requireHistoryKept checks the stretch between a rule's first and last samples from before.
func (w *world) requireHistoryKept(before *world, rule *ruleset.Rule) {
	first, last := int64(latest), int64(earliest)
	for _, s := range before.series {
		for _, p := range s.Floats {
			if rule.MayOwn(s.Metric) && !value.IsStaleNaN(p.F) {
				first = min(first, p.T)
				last = max(last, p.T)
			}
		}
	}
	if first < last {
		text := fmt.Sprintf("count_over_time(%s[%dms])", rule.Name, last-first+1)
		require.Equal(w.t, before.at(text, last), w.at(text, last), text)
	}
}

func (w *world) requireOnlyLiveSamples(live, before *world, rule *ruleset.Rule) {
	for key, s := range w.series {
		for _, p := range s.Floats {
			if rule.MayOwn(s.Metric) && !value.IsStaleNaN(p.F) && !slices.Contains(before.series[key].Floats, p) {
				require.True(w.t, slices.Contains(live.series[key].Floats, p), "%s is %v, %d ms ago", key, p.F, now-p.T)
			}
		}
	}
}
