package traffic

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"harborline.example/tidemark/internal/bench/world"
)

// form is a way to write a query. In its text:
//
//	$name    is the metric's name, and $filter its matchers in braces
//	$value   is the metric made fit to plot: a counter's rate, or a gauge as it is
//	$rate    is rate or irate
//	$agg     is an aggregator, $by a label to group by, and $q a quantile
//	$usual   is about the largest usual value of one series
//	$scope   is the scope's matchers alone
//	$window  is left for the sender, who knows the step
type form struct {
	name string
	// narrow and wide weigh the form for a panel on one source, and on more. rule weighs it for an alert rule.
	narrow, wide, rule int
	fits               func(*world.Family) bool
	text               string
}

func kind(kinds ...world.Kind) func(*world.Family) bool {
	return func(f *world.Family) bool {
		for _, k := range kinds {
			if f.Kind == k {
				return true
			}
		}
		return false
	}
}

// forms returns the grammar. Its weights follow the shares in public dashboards and rules, and give quantiles,
// subqueries and offsets, which those lack, about one query in twenty.
func forms() []form {
	counter := kind(world.Counter, world.Seconds)
	gauge := kind(world.Level, world.Noisy, world.Constant)
	moving := kind(world.Counter, world.Seconds, world.Level, world.Noisy)
	classic := kind(world.Histogram)
	native := kind(world.Native)
	named := func(name string) func(*world.Family) bool {
		return func(f *world.Family) bool { return f.Name == name }
	}
	onPods := func(f *world.Family) bool { return moving(f) && !strings.HasPrefix(f.Name, "node_") }
	const quantile = `histogram_quantile($q, sum by (le, $by) (rate($name_bucket$filter[$window])))`
	const errors = `sum by ($by) (rate($name{$scope,code=~"5.."}[$window])) / sum by ($by) (rate($name{$scope}[$window]))`
	return []form{
		{"selector", 280, 0, 0, gauge, `$name$filter`},
		{"rate", 220, 0, 0, counter, `$rate($name$filter[$window])`},
		{"scaled rate", 40, 0, 0, counter, `$rate($name$filter[$window]) * 8`},
		{"sum of rate", 120, 230, 0, counter, `sum by ($by) ($rate($name$filter[$window]))`},
		{"total rate", 40, 70, 0, counter, `sum($rate($name$filter[$window]))`},
		{"aggregate", 80, 190, 0, gauge, `$agg by ($by) ($name$filter)`},
		{"without", 5, 15, 0, moving, `sum without (instance, pod, node) ($value)`},
		{"arithmetic", 5, 15, 0, counter, `$agg by ($by) ($rate($name$filter[$window]) * 8 > 0)`},
		{"over time", 10, 10, 0, gauge, `max by ($by) (max_over_time($name$filter[5m]))`},
		{"long window", 10, 20, 0, counter, `sum by ($by) (increase($name$filter[1h]))`},
		{"histogram quantile", 90, 140, 0, classic, quantile},
		{"histogram quantile", 60, 90, 0, classic, `histogram_quantile($q, sum by (le) ($rate($name_bucket$filter[$window])))`},
		{"heatmap", 10, 15, 0, classic, `sum by (le) (increase($name_bucket$filter[$window]))`},
		{"ratio", 25, 40, 0, classic, `sum by ($by) (rate($name_sum$filter[$window])) / sum by ($by) (rate($name_count$filter[$window]))`},
		{"ratio", 15, 35, 0, named("http_requests_total"), errors},
		{"ratio", 20, 0, 0, named("node_filesystem_avail_bytes"), `1 - $name{$scope} / node_filesystem_size_bytes{$scope}`},
		{"ratio", 15, 15, 0, named("container_memory_working_set_bytes"), `max by ($by) ($name{$scope} / container_memory_limit_bytes{$scope})`},
		{"join", 15, 45, 0, onPods, `sum by (version, $by) ($value * on (namespace, pod) group_left (version) max by (namespace, pod, version) (app_build_info{$scope}))`},
		{"topk", 0, 45, 0, moving, `topk(10, sum by (instance) ($value))`},
		{"topk", 0, 10, 0, moving, `topk(5, $value)`},
		{"distinct", 5, 25, 0, gauge, `count(count by (instance) ($name$filter))`},
		{"quantile", 0, 30, 0, moving, `quantile by ($by) ($q, $value)`},
		{"quantile over time", 10, 5, 0, kind(world.Noisy), `max by ($by) (quantile_over_time($q, $name$filter[10m]))`},
		{"deviation", 0, 8, 0, kind(world.Noisy), `stddev by ($by) ($name$filter)`},
		{"offset", 5, 10, 0, counter, `sum(rate($name$filter[$window])) / sum(rate($name$filter[$window] offset 30m))`},
		{"subquery", 3, 5, 0, counter, `max_over_time(sum by ($by) (rate($name$filter[1m]))[10m:1m])`},
		{"native quantile", 30, 40, 0, native, `histogram_quantile($q, sum by ($by) (rate($name$filter[$window])))`},
		{"native heatmap", 10, 10, 0, native, `sum(rate($name$filter[$window]))`},

		{"threshold", 0, 0, 25, kind(world.Level, world.Noisy), `$name$filter > $usual`},
		{"threshold", 0, 0, 10, kind(world.Level, world.Noisy), `avg_over_time($name$filter[10m]) > $usual`},
		{"rate threshold", 0, 0, 25, counter, `max by ($by) (rate($name$filter[5m])) > $usual`},
		{"error ratio", 0, 0, 12, named("http_requests_total"), errors + ` > 0.3`},
		{"slow quantile", 0, 0, 15, classic, quantile + ` > 0.9`},
		{"stalled", 0, 0, 4, counter, `sum by ($by) (increase($name$filter[1h])) == 0`},
		{"down", 0, 0, 4, named("up"), `up{$scope} == 0`},
		{"absent", 0, 0, 3, named("up"), `absent(up{$scope})`},
		{"forecast", 0, 0, 2, kind(world.Level), `predict_linear($name$filter[30m], 4 * 3600) < 0`},
	}
}

