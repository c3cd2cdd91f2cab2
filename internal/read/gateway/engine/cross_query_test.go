package engine_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/read/oracle"
)

// A grammar writes random PromQL over a crossing's series. $job stands for a dashboard's variable.
type grammar struct {
	*rand.Rand
	windows           []string
	large             bool // prefers the metrics that every pod has
	overRange, others []*parser.Function
}

func newGrammar(r *rand.Rand, windows []string, large bool) *grammar {
	g := &grammar{Rand: r, windows: windows, large: large}
	for _, name := range slices.Sorted(maps.Keys(parser.Functions)) {
		switch f := parser.Functions[name]; {
		case f.Experimental || f.ReturnType != parser.ValueTypeVector || slices.Contains(f.ArgTypes, parser.ValueTypeString):
		case slices.Contains(f.ArgTypes, parser.ValueTypeMatrix):
			g.overRange = append(g.overRange, f)
		default:
			g.others = append(g.others, f)
		}
	}
	return g
}

func (g *grammar) pick(choices ...string) string { return oracle.Pick(g.Rand, choices...) }

// rarely returns one of the choices once in n times.
func (g *grammar) rarely(n int, choices ...string) string {
	if g.IntN(n) > 0 {
		return ""
	}
	return g.pick(choices...)
}

func (g *grammar) selector(metrics ...string) string {
	filter := g.rarely(2, `job="$job"`, `job="$job"`, `job="$job"`, `job=~"$job|j2"`, `job="$job",instance="i1"`, `pod=~"p.*[0-4]"`,
		`job!="$job",pod!="p1"`, `code=""`, `code!~"5.."`, `instance=~"i0|i3"`, `instance=""`, `__type__="counter"`, `job=~"(?i)J1|"`)
	if len(metrics) == 0 && g.large && g.IntN(4) > 0 {
		return g.pick("g", "c_total") + "{" + g.pick("", filter) + "}"
	}
	if len(metrics) == 0 {
		if g.IntN(8) == 0 {
			return "{" + g.pick(`__name__=~"g|g2"`, `__name__=~"g|c_total"`, `__name__=~"c_.*"`, `__name__=~"g"`, `instance="i1",__name__!="meta"`, `pod="p2"`, `node="n1"`, `code=~".+"`, `__name__=~"native|h_bucket"`) + "," + filter + "}"
		}
		metrics = []string{"g", "g", "g", "g", "c_total", "c_total", "c_total", "c_total", "g2", "g2", "native", "mixed", "typed", "meta"}
	}
	return g.pick(metrics...) + "{" + filter + "}"
}

func (g *grammar) modifiers() string {
	return g.rarely(6, " offset 2m", " offset 47s", " offset -30s", " offset -3m", " offset 17m") + g.rarely(25, " @ end()", " @ start()", fmt.Sprint(" @ ", noon/second-70))
}

func (g *grammar) scalar(depth int) string {
	if g.IntN(8) > 0 {
		return g.pick("0.5", "0.9", "0.25", "1", "2", "8.8", "-1.5", "0")
	}
	return g.pick("time()", "NaN", "Inf", "scalar(max(meta))", "scalar(max(meta)) / 2", "scalar(count(meta)) / 9", "scalar("+g.aggregate(depth-1)+")")
}

func (g *grammar) call(f *parser.Function, depth int, operand string) string {
	args := make([]string, len(f.ArgTypes))
	for i, t := range f.ArgTypes {
		args[i] = operand
		if t == parser.ValueTypeScalar {
			args[i] = g.scalar(depth)
		}
	}
	return f.Name + "(" + strings.Join(args, ", ") + ")"
}

func (g *grammar) window(depth int, operand string) string {
	f := oracle.Pick(g.Rand, g.overRange...)
	if g.IntN(3) == 0 {
		f = parser.Functions[g.pick("rate", "rate", "increase", "sum_over_time", "avg_over_time", "max_over_time", "count_over_time", "last_over_time", "quantile_over_time")]
	}
	if g.IntN(20) == 0 {
		return fmt.Sprintf(g.pick("predict_linear(%s, time() %% 60)", "predict_linear(%s, 1700007000 - time())", "quantile_over_time(scalar(count(meta)) / 9, %s)"), operand+g.modifiers())
	}
	return g.call(f, depth, operand+g.modifiers())
}

func (g *grammar) aggregate(depth int) string {
	op := g.pick("sum(", "sum(", "sum(", "avg(", "min(", "max(", "count(", "group(", "stddev(", "stdvar(", "topk(2, ", "topk(scalar(max(meta)), ", "bottomk(1, ", "quantile(0.7, ", `count_values("v", `)
	return op + g.vector(depth-1) + ")" + g.pick("", " by (job)", " by (job)", " by (pod)", " by (peer)", " by (pod, code)", " by (node, class)", " without (pod, instance)", " without ()", " by (__name__)",
		" by (__type__, job)", " without (job, code, __unit__)")
}

func (g *grammar) binary(depth int) string {
	a, op := "("+g.vector(depth-1)+")", g.pick(" + ", " - ", " * ", " * ", " / ", " / ", " > ", " <= ", " != ", " < bool ", " % ", " ^ ", " atan2 ", " == ", " </ ")
	switch g.IntN(6) {
	case 0:
		return a + op + g.scalar(depth)
	case 1:
		return g.scalar(depth) + op + a
	case 2:
		return a + g.pick(op, " * ") + "on (pod) group_left (node) " + g.pick("meta", "max by (pod, node) (meta)", "g")
	case 3:
		return g.pick("meta", "g") + op + "on (pod) group_right () " + a
	case 4:
		op = g.pick(" and ", " or ", " unless ")
	}
	return a + op + g.pick("", "on (job) ", "on (pod) ", "on () ", "ignoring (code, node) ", "on (__name__, pod) ") + "(" + g.vector(depth-1) + ")"
}

