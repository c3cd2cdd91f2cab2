package ruleset

import (
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func allocatedBy(work func()) int64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return int64(after.TotalAlloc - before.TotalAlloc)
}

// generated returns a group of n rules, in each of which its number stands for #.
func generated(n int, pattern RuleSpec) GroupSpec {
	spec := GroupSpec{Name: "g"}
	for i := range n {
		fill := strings.NewReplacer("#", strconv.Itoa(i)).Replace
		spec.Rules = append(spec.Rules, RuleSpec{
			Record: fill(pattern.Record), Alert: fill(pattern.Alert), Expr: fill(pattern.Expr), Labels: map[string]string{"host": fill("h#")},
		})
	}
	return spec
}

func TestLinkingTakesMemoryInProportionToTheRules(t *testing.T) {
	for _, pattern := range []RuleSpec{
		{Alert: "A#", Expr: `up{instance="#"} == 0 unless on (instance) ALERTS{severity="maintenance"}`},
		{Alert: "A#", Expr: `absent({instance="#"})`},
		{Alert: "A#", Expr: `ALERTS{alertname!="A#"}`},
		{Record: "threshold", Expr: `sum(threshold{host!="h#"})`},
		{Record: "r#", Expr: `sum({__name__!="r#", job="j"})`},
	} {
		var g *Group
		cost := func(n int) int64 {
			spec := generated(n, pattern)
			return allocatedBy(func() {
				g = Compile(Namespace{}, spec, 0)
				index := NewIndex([]*Group{g, Compile(Namespace{Name: "other"}, spec, 0)})
				for _, r := range g.Rules {
					index.Inputs(r)
				}
			})
		}
		small := cost(200)
		require.Less(t, cost(2000), 15*small, pattern.Expr)
		require.Len(t, g.Stages, 2000, "each rule reads the one before it")
	}
}

func TestTwinsAreFoundAmongManyNamesakes(t *testing.T) {
	spec := generated(30_000, RuleSpec{Record: "threshold", Expr: "80"})
	spec.Rules = append(spec.Rules, spec.Rules[7])
	g := Compile(Namespace{}, spec, 0)
	twins := slices.DeleteFunc(slices.Clone(g.Rules), func(r *Rule) bool { return !r.HasTwin })
	require.True(t, slices.Equal([]*Rule{g.Rules[7], g.Rules[30_000]}, twins))
	require.Len(t, g.Stages, 1)
}

func TestACostlyFileIsRefusedCheaply(t *testing.T) {
	var many strings.Builder
	for i := range 5000 {
		fmt.Fprintf(&many, "l%d: v, ", i)
	}
	repeated := "{" + strings.Repeat("a: b, ", 900) + "}"
	for _, c := range []struct{ file, want string }{
		{strings.Repeat(oneGroup+"  - {alert: A, expr: up}\n", 900), `line 5: the key "groups" is already defined at line 1`},
		{oneGroup + "  - alert: A\n" + strings.Repeat("    expr: up\n", 900), `line 6: the key "expr"`},
		{oneGroup + "  - {alert: A, expr: up, labels: {k: " + repeated + "}}", `line 4: the key "a"`},
		{"<<: [" + repeated + "]", `line 1: the key "a"`},
		{"kind: PrometheusRule\nmetadata: {name: " + repeated + "}", `line 2: the key "a"`},
		{oneGroup + "  - {alert: A, expr: up, labels: {" + many.String() + "}}", "line 4: a mapping may have 1000 keys"},
		{"groups: [" + strings.Repeat("a,", 50_000) + "a]", "line 1: a group must be"},
	} {
		var err error
		allocated := allocatedBy(func() { _, err = ParseFile([]byte(c.file)) })
		require.ErrorContains(t, err, c.want)
		require.Less(t, allocated, 2*ParseMemory([]byte(c.file))+1<<20, c.want)
	}
}

func TestAGroupsLabelsCountForEachRule(t *testing.T) {
	file := oneGroup + strings.Repeat("  - {record: r, expr: up}\n", 100) + "  labels: {note: " + strings.Repeat("x", 1<<20) + "}"
	_, err := ParseFile([]byte(file))
	require.ErrorContains(t, err, "counted once for each rule")
}

func TestFormattingInPiecesGivesTheSameText(t *testing.T) {
	for _, text := range []string{"up", "a\n\n", "\n  a\nb\n", "\u2028a\u0085\n", strings.Repeat("long ", 60)} {
		g := generated(250, RuleSpec{Record: "r#", Expr: text})
		for i := range g.Rules {
			g.Rules[i].Annotations = map[string]string{"last": text}
		}
		for _, v := range []any{g, map[string][]GroupSpec{}, map[string][]GroupSpec{text: {g, {Name: "empty"}, g}, "none": nil, "z": {g}}} {
			want, err := formatWhole(v)
			require.NoError(t, err)
			got, err := Format(v)
			require.NoError(t, err)
			require.Equal(t, string(want), string(got))
		}
	}
}

func TestAGroupKeepsNoCompiledRegularExpression(t *testing.T) {
	var spec GroupSpec
	for i := range 30 {
		spec.Rules = append(spec.Rules, RuleSpec{Record: "r", Expr: fmt.Sprintf(`{__name__=~"%d%s"}`, i, strings.Repeat("[a-z]{1000}", 50))})
	}
	liveHeap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := liveHeap()
	g := Compile(Namespace{}, spec, 0)
	require.Less(t, liveHeap()-before, int64(8<<20))
	require.Len(t, g.Rules[0].Selectors, 1)
}

func TestAliasesCannotMakeAnyNumberOfRules(t *testing.T) {
	group := GroupSpec{Rules: make([]RuleSpec, 1000)}
	require.NoError(t, CheckSize(slices.Repeat([]GroupSpec{group}, 100)))
	require.ErrorContains(t, CheckSize(slices.Repeat([]GroupSpec{group}, 101)), "100000 rules at most")
}
