package corpus

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
)

func pick(r *rand.Rand, choices ...string) string { return choices[r.IntN(len(choices))] }

// RandomSeries returns series in [start, end] for RandomQuery to read, with churn, gaps, resets and stale markers.
// The values are real numbers, so that ranks do not tie.
func RandomSeries(r *rand.Rand, start, end int64) []promql.Series {
	var all []promql.Series
	for i := range 8 {
		add := func(name string, counter bool, scale float64, more ...string) {
			ls := labels.FromStrings(append(more, "__name__", name, "job", fmt.Sprint("j", i%3), "pod", fmt.Sprint("p", i))...)
			all = append(all, promql.Series{Metric: ls, Floats: randomPoints(r, start, end, counter, scale)})
		}
		add("c_total", true, 10, "code", "200")
		add("c_total", true, 1, "code", "500")
		add("g", false, 10)
		add("meta", false, 1, "node", fmt.Sprint("n", i%2))
		if i < 3 {
			add("g2", false, 10)
			for j, le := range []string{"0.1", "1", "+Inf"} {
				add("h_bucket", true, math.Pow(4, float64(j)), "le", le)
			}
		}
	}
	return all
}

func randomPoints(r *rand.Rand, start, end int64, counter bool, scale float64) (points []promql.FPoint) {
	if r.IntN(4) == 0 {
		start += r.Int64N(end - start)
	}
	if r.IntN(4) == 0 {
		end = start + r.Int64N(end-start)
	}
	v := 0.0
	for t := start; t <= end; t += 14_000 + r.Int64N(2_000) {
		if !counter || r.IntN(200) == 0 {
			v = 0
		}
		v += scale * (0.5 + r.Float64())
		points = append(points, promql.FPoint{T: t, F: v})
		if r.IntN(100) == 0 {
			points[len(points)-1].F = math.Float64frombits(value.StaleNaN)
			t += r.Int64N(120_000)
		}
	}
	return points
}

// RandomQuery returns a vector expression over RandomSeries that nests up to depth operations above its selectors.
// Some are errors to evaluate. All split into leaves only, and none has an @ modifier.
func RandomQuery(r *rand.Rand, depth int) string {
	if depth == 0 {
		return randomLeaf(r)
	}
	a := "(" + RandomQuery(r, r.IntN(depth)) + ")"
	switch r.IntN(10) {
	case 0, 1:
		return pick(r, "sum", "avg", "min", "max", "count", "group") + grouping(r) + a
	case 2, 3, 4:
		return a + pick(r, " + ", " * ", " / ", " and ", " or ", " unless ") + pick(r, "", "", "on (job) ", "on () ", "ignoring (code, node) ") +
			"(" + RandomQuery(r, r.IntN(depth)) + ")"
	case 5:
		return fmt.Sprintf(pick(r, "%s %s on (pod) group_left (node) meta", "meta %[2]s on (pod) group_right () %[1]s", "%s %s ignoring (code) g"),
			a, pick(r, "*", "/", "<", "> bool"))
	case 6:
		return strings.ReplaceAll(pick(r, "A * 8", "2.5 - A", "-A", "A > 1.234", "7.77 >= A", "A < bool 3.21", "A / scalar(max(g))", "time() - A", "A ^ 2"), "A", a)
	case 7:
		return fmt.Sprintf(pick(r, "abs(%s)", "clamp_max(%s, 9.9)", "clamp(%s, 1.5, 20.5)", "%s or vector(0)", "absent(%s)", "timestamp(%s)",
			`label_replace(%s, "pod", "$1", "job", "(j1)")`, "quantile(0.5, %s)", "sort_desc(%s)"), a)
	case 8:
		return pick(r, "max_over_time(", "avg_over_time(", "count_over_time(") + a + pick(r, "[3m:]", "[2m:45s]", "[90s:30s] offset 1m") + ")"
	}
	return fmt.Sprintf("histogram_quantile(%s, %s)", pick(r, "0.5", "0.99"),
		pick(r, "sum by (le) (rate(h_bucket[2m]))", "sum by (le, job) (rate(h_bucket[1m]))", "irate(h_bucket[1m])", "h_bucket"))
}

func grouping(r *rand.Rand) string {
	return pick(r, " ", " by (job) ", " by (pod, code) ", " without (pod) ", " by (__name__) ")
}

func randomLeaf(r *rand.Rand) string {
	filter := pick(r, "", "", `{job="j1"}`, `{pod=~"p[0-4]"}`, `{job!="j0", pod!="p1"}`)
	window := "[" + pick(r, "1m", "75s", "5m") + "]"
	offset := pick(r, "", "", "", "", " offset 2m", " offset 47s", " offset -30s")
	gauge := "g" + filter + offset
	counter := pick(r, "rate", "irate", "increase") + "(c_total" + filter + window + offset + ")"
	other := pick(r, "avg_over_time", "max_over_time", "last_over_time", "rate", "delta") + "(g" + filter + window + offset + ")"
	switch r.IntN(12) {
	case 0:
		return pick(r, "topk", "bottomk") + grouping(r) + "(2, " + pick(r, gauge, counter, "sum by (pod) ("+counter+")") + ")"
	case 1:
		return "count" + pick(r, " ", " by (job) ") + "(count by (job, pod) (" + counter + "))"
	case 2:
		return pick(r, "absent("+gauge+")", `absent_over_time(g{pod="p1"}`+window+offset+")", `absent(none{a="b"})`, "timestamp("+gauge+")")
	case 3:
		return pick(r, `{__name__=~"g|g2"}`, `sum(max_over_time({__name__=~"g|g2", pod="p1"}[1m]))`, `count({job="j2"})`, "quantile(0.9, "+gauge+")")
	case 4, 5, 6:
		return pick(r, gauge, counter, other)
	}
	return pick(r, "sum", "sum", "avg", "min", "max", "count", "stddev") + grouping(r) +
		"(" + pick(r, gauge, counter, other) + pick(r, "", "", "", " * 8", " > 0.55") + ")"
}
