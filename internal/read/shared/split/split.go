// Package split turns a PromQL query into leaves, which shards evaluate, and the expression that stands above them.
//
// It is pure. Evaluating a Query's Parts on their Grids, and then Above with Prometheus' engine, gives what that engine
// gives for the original text. A selector under something that shards cannot evaluate stays in Above, and its leaf
// is the samples themselves.
// A Query is immutable and may be shared.
package split

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/tenant"
)

const (
	// MaxTokens bounds a query's length. The parser's type check is quadratic in it.
	MaxTokens = 10_000
	// MaxDepth bounds how deeply a query's expressions nest.
	MaxDepth = 500
	// MaxLeaves bounds the distinct leaves of a query.
	MaxLeaves = 500
	// SubqueryStep is the step of a subquery that names none: Prometheus' default evaluation interval.
	SubqueryStep = 60_000
)

// Times are the times that a query is asked for, in milliseconds. Step 0 is an instant, with Start equal to End.
type Times struct {
	Start, End, Step, Lookback int64
	// OnlySamples makes every leaf one of samples, for a gateway that must leave some out.
	OnlySamples bool
	// OfMetrics, if set, confines OnlySamples to the selectors that may read one of these metrics.
	OfMetrics []string
}

func (t Times) wantsSamples(vs *parser.VectorSelector) bool {
	mayRead := func(metric string) bool {
		excludes := func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && !m.Matches(metric) }
		return !slices.ContainsFunc(vs.LabelMatchers, excludes)
	}
	return t.OnlySamples && (t.OfMetrics == nil || slices.ContainsFunc(t.OfMetrics, mayRead))
}

// Query is a query text, split either for instants or for ranges. Only the leaves of a range allow sketches.
type Query struct {
	Text  string
	Parts []*Part // its distinct leaves
	// Above is the expression, preprocessed as the engine does it, with a stand-in selector for each leaf. It is
	// read-only: evaluate what Bind returns.
	Above parser.Expr
	// Sites are the nodes of Above, in the order in which the engine finishes them.
	Sites []Site
	// NeedsSamples is set if Above has selectors that are no stand-ins. Each has a Part of leaf.Samples.
	NeedsSamples bool
	// Infos has the calls of InfoName.
	Infos map[*parser.Function]Info
	// Parameters are what may stand between some of those selectors and a smaller leaf.
	Parameters []Parameter
	// Joins are those that the shards can do.
	Joins []Join
	// Narrowings are the ways in which one leaf can tell which series of another are needed.
	Narrowings []Narrowing
	// Pinned is set if the query has an @ modifier.
	Pinned bool
	// HasSubquery is set if it has one, in a leaf or above.
	HasSubquery bool
	// Ordered is set if the order of series matters at an instant: the query ranks, sorts or limits them, or puts some after others.
	Ordered bool
	// RanksLast is set if that is only for a topk or bottomk of all series, which stands above the leaves and ends the query. Its result is
	// in the order of its values, so the leaves need no sorting as long as ties go by labels.
	RanksLast bool
	// TakesFirst is set if the order matters in a range too: limitk keeps the first series that it is given.
	TakesFirst bool
	// Contextual is set if the split holds only for the Start, End and Step that it was made for.
	Contextual bool
	// FromStart is set if the answer depends on where the range starts, in a way that the split does not fix.
	FromStart bool
	// ByStep is set if the split holds only for the Step that it was made for.
	ByStep bool
	// ForResets is set if a selector is left to the engine only for its warning about conflicting counter resets.
	ForResets bool

	times       Times
	standIns    map[*parser.VectorSelector]int
	subqueries  []*scope
	assumptions []assumption
	counted     []int // the Parts that are right unless they meet a gauge histogram
	marked      []int // those that may lack a warning if they meet any native histogram

	adders map[*parser.VectorSelector][]parser.Node // what adds up the histograms of such a selector
}

// Mode is how much a split assumes of the data. Each assumes less than the one before.
type Mode uint8