func (g *grammar) quantile() string {
	histograms := g.selector("h_bucket", "h_bucket", "native", "native", "mixed")
	if g.IntN(4) > 0 {
		histograms = g.pick("rate(", "increase(", "irate(", "last_over_time(") + histograms + "[" + g.pick(g.windows...) + "]" + g.modifiers() + ")"
	}
	return g.pick("histogram_quantile(0.9, ", "histogram_quantile(0.3, ", "histogram_fraction(0, 1.3, ", "histogram_avg(", "histogram_count(") +
		g.pick("", "sum by (le) ", "sum by (le, job) ", "avg without (pod) ") + "(" + histograms + "))"
}

// vector returns an instant vector that nests up to depth operations over its selectors.
func (g *grammar) vector(depth int) string {
	roll := g.IntN(20)
	switch {
	case depth <= 0 && roll < 6:
		return g.selector() + g.modifiers()
	case depth <= 0 && roll == 6 && !g.large:
		return "timestamp(" + g.selector() + g.modifiers() + ")"
	case depth <= 0 && roll < 9 && !g.large:
		return g.quantile()
	case depth <= 0 || roll == 0:
		return g.window(0, g.selector()+"["+g.pick(g.windows...)+g.rarely(20, "+step()")+"]")
	case roll == 1: // what can be pushed under a join
		join := fmt.Sprintf(g.pick("(%s) * on (pod) group_left (node) meta", "(%s) and on (pod) g > 9", "(%s) unless on (job) g2 > 9", "(%s) * on (pod) group_left (code) meta",
			`label_replace(%s, "job", "$1", "code", "(5).*")`, `label_join(%s, "class", "-", "job", "code")`), g.vector(depth-1))
		return g.pick("sum", "max", "count") + g.pick(" ", " by (job) ", " by (node, class) ") + "(" + join + ")"
	case roll < 8:
		return g.aggregate(depth)
	case roll < 12:
		return g.binary(depth)
	case roll < 15:
		return g.window(depth, "("+g.vector(depth-1)+")["+g.pick(g.windows[:3]...)+g.pick(":", ":45s", ":30s", ":2m")+"]")
	case roll < 17:
		return g.call(oracle.Pick(g.Rand, g.others...), depth, g.vector(depth-1))
	}
	return fmt.Sprintf(g.pick(`label_replace(%s, "class", "${1}xx", "code", "(.)..")`, `label_replace(%s, "pod", "$1", "job", "(j1)")`,
		`label_join(%s, "class", "-", "job", "code")`, `label_replace(%s, "__name__", "x", "", "")`, "-(%s)", "sort(%s)", "sort_desc(%s)", "(%s) or vector(0)", "timestamp(%s)", "(%s) > 7.7",
		`label_replace(%s, "job", "", "pod", "p[12]")`, `label_join(%s, "node", "", "code")`,
		"absent(%s)", "count(count by (pod) (%s))", "count by (job) (group by (job, instance) (%s))"), g.vector(depth-1))
}

// rarePanels returns panels for the fast paths of a scale that random ones seldom reach.
func rarePanels(scale string) []panel {
	few := []panel{
		{query: `max by (job) (histogram_quantile(0.9, rate(native{job="$job"}[1m])))`, step: 15 * second},
		{query: `sum(g offset -3m)`, step: 15 * second}, {query: `sum(sum_over_time(rate(c_total[1m])[30m:1m]))`},
		{query: `sum by (node, code) (rate(c_total{job="$job"}[1m]) * on (pod) group_left (node) meta offset 47s)`, step: 15 * second},
		{query: `max by (node, job) (g * on (job, pod) group_left (node) meta) / on (node, job) count by (node, job) (c_total * on (job, pod) group_left (node) meta)`, step: 20 * second},
		{query: `sum by (node) (mixed * on (pod) group_left (node) max by (pod, node) (meta))`}, {query: `group by (node) (g * on (pod) group_left (node) meta)`},
	}
	return map[string][]panel{
		"few": few,
		"awkward": append([]panel{ // Leaves of samples, and a single time that moves by long steps.
			{query: `{job="$job",__name__=~"g2|mixed"}[3m]`}, {query: `g[45s] offset 47s`}, {query: `c_total{job="$job"}[2d]`},
			{query: `quantile_over_time(scalar(max(g)) / 20, g2{job="$job"}[2m])`, step: 15 * second},
			{query: `predict_linear(c_total[3m] @ end(), scalar(min(g)))`, step: 20 * second},
			{query: `max_over_time(sum(rate(c_total[1m] @ start()))[2m:30s] offset 1m)`, step: minute},
			{query: `sum(increase(c_total[1m] anchored)) + sum(g2{job="$job"} smoothed)`, step: 20 * second},
			{query: `g and on (pod) topk(3, avg_over_time(g[3m] @ start()))`, step: minute},
		}, few...),
		"dense": {{query: `sum_over_time(rate(c_total[1m])[3m:30s])`}, {query: `sum(rate(c_total[3m]))`}, {query: `count_over_time(g[20s])`, step: 15 * second}},
		"wide":  {{query: `stddev by (peer) (g)`, step: 2 * second}, {query: `sum by (node) (g * on (pod) group_left (node) meta)`, step: 20 * second}},
		"day":   {{query: `quantile_over_time(0.9, g{job="$job"}[6h])`}, {query: `max by (job) (quantile_over_time(0.5, c_total[7h]))`, step: 10 * minute}},
	}[scale]
}