// expression is a query with its variables and $window still open.
type expression struct{ text, form, scope string }

// compose draws a query about a scope.
func compose(rng *rand.Rand, grammar []form, s scope, rule bool) expression {
	for {
		f := pick(rng, grammar)
		weight := f.wide
		if rule {
			weight = 10 * f.rule
		} else if s.single() {
			weight = f.narrow
		}
		if rng.IntN(300) < weight && s.has(f.fits) {
			return expression{fill(rng, f.text, s, s.family(rng, f.fits)), f.name, s.level.String()}
		}
	}
}

func (s scope) has(accept func(*world.Family) bool) bool {
	for _, f := range s.service.Families {
		if accept(f) {
			return true
		}
	}
	return false
}

func fill(rng *rand.Rand, text string, s scope, f *world.Family) string {
	filter, by := s.filter, pick(rng, s.groups)
	if len(f.Dimensions) > 0 {
		d := pick(rng, f.Dimensions)
		if s.single() || rng.IntN(2) == 0 {
			by = d.Name
		}
		d = pick(rng, f.Dimensions)
		if len(d.Values) > 1 && rng.IntN(100) < 45 {
			one := pick(rng, d.Values)
			other := pick(rng, d.Values)
			filter += "," + d.Name + oneOf(rng, `="`+one, `="`+one, `!="`+one, `=~"`+one+"|"+other, `!~"`+one+".*") + `"`
		}
	}
	value, usual := "$name$filter", 2.5*f.Size
	if f.Kind == world.Counter || f.Kind == world.Seconds {
		value, usual = "rate($name$filter[$window])", usual*1000/world.Interval
	}
	return strings.NewReplacer(
		"$name", f.Name, "$filter", "{"+filter+"}", "$scope", s.filter, "$by", by,
		"$rate", oneOf(rng, "rate", "rate", "rate", "rate", "rate", "rate", "rate", "irate", "irate", "irate"),
		"$agg", oneOf(rng, "sum", "sum", "sum", "sum", "max", "max", "avg", "avg", "count", "min"),
		"$q", oneOf(rng, "0.5", "0.9", "0.95", "0.99", "0.99"),
		"$usual", fmt.Sprintf("%.3g", usual),
	).Replace(strings.ReplaceAll(text, "$value", value))
}