const (
	// Bold also leaves to the shards what is right for usual data only. Its results count only if Query.Holds.
	Bold Mode = iota
	// Plain assumes that no series of a metric differ only in __type__ or __unit__, and that no rate under
	// histogram_count or the like is of a gauge histogram.
	Plain
	// Cautious ends a leaf where it drops those labels, so that series which collide without them are found. It
	// leaves such a rate to the gateway, and a sum of counter histograms there too.
	Cautious
	// Unmarked is no step on that way. It is Plain with leaves that may hide counter histograms, as release 0.2.0 had them. The warning
	// about their resets must be looked for apart.
	Unmarked
	// Termwise follows Cautious. It also leaves every sum and avg to the gateway, for values that cancel beyond the digits that shards keep.
	// Gateways send each other these numbers, so a new one comes last.
	Termwise
)

// Next returns the mode to try where m does not hold. There is none after Termwise.
func (m Mode) Next() Mode {
	switch m {
	case Unmarked:
		return Cautious
	case Cautious:
		return Termwise
	}
	return m + 1
}

func (m Mode) isCautious() bool { return m == Cautious || m == Termwise }

// New parses a query and splits it for the default tenant, in the Plain mode. Its errors are of fault.KindInvalid or fault.KindLimit.
func New(p parser.Parser, text string, t Times) (*Query, error) { return Plain.Split(p, text, t) }

// Split is New in mode m.
func (m Mode) Split(p parser.Parser, text string, t Times) (*Query, error) {
	return m.SplitFor(tenant.Default.Scope(), p, text, t)
}

// SplitFor is Split for any tenants. Each leaf selects the stored series of one of them.
func (m Mode) SplitFor(tenants tenant.Scope, p parser.Parser, text string, t Times) (*Query, error) {
	expr, err := Parse(p, text)
	if err != nil {
		return nil, err
	}
	infos := map[*parser.Function]Info{}
	if err := joinInfos(expr, t, infos); err != nil {
		return nil, fault.Invalid("%w", err)
	}
	byTenant := tenantSplitter{tenants: tenants, mode: m}
	if expr, err = byTenant.separate(expr, text); err != nil {
		return nil, err
	}
	q := &Query{Text: text, Infos: infos, times: t, standIns: map[*parser.VectorSelector]int{}, adders: map[*parser.VectorSelector][]parser.Node{}}
	q.Pinned, q.Contextual = timeUse(expr)
	if expr, err = t.preprocess(expr); err != nil {
		return nil, fault.Invalid("%w", err)
	}
	if hasTinyStep(expr) {
		return nil, fault.Limit("the smallest step of a subquery is one millisecond")
	}
	q.HasSubquery, q.FromStart = subqueryUse(expr)
	q.FromStart, q.Ordered = q.FromStart || freezesParameter(expr), usesOrder(expr)
	s := splitter{q: q, lookback: t.Lookback, mode: m, known: map[string]int{}, noLeaf: map[parser.Expr]*scope{}}
	s.replaced, s.bucketless, s.marked = map[parser.Expr]parser.Expr{}, map[parser.Node]bool{}, map[*parser.VectorSelector]bool{}
	s.findBucketless(expr)
	q.Above = s.rewrite(expr, nil, t.Step > 0) // Rules and alerts send instants, and store or act on what they get.
	q.Joins, q.Sites = q.shardJoins(s.joins), s.sites()
	q.findUses()
	q.findNarrowings()
	q.findLimits()
	q.RanksLast = ranksLast(q.Above) && !q.NeedsSamples
	if q.NeedsSamples {
		q.Parameters = parameters(p, text)
		q.FromStart = q.FromStart || q.ForResets || q.Pinned // The engine turns an @ over raw samples into an offset from there.
	}
	if len(q.Parts) > MaxLeaves {
		return nil, fault.Limit("the query has %d different selectors; the limit is %d", len(q.Parts), MaxLeaves)
	}
	if err := byTenant.confine(q); err != nil {
		return nil, err
	}
	return q, nil
}

