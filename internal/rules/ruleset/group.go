package ruleset

import (
	"cmp"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/rules/schedule"
)

// DefaultInterval is that of a group which names none, as in Prometheus.
const DefaultInterval = model.Duration(time.Minute)

// Namespace names the groups of one file.
type Namespace struct {
	Tenant string // empty for the default tenant
	Name   string
}

func (n Namespace) String() string { return url.PathEscape(n.Tenant) + "/" + url.PathEscape(n.Name) }

// Key names a group.
type Key struct {
	Namespace Namespace
	Name      string
}

func (k Key) String() string { return k.Namespace.String() + "/" + url.PathEscape(k.Name) }

// ParseKey reverses Key.String. Given the String of a Namespace, it leaves Name empty.
func ParseKey(text string) Key {
	var parts [3]string
	for i, part := range strings.SplitN(text, "/", len(parts)) {
		parts[i], _ = url.PathUnescape(part) // String has escaped it.
	}
	return Key{Namespace{parts[0], parts[1]}, parts[2]}
}

// Group is a compiled group. It is immutable, and its times are milliseconds.
type Group struct {
	Key    Key
	Hash   uint64 // of Key
	Spec   GroupSpec
	Since  int64 // when Spec was loaded; a new rule begins after that
	Added  int64 // when the group was first loaded, or loaded again after a deletion
	Grid   schedule.Grid
	Offset int64 // how long before each time of Grid the queries are evaluated, and the samples dated
	Delay  int64 // the part of Offset that its author did not write. Its readers wait for that long.
	Rules  []*Rule
	// Stages holds each rule once. A rule's inputs from the same evaluation are in earlier stages.
	Stages [][]*Rule
}

// WrittenOffset returns the query_offset that the group's author wrote, or 0. Readers find it as they would in Prometheus.
func (g *Group) WrittenOffset() int64 { return g.Offset - g.Delay }

// Rule is a compiled rule.
type Rule struct {
	Group *Group
	// ID tells the rule from the others of its group. As in Prometheus, it outlasts any edit but of the name or the labels.
	ID                  uint64
	Identity            uint64 // the ID of the first rule with its name and labels
	Name                string
	Alerting            bool
	Query               string
	Labels, Annotations labels.Labels // Labels has the group's too
	For, KeepFiringFor  int64
	Selectors           []Selector
	// Stepwise says that a range query gives what instant queries at its steps would. `@ end()`, `[step()]` and the like break that.
	Stepwise bool
	// HasTwin says that another rule of the group records the same metric, and that no fixed label tells their series apart.
	HasTwin bool
	Stage   int // in Group.Stages

	position int         // in Group.Rules
	local    []Input     // those in its own group
	lagging  [][]lagging // by selector; set by Index.WithView
}

// Selector is one selector of a rule's query.
type Selector struct {
	// Matchers lack their compiled regular expressions, which can take thousands of times their text. See compiled.
	Matchers []*labels.Matcher
	Range    int64 // how far back its windows and subqueries reach
}

func (s Selector) String() string {
	return (&parser.VectorSelector{LabelMatchers: s.Matchers}).String()
}

// AllowsAny reports whether the selector can read one of some sorted metrics.
func (s Selector) AllowsAny(metrics []string) bool {
	onName := slices.DeleteFunc(slices.Clone(s.Matchers), func(m *labels.Matcher) bool { return m.Name != model.MetricNameLabel })
	if len(onName) == 1 && onName[0].Type == labels.MatchEqual {
		_, found := slices.BinarySearch(metrics, onName[0].Value)
		return found
	}
	onName = compiled(onName...)
	return slices.ContainsFunc(metrics, func(metric string) bool {
		return !slices.ContainsFunc(onName, func(m *labels.Matcher) bool { return !m.Matches(metric) })
	})
}

// Compile prepares a group that ParseFile or ParseGroup has accepted.
func Compile(ns Namespace, spec GroupSpec, since int64) *Group {
	g := &Group{Key: Key{ns, spec.Name}, Spec: spec, Since: since}
	g.Hash = xxhash.Sum64String(g.Key.String())
	g.Grid.Interval = millis(cmp.Or(spec.Interval, DefaultInterval))
	g.Grid.Phase = int64(g.Hash % uint64(g.Grid.Interval))
	g.Offset, g.Delay = spec.Offsets()
	// A delay moves the evaluations, and the samples' times stay. So the switch leaves no uneven gap in a series.
	g.Grid.Phase = (g.Grid.Phase + g.Delay) % g.Grid.Interval
	namesakes := map[uint64]uint64{}
	for i, s := range spec.Rules {
		r := compileRule(g, s)
		r.position = i
		identity := xxhash.Sum64String(fmt.Sprintf("%t %q %s", r.Alerting, r.Name, r.Labels))
		r.Identity = identity
		r.ID = identity + namesakes[identity]
		namesakes[identity]++
		g.Rules = append(g.Rules, r)
	}
	g.findTwins()
	g.linkRules()
	g.assignStages()
	return g
}

func compileRule(g *Group, s RuleSpec) *Rule {
	merged := map[string]string{}
	maps.Copy(merged, g.Spec.Labels)
	maps.Copy(merged, s.Labels)
	r := &Rule{
		Group: g, Name: cmp.Or(s.Record, s.Alert), Alerting: s.Alert != "", Query: s.Expr,
		Labels: labels.FromMap(merged), Annotations: labels.FromMap(s.Annotations),
		For: millis(s.For), KeepFiringFor: millis(s.KeepFiringFor), Stepwise: true,
	}
	expr, err := parseExpr(s.Expr)
	if err != nil { // Another release has accepted it. Each evaluation will show the error.
		return r
	}
	r.Query = pattern.Print(expr)
	r.Stepwise = !slices.ContainsFunc([]string{"start()", "end()", "range()", "step()"}, func(call string) bool { return strings.Contains(r.Query, call) })
	eachRead(expr, func(s *parser.VectorSelector, path []parser.Node) {
		r.Selectors = append(r.Selectors, Selector{uncompiled(s.LabelMatchers), rangeOf(path)})
	})
	return r
}

func uncompiled(matchers []*labels.Matcher) []*labels.Matcher {
	bare := make([]*labels.Matcher, len(matchers))
	for i, m := range matchers {
		bare[i] = &labels.Matcher{Type: m.Type, Name: m.Name, Value: m.Value}
	}
	return bare
}

// compiled returns copies of a Selector's matchers whose method Matches can be called. All tenants' rules wait for
// that, so one that swells is taken to match anything.
func compiled(matchers ...*labels.Matcher) []*labels.Matcher {
	ready := make([]*labels.Matcher, len(matchers))
	for i, m := range matchers {
		ready[i] = pattern.Defer(m.Type, m.Name, m.Value)
		if pattern.Swells(ready[i]) {
			ready[i] = pattern.Defer(labels.MatchRegexp, m.Name, ".*")
		}
	}
	return ready
}

func rangeOf(path []parser.Node) (total int64) {
	for _, node := range path {
		switch n := node.(type) {
		case *parser.MatrixSelector:
			total += n.Range.Milliseconds()
		case *parser.SubqueryExpr:
			total += n.Range.Milliseconds()
		}
	}
	return total
}

func millis(d model.Duration) int64 { return time.Duration(d).Milliseconds() }
