// Package leaf defines the unit of work that a shard can do alone: an optional aggregation of a per-series expression
// over one selector. Queries are split into leaves, demand is counted in leaves, and a summary is a leaf evaluated
// ahead. Leaves are immutable and canonical: two that mean the same have the same Key.
package leaf

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/schema"

	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/wire"
)

// Op is a leaf's aggregation. The values are stored in plans.
type Op uint8

// The aggregations. None keeps each series. Samples does too, and its value at a step is all the samples since the last.
const (
	None Op = iota
	Sum
	Count
	Min
	Max
	Avg
	Group
	Stddev
	Stdvar
	Quantile
	TopK
	BottomK
	Distinct
	Samples
)

func (o Op) String() string {
	return [...]string{"none", "sum", "count", "min", "max", "avg", "group", "stddev", "stdvar", "quantile", "topk", "bottomk", "distinct", "samples"}[o]
}

// PerSeries reports whether each series is a group of its own.
func (o Op) PerSeries() bool { return o == None || o == Samples }

// Placeholder stands for the selector in Leaf.Series.
const Placeholder = "_"

// MaxNestedSteps bounds the steps in one window of a subquery in Leaf.Series.
const MaxNestedSteps = 2048

// Leaf is `Op by (Grouping) (Series)`. It holds no offset or @; those move the grid that it is evaluated on.
type Leaf struct {
	Matchers []*labels.Matcher
	// Series is per-series PromQL with Placeholder for the selector: a selector, timestamp or one window function,
	// then pointwise operations with constants. For example `irate(_[1m]) * 8`. The window may also be a subquery
	// of such an expression.
	Series   string
	Reach    int64 // the step at t reads the samples in (t-Reach, t]: the window, the lookback, or with a subquery both
	DropName bool  // Series drops __name__, __type__ and __unit__
	Op       Op
	Param    float64 // q of Quantile, k of TopK and BottomK
	Grouping []string
	Without  bool
	Of       []string // Distinct is count by (Grouping) (count by (Grouping, Of) (Series))
	Sketch   bool     // an approximate answer is allowed; only summaries give one

	key, metric string
	tenant      tenant.ID
	marks       Marks
}

// Adds reports whether the aggregation's state is a sum and its rounding error.
func (o Op) Adds() bool { return o == Sum || o == Avg }

// New returns l in canonical form. It leaves l's slices alone.
func New(l Leaf) *Leaf {
	l.Matchers = slices.DeleteFunc(slices.Clone(l.Matchers), func(m *labels.Matcher) bool {
		return m.Type == labels.MatchRegexp && m.Value == ".*"
	})
	for i, m := range l.Matchers {
		l.Matchers[i] = simplest(m)
	}
	slices.SortFunc(l.Matchers, compareMatchers)
	l.Matchers = slices.CompactFunc(l.Matchers, sameMatcher)
	l.Grouping, l.Of = sortedSet(l.Grouping), sortedSet(l.Of)
	if l.Op.PerSeries() {
		l.Grouping = nil
		l.Without = false
	}
	l.metric = ""
	l.tenant = tenant.OfSelector(l.Matchers)
	for _, m := range l.Matchers {
		if m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual {
			l.metric = m.Value
		}
	}

	b := wire.AppendMatchers(make([]byte, 0, 192), l.Matchers)
	b = wire.AppendBool(binary.AppendVarint(wire.AppendString(b, l.Series), l.Reach), l.DropName)
	b = wire.AppendFloat(append(b, byte(l.Op)), l.Param)
	b = wire.AppendStrings(wire.AppendBool(wire.AppendStrings(b, l.Grouping), l.Without), l.Of)
	l.key, l.marks = string(wire.AppendBool(b, l.Sketch)), marksOf(&l)
	return &l
}

// OfSamples returns the leaf that holds a selector's samples themselves, when it is evaluated at the multiples of step.
func OfSamples(ms []*labels.Matcher, step time.Duration) *Leaf {
	return New(Leaf{Matchers: ms, Series: Placeholder + "[" + model.Duration(step).String() + "]", Reach: step.Milliseconds(), Op: Samples})
}

// simplest turns a regular expression that is one literal, as Grafana writes for a single choice, into an equality.
func simplest(m *labels.Matcher) *labels.Matcher {
	set := m.SetMatches()
	switch {
	case len(set) != 1:
		return m
	case m.Type == labels.MatchRegexp:
		return labels.MustNewMatcher(labels.MatchEqual, m.Name, set[0])
	}
	return labels.MustNewMatcher(labels.MatchNotEqual, m.Name, set[0])
}

func compareMatchers(a, b *labels.Matcher) int {
	return cmp.Or(strings.Compare(a.Name, b.Name), cmp.Compare(a.Type, b.Type), strings.Compare(a.Value, b.Value))
}

func sameMatcher(a, b *labels.Matcher) bool {
	return a.Name == b.Name && a.Type == b.Type && a.Value == b.Value
}