// PartOf reports whether e, a node of Above, stands for a leaf, and for which of Parts.
func (q *Query) PartOf(e parser.Expr) (int, bool) {
	vs, _ := e.(*parser.VectorSelector)
	i, ok := q.standIns[vs]
	return i, ok
}

// Stepwise reports whether each step of a range result depends only on that step's time and on the leaves' earlier
// samples, so that a range may be evaluated in pieces.
func (q *Query) Stepwise() bool { return !q.Pinned && !q.Contextual && !q.FromStart && !q.NeedsSamples }

// Parse parses a query within MaxTokens, MaxDepth and pattern.MaxExcess. Its errors are as New's.
func Parse(p parser.Parser, text string) (parser.Expr, error) {
	if len(text) > MaxTokens && countTokens(text) > MaxTokens {
		return nil, fault.Limit("the query has more than %d tokens", MaxTokens)
	}
	var patterns pattern.Tally
	expr, err := patterns.ParseExpr(p, pattern.Factor(text))
	if fault.KindOf(err) == fault.KindLimit {
		return nil, err
	} else if err != nil {
		return nil, fault.Invalid("%w", namingOurFlag(err))
	}
	if deeperThan(expr, MaxDepth) {
		return nil, fault.Limit("the query nests more than %d expressions deep", MaxDepth)
	}
	return expr, patterns.AddCalls(expr)
}

// namingOurFlag says how to turn on an experimental function. Prometheus' parser names the flag only for an experimental
// aggregation, and ours is spelled the same.
func namingOurFlag(err error) error {
	if strings.Contains(err.Error(), "parse error: function \"") && strings.HasSuffix(err.Error(), `" is not enabled`) {
		return fmt.Errorf("%w; start the gateways with --enable-feature=promql-experimental-functions", err)
	}
	return err
}

func countTokens(text string) (n int) {
	var item parser.Item
	for lex := parser.Lex(text); n <= MaxTokens && item.Typ != parser.EOF && item.Typ != parser.ERROR; n++ {
		lex.NextItem(&item)
	}
	return n
}

func deeperThan(n parser.Node, depth int) bool {
	for child := range parser.ChildrenIter(n) {
		if depth == 1 || deeperThan(child, depth-1) {
			return true
		}
	}
	return false
}

// timeUse reports whether expr has an @ modifier, and whether it refers to the query's own start, end or step.
func timeUse(expr parser.Expr) (pinned, contextual bool) {
	at := func(ts *int64, startOrEnd parser.ItemType) {
		pinned = pinned || ts != nil || startOrEnd != 0
		contextual = contextual || startOrEnd != 0
	}
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.VectorSelector:
			at(n.Timestamp, n.StartOrEnd)
			contextual = contextual || usesContext(n.OriginalOffsetExpr)
		case *parser.MatrixSelector:
			contextual = contextual || usesContext(n.RangeExpr)
		case *parser.SubqueryExpr:
			at(n.Timestamp, n.StartOrEnd)
			contextual = contextual || usesContext(n.OriginalOffsetExpr) || usesContext(n.RangeExpr) || usesContext(n.StepExpr)
		case *parser.Call:
			name := n.Func.Name
			contextual = contextual || name == "start" || name == "end" || name == "step" || name == "range"
		}
		return nil
	})
	return pinned, contextual
}

// freezesParameter reports whether the engine evaluates a parameter that may vary at the first step only. It does so
// where the aggregation's operand does not vary.
func freezesParameter(expr parser.Expr) (frozen bool) {
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		if agg, ok := node.(*parser.AggregateExpr); ok && agg.Param != nil && agg.Param.Type() == parser.ValueTypeScalar {
			_, constant := Constant(agg.Param)
			frozen = frozen || (!constant && slices.ContainsFunc(path, func(n parser.Node) bool {
				_, once := n.(*parser.StepInvariantExpr)
				return once
			}))
		}
		return nil
	})
	return frozen
}

