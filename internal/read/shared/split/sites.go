package split

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/plan/leaf"
)

// A Site is a node of Above, as a place where annotations arise.
type Site struct {
	Node parser.Expr
	// Replaces is the piece of the query that a stand-in is for, and otherwise nil.
	Replaces parser.Expr
	// Bucketless is set where the engine has histograms without their buckets, as under histogram_count.
	Bucketless bool

	scope *scope
}

// Grid returns the times at which the engine evaluates s, when the query's are root.
func (s Site) Grid(root leaf.Grid) leaf.Grid { return s.scope.grid(root) }

// InRange reports whether the engine takes the evaluation of s for that of a range. end is the request's, and may lie
// after the last step of root.
func (s Site) InRange(root leaf.Grid, end int64) bool {
	g := s.Grid(root)
	switch in := s.scope; {
	case g.N == 0 || (in != nil && in.once):
		return false
	case in != nil && in.at != nil:
		end = *in.at - in.offset
	case in != nil:
		end = in.parent.grid(root).End() - in.offset
	}
	return g.Start != end
}

// SiteOf returns the index in Sites of a node of Above.
func (q *Query) SiteOf(node parser.Expr) int {
	return slices.IndexFunc(q.Sites, func(s Site) bool { return s.Node == node })
}

// EachSite visits the nodes of what Bind has returned, each with its index in Sites.
func EachSite(bound parser.Expr, visit func(site int, node parser.Expr)) {
	for i, s := range appendSites(nil, bound, nil) {
		visit(i, s.Node)
	}
}

// appendSites lists the nodes of e in the order in which the engine finishes them.
func appendSites(sites []Site, e parser.Expr, in *scope) []Site {
	var children []parser.Expr
	within := in
	switch n := e.(type) {
	case *parser.ParenExpr:
		children = append(children, n.Expr)
	case *parser.UnaryExpr:
		children = append(children, n.Expr)
	case *parser.StepInvariantExpr:
		children, within = append(children, n.Expr), &scope{parent: in, once: true}
	case *parser.SubqueryExpr:
		children, within = append(children, n.Expr), subqueryScope(in, n)
	case *parser.BinaryExpr:
		children = append(children, n.LHS, n.RHS)
	case *parser.AggregateExpr:
		children = append(children, n.Param, n.Expr)
	case *parser.Call:
		children = n.Args
		if i := slices.IndexFunc(n.Args, isA[*parser.SubqueryExpr]); i > 0 {
			children = slices.Concat(n.Args[i:i+1], n.Args[:i], n.Args[i+1:])
		}
	case nil, *parser.NumberLiteral, *parser.StringLiteral:
		return sites
	}
	for _, child := range children {
		sites = appendSites(sites, child, within)
	}
	return append(sites, Site{Node: e, scope: in})
}

func isA[T parser.Expr](e parser.Expr) bool {
	_, is := e.(T)
	return is
}

func (s *splitter) sites() []Site {
	sites := appendSites(nil, s.q.Above, nil)
	for i := range sites {
		site := &sites[i]
		site.Replaces = s.replaced[site.Node]
		if site.Replaces != nil {
			site.Bucketless = skipsBuckets(site.Replaces)
		} else {
			site.Bucketless = s.bucketless[site.Node]
		}
	}
	return sites
}
