package split

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/tenant"
)

// A tenantSplitter sees to it that each leaf selects the stored series of one tenant.
//
// For a read of the tenants a and b, it first rewrites rate(x[1m]) as
//
//	rate(x{__tenant_id__=~"a"}[1m]) or rate(x{__tenant_id__=~"b"}[1m])
//
// which has the same value. Those leaves are the tenants' own, and share their summaries.
type tenantSplitter struct {
	tenants tenant.Scope
	mode    Mode
	// addsSums says that it has turned a sum into a sum of each tenant's. That would hide a mix of floats and histograms.
	addsSums bool
}

// maxTenantTokens bounds a query's tokens times its tenants.
const maxTenantTokens = 10 * MaxTokens

// separate rewrites a parsed query, which it may modify.
func (s *tenantSplitter) separate(expr parser.Expr, text string) (parser.Expr, error) {
	if !s.tenants.IsSeveral() {
		return expr, nil
	}
	if n := len(s.tenants.Names(nil)); n*countTokens(text) > maxTenantTokens {
		return nil, fault.Limit("a query of %d tenants may have at most %d tokens", n, maxTenantTokens/n)
	}
	return s.rewrite(expr), nil
}

func (s *tenantSplitter) rewrite(e parser.Expr) parser.Expr {
	if selector := keepsTenants(e); selector != nil {
		return s.forEach(e, selector, parser.LOR)
	}
	switch n := e.(type) {
	case *parser.ParenExpr:
		n.Expr = s.rewrite(n.Expr)
	case *parser.UnaryExpr:
		n.Expr = s.rewrite(n.Expr)
	case *parser.SubqueryExpr:
		n.Expr = s.rewrite(n.Expr)
	case *parser.BinaryExpr:
		n.LHS = s.rewrite(n.LHS)
		n.RHS = s.rewrite(n.RHS)
	case *parser.AggregateExpr:
		s.rewriteAggregate(n)
	case *parser.Call:
		return s.rewriteCall(n)
	}
	return e
}

// rewriteAggregate aggregates each tenant first, where that gives the same value.
func (s *tenantSplitter) rewriteAggregate(n *parser.AggregateExpr) {
	inStages := slices.Contains([]parser.ItemType{parser.COUNT, parser.MIN, parser.MAX, parser.GROUP}, n.Op) || (n.Op == parser.SUM && s.mode == Bold)
	selector := keepsTenants(n.Expr)
	if !inStages || selector == nil || len(s.tenants.Names(selector.LabelMatchers)) <= 1 {
		n.Expr = s.rewrite(n.Expr)
		n.Param = s.rewrite(n.Param)
		return
	}
	each := *n
	if n.Without {
		each.Grouping = slices.DeleteFunc(slices.Clone(n.Grouping), func(name string) bool { return name == tenant.Label })
	} else {
		each.Grouping = append(slices.Clip(n.Grouping), tenant.Label)
	}
	n.Expr = s.forEach(&each, selector, parser.LOR)
	s.addsSums = s.addsSums || n.Op == parser.SUM
	if n.Op == parser.COUNT {
		n.Op = parser.SUM
	}
}

func (s *tenantSplitter) rewriteCall(n *parser.Call) parser.Expr {
	if n.Func.Name == "absent" || n.Func.Name == "absent_over_time" { // These make labels from their selector.
		if selector := selectorIn(n.Args[0]); selector != nil {
			return s.forEach(n, selector, parser.LAND)
		}
	}
	for i, arg := range n.Args {
		n.Args[i] = s.rewrite(arg)
	}
	return n
}

// forEach joins a copy of e for each tenant that its only selector allows.
func (s *tenantSplitter) forEach(e parser.Expr, selector *parser.VectorSelector, join parser.ItemType) (all parser.Expr) {
	asked := slices.Clip(selector.LabelMatchers)
	names := s.tenants.Names(asked)
	if len(names) <= 1 {
		return e
	}
	for _, name := range names {
		selector.LabelMatchers = append(asked, labels.MustNewMatcher(labels.MatchRegexp, tenant.Label, regexp.QuoteMeta(name))) //nolint:gocritic // asked has no spare room
		one := new(Query).bind(e, nil)
		if all == nil {
			all = one
		} else {
			all = &parser.BinaryExpr{Op: join, LHS: all, RHS: one, VectorMatching: &parser.VectorMatching{Card: parser.CardManyToMany}}
		}
	}
	return &parser.ParenExpr{Expr: all, PosRange: e.PositionRange()}
}