func usesOrder(expr parser.Expr) (uses bool) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.AggregateExpr:
			uses = uses || n.Op == parser.TOPK || n.Op == parser.BOTTOMK || n.Op == parser.LIMITK
		case *parser.BinaryExpr:
			uses = uses || n.Op == parser.LOR
		case *parser.Call:
			uses = uses || strings.HasPrefix(n.Func.Name, "sort")
		}
		return nil
	})
	return uses
}

func ranksLast(above parser.Expr) bool {
	agg, ok := unparen(above).(*parser.AggregateExpr)
	if !ok || (agg.Op != parser.TOPK && agg.Op != parser.BOTTOMK) {
		return false
	}
	return !agg.Without && len(agg.Grouping) == 0 && !usesOrder(agg.Param) && !usesOrder(agg.Expr)
}

// findLimits looks for limitk. A leaf's series are sorted, so each piece of a range chooses alike among those. The order of
// any other operand depends on the step at which each series first appears.
func (q *Query) findLimits() {
	parser.Inspect(q.Above, func(node parser.Node, _ []parser.Node) error {
		if agg, ok := node.(*parser.AggregateExpr); ok && agg.Op == parser.LIMITK {
			_, isLeaf := q.PartOf(unparen(agg.Expr))
			q.TakesFirst = true
			q.FromStart = q.FromStart || !isLeaf
		}
		return nil
	})
}

// subqueryUse reports whether expr has a subquery, and whether one lies inside another whose step is longer than its range.
// It then runs, and can fail or warn, all the way from one of those steps to the next, but only if the range reaches both.
func subqueryUse(expr parser.Expr) (has, inGaps bool) {
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		if _, ok := node.(*parser.SubqueryExpr); ok {
			has, inGaps = true, inGaps || slices.ContainsFunc(path, func(n parser.Node) bool {
				outer, ok := n.(*parser.SubqueryExpr)
				return ok && subqueryScope(nil, outer).step > outer.Range.Milliseconds()
			})
		}
		return nil
	})
	return has, inGaps
}

func hasTinyStep(expr parser.Expr) (has bool) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		sub, ok := node.(*parser.SubqueryExpr)
		has = has || (ok && sub.Step != 0 && sub.Step < time.Millisecond)
		return nil
	})
	return has
}

func usesContext(e parser.Expr) bool {
	d, _ := e.(*parser.DurationExpr)
	return d != nil && (d.Op == parser.STEP || d.Op == parser.RANGE || usesContext(d.LHS) || usesContext(d.RHS))
}

// Part is one leaf of a query, with the times at which the query needs it.
type Part struct {
	Leaf *leaf.Leaf
	// Asked is Leaf with the names and labels that the query has, in place of the stored ones.
	Asked *leaf.Leaf
	// Expr is the piece of the query that the leaf replaces, for the positions of annotations.
	Expr parser.Expr
	// Use is set if the leaf's groups are by source, and the query needs little of each.
	Use leaf.Use
	// Rests is set for a sum whose groups are only added up further. Read it as partial.Table.WithRests describes, or it is rounded twice.
	Rests bool

	scope   *scope
	offset  int64
	at      *int64
	margins *margins // only of leaf.Samples
	// isPushed says that the query has Expr's aggregation further up, so Prometheus applies it only to the series that get there.
	isPushed bool
}

// Grids returns, for a query evaluated on root, the times at which the leaf is read and the equally many times at
// which the expression above it expects those values.
func (p *Part) Grids(root leaf.Grid) (read, use leaf.Grid) {
	if p.margins != nil {
		read = p.runs(root)
		return read, read
	}
	use = p.scope.grid(root)
	read = use
	if p.at != nil {
		read.Start = *p.at // The scope of a pinned leaf has at most one time.
	}
	read.Start -= p.offset
	return read, use
}

// Delay is the least time by which a step of a Stepwise query follows any sample that it reads through this leaf. It
// is the sum of the offsets, so it may be negative.
func (p *Part) Delay() int64 {
	delay := p.offset
	for s := p.scope; s != nil; s = s.parent {
		delay += s.offset
	}
	return delay
}