func sortedSet(names []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// Key identifies the leaf. It is also its encoding.
func (l *Leaf) Key() string { return l.key }

// Tenant returns the tenant whose series the leaf selects.
func (l *Leaf) Tenant() tenant.ID { return l.tenant }

// Metric returns the stored metric name that the selector fixes, or "".
func (l *Leaf) Metric() string { return l.metric }

// Equalities returns the matchers that fix a label's value. Nodes keep a summary on the shards that these allow, which
// hold the series of every leaf that it serves.
func (l *Leaf) Equalities() []*labels.Matcher {
	return slices.DeleteFunc(slices.Clone(l.Matchers), func(m *labels.Matcher) bool { return m.Type != labels.MatchEqual })
}

// Exact returns the same leaf with no approximation allowed.
func (l *Leaf) Exact() *Leaf {
	if !l.Sketch {
		return l
	}
	exact := *l
	exact.Sketch = false
	return New(exact)
}

// Append encodes l after its length, so that a receiver can look the bytes up among the leaves it has decoded.
func (l *Leaf) Append(b []byte) []byte { return wire.AppendString(b, l.key) }

// Read decodes what Append wrote. It returns nil if r fails.
func Read(r *wire.Reader) *Leaf {
	l, err := Decode(r.Bytes())
	r.Fail(err)
	return l
}

// Decode returns the leaf that has the given Key. It neither checks nor compiles a regular expression.
func Decode(key []byte) (*Leaf, error) {
	l, texts, err := readKey(key)
	if err != nil {
		return nil, err
	}
	l.Matchers = wire.Deferred(texts)
	return New(l), nil
}

// readKey returns a leaf without its matchers, and their texts.
func readKey(key []byte) (Leaf, []wire.MatcherText, error) {
	r := wire.NewReader(key)
	texts := r.MatcherTexts()
	l := Leaf{
		Series: r.String(), Reach: r.Varint(), DropName: r.Bool(), Op: wire.Enum(r, Samples), Param: r.Float(),
		Grouping: r.Strings(), Without: r.Bool(), Of: r.Strings(), Sketch: r.Bool(),
	}
	// A later release may end the key with fields. All of a key is its meaning, so none may be skipped.
	for f := range r.Fields() {
		r.Refuse(f)
	}
	if l.Reach < 0 {
		r.Failf("reach %d", l.Reach)
	}
	return l, texts, r.Done()
}

// SeriesLabels returns the labels that Series gives a stored series.
func (l *Leaf) SeriesLabels(stored labels.Labels) labels.Labels {
	if l.DropName {
		return stored.DropReserved(schema.IsMetadataLabel)
	}
	return stored
}

// GroupLabels returns the group of a stored series, or of a group of a leaf that Serves l. Without an aggregation
// each series is its own group.
func (l *Leaf) GroupLabels(ls labels.Labels) labels.Labels {
	switch {
	case l.Op.PerSeries():
		return l.SeriesLabels(ls)
	case len(l.Grouping) == 0 && !l.Without:
		return labels.EmptyLabels()
	}
	b := labels.NewScratchBuilder(len(l.Grouping))
	ls.Range(func(lb labels.Label) {
		if l.GroupsBy(lb.Name) {
			b.Add(lb.Name, lb.Value)
		}
	})
	return b.Labels()
}

// GroupsBy reports whether a stored label takes part in GroupLabels.
func (l *Leaf) GroupsBy(name string) bool {
	switch {
	case (l.DropName || l.Without) && schema.IsMetadataLabel(name):
		return false
	case l.Op.PerSeries():
		return true
	case l.Without:
		return !slices.Contains(l.Grouping, name)
	}
	return slices.Contains(l.Grouping, name)
}

// String returns Expr with the tenant's mark, by which reports of the plan know whom to show it.
func (l *Leaf) String() string { return l.tenant.Mark(l.Expr()) }

// Expr returns the leaf as PromQL.
func (l *Leaf) Expr() string {
	series := l.seriesText()
	switch l.Op {
	case None, Samples:
		return series
	case Distinct:
		inner := "count" + clause(sortedSet(slices.Concat(l.Grouping, l.Of)), false) + "(" + series + ")"
		return "count" + clause(l.Grouping, false) + "(" + inner + ")"
	case Quantile, TopK, BottomK:
		series = strconv.FormatFloat(l.Param, 'g', -1, 64) + ", " + series
	}
	return l.Op.String() + clause(l.Grouping, l.Without) + "(" + series + ")"
}

// seriesText returns Series with the selector in the place of the first underscore that is a word of its own.
func (l *Leaf) seriesText() string {
	inWord := func(i int) bool { return i >= 0 && i < len(l.Series) && 'a' <= l.Series[i] && l.Series[i] <= 'z' }
	for i := range len(l.Series) {
		if l.Series[i] == Placeholder[0] && !inWord(i-1) && !inWord(i+1) {
			return l.Series[:i] + l.Selector() + l.Series[i+1:]
		}
	}
	return l.Series
}

// Selector returns the matchers as PromQL, in the way that the tenant would write them.
func (l *Leaf) Selector() string {
	var name string
	var rest []string
	for _, m := range tenant.ShowSelector(l.Matchers) {
		if name == "" && m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual && model.LegacyValidation.IsValidMetricName(m.Value) {
			name = m.Value
		} else {
			rest = append(rest, m.String())
		}
	}
	if name != "" && len(rest) == 0 {
		return name
	}
	return name + "{" + strings.Join(rest, ",") + "}"
}

func clause(names []string, without bool) string {
	if len(names) == 0 && !without {
		return ""
	}
	quoted := slices.Clone(names)
	for i, name := range quoted {
		if !model.LegacyValidation.IsValidLabelName(name) {
			quoted[i] = strconv.Quote(name)
		}
	}
	word := " by ("
	if without {
		word = " without ("
	}
	return word + strings.Join(quoted, ", ") + ") "
}