// selectorIn returns the instant or range selector that e is, or nil.
func selectorIn(e parser.Expr) *parser.VectorSelector {
	e = unparen(e)
	if ranged, ok := e.(*parser.MatrixSelector); ok {
		e = ranged.VectorSelector
	}
	selector, _ := e.(*parser.VectorSelector)
	return selector
}

// keepsTenants returns the only selector of a vector whose series each come from one tenant, and keep its label. Otherwise it
// returns nil.
func keepsTenants(e parser.Expr) *parser.VectorSelector {
	switch n := e.(type) {
	case *parser.VectorSelector:
		return n
	case *parser.ParenExpr:
		return keepsTenants(n.Expr)
	case *parser.UnaryExpr:
		return keepsTenants(n.Expr)
	case *parser.BinaryExpr:
		if isPlainScalar(n.LHS) {
			return keepsTenants(n.RHS)
		}
		if isPlainScalar(n.RHS) {
			return keepsTenants(n.LHS)
		}
	case *parser.AggregateExpr:
		if n.Param == nil && slices.Contains(n.Grouping, tenant.Label) != n.Without {
			return keepsTenants(n.Expr)
		}
	case *parser.Call:
		operands := slices.DeleteFunc(slices.Clone(n.Args), isPlainScalar)
		if len(operands) != 1 || n.Func.Name == "absent_over_time" {
			return nil
		}
		if operands[0].Type() == parser.ValueTypeMatrix || n.Func.Name == "timestamp" || n.Func.Name == "start_timestamp" {
			return selectorIn(operands[0])
		}
	}
	return nil
}

// isPlainScalar reports whether e is a scalar that reads no series.
func isPlainScalar(e parser.Expr) bool {
	return e.Type() == parser.ValueTypeScalar && len(parser.ExtractSelectors(e)) == 0
}

// confine turns the leaves of a split query into those of stored series.
func (s *tenantSplitter) confine(q *Query) error {
	for i, part := range q.Parts {
		if err := s.confinePart(part); err != nil {
			return err
		}
		if s.addsSums {
			q.assumptions = append(q.assumptions, assumption{part: i})
		}
	}
	// The shards would match stored labels against shown ones.
	isRenamed := func(name string) bool { return name == model.MetricNameLabel || s.tenants.StoredLabel(name) != name }
	if !s.tenants.ShowsStored() {
		q.Joins = slices.DeleteFunc(q.Joins, func(j Join) bool { return slices.ContainsFunc(slices.Concat(j.On, j.Include), isRenamed) })
	}
	return nil
}

func (s *tenantSplitter) confinePart(part *Part) error {
	part.Asked = part.Leaf
	selectors, err := s.tenants.Select(part.Asked.Matchers)
	if err != nil {
		return err
	}
	stored := *part.Asked
	stored.Matchers = selectors[0]
	if s.tenants.ShowsStored() && len(stored.Matchers) == len(part.Asked.Matchers) {
		return nil
	}
	stored.Grouping = slices.DeleteFunc(s.storedLabels(stored.Grouping), func(name string) bool { return name == noLabel })
	stored.Of = s.storedLabels(stored.Of)
	if len(selectors) == 1 {
		part.Leaf = leaf.New(stored)
		return nil
	}
	if stored.Op != leaf.Samples {
		return fmt.Errorf("internal error: the leaf %s is of several tenants", part.Asked)
	}
	// The engine fetches the samples that no leaf holds.
	stored.Matchers = s.tenants.Nothing()
	part.Leaf = leaf.New(stored)
	part.Asked = part.Leaf
	return nil
}

// noLabel takes the place of tenant.Label, which is the same throughout a leaf and is not stored.
const noLabel = "__tidemark_tenant__"

func (s *tenantSplitter) storedLabels(names []string) (stored []string) {
	for _, name := range names {
		if s.tenants.IsSeveral() {
			name = cmp.Or(s.tenants.StoredLabel(name), noLabel)
		}
		stored = append(stored, name)
	}
	return stored
}
