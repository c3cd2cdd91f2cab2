package engine

import (
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/split"
	"harborline.example/tidemark/internal/tenant"
)

// A Shape is a summary that a query would earn by repeating.
type Shape struct {
	Leaf   *leaf.Leaf
	Window plan.Window
}

// Footprint is what an operator's command about a query applies to.
type Footprint struct {
	Owner  plan.Owner
	Shapes []Shape // of the leaves that it reads
	Others []Shape // of those that it would read with other data
}

// Footprint splits a query as Query does. The data decides between the splits, and gives the values of parameters. So until look
// ends it evaluates the parameters and the last step, as no demand. After that it goes by what this gateway remembers.
func (e *Engine) Footprint(look context.Context, req Request) (f Footprint, err error) {
	if req.scope, err = e.cfg.Tenants.Of(look); err != nil {
		return f, err
	}
	req.Exact = true
	req.Streamed = false
	req.TakesView = false
	req.Dashboard = ""
	if err = e.addShapes(look, &f, req); err == nil {
		f.Owner, err = e.ownerOf(req.scope, req.Query)
	}
	return f, err
}

func (e *Engine) addShapes(look context.Context, f *Footprint, req Request) error {
	q, req, err := e.prepare(req)
	if err != nil {
		return err
	}
	mode, texts := q.mode, e.settledTexts(look, q, req)
	if texts == nil && look.Err() == nil && len(q.Parts) > 0 {
		last := req
		last.Start = gridOf(req).End()
		r := run{e: e, req: last, memory: account{e: e}, arrived: e.cfg.Now()}
		if r.q, err = e.split(last, mode); err != nil {
			return err
		}
		if out, err := r.answer(look); err == nil { // A query that fails may be steered too.
			mode = out.q.mode
		}
	}
	for m := split.Bold; m <= max(split.Unmarked, mode); m++ { // Unless it reads a sum's terms, their leaf is that of another query.
		switch other, err := e.split(req, m); {
		case m != mode && err != nil:
		case err != nil:
			return err
		case m == mode && texts == nil:
			if err := other.check(req); err != nil {
				return err
			}
			f.Shapes = append(f.Shapes, e.shapesOf(other, req)...)
		default:
			f.Others = append(f.Others, e.shapesOf(other, req)...)
		}
	}
	for _, p := range q.Parameters {
		texts = append(texts, p.Expr)
	}
	for _, req.Query = range texts {
		if err := e.addShapes(look, f, req); err != nil {
			return err
		}
	}
	return nil
}

// settledTexts returns the query with each set of values that its parameters have in the range, or nil if it reads samples instead.
func (e *Engine) settledTexts(look context.Context, q *query, req Request) (texts []string) {
	if len(q.Parameters) == 0 || look.Err() != nil || e.drift.Get(driftKey{req.scope, req.Query, req.Step}, e.cfg.Now()).goesOn(e.cfg.Now()) {
		return nil
	}
	params, _ := e.parametersOf(look, q, req)
	if params == nil {
		return nil
	}
	stretches := stretchesOf(req, params)
	if !q.settlesOn(req, stretches) {
		return nil
	}
	for _, s := range stretches {
		text, _ := q.With(s.values)
		texts = append(texts, text)
	}
	return texts
}

func (e *Engine) shapesOf(q *query, req Request) (shapes []Shape) {
	root := gridOf(req)
	now := e.onNodes(e.cfg.Now())
	for _, part := range q.Parts {
		grid, _ := part.Grids(root)
		course := q.Course(part, root)
		windows := e.cfg.Demand.Windows(root, grid, course, now)
		if course.Pinned && grid.End() <= now {
			windows = windows[:1]
		}
		// A subquery that has no step in the range at present will have some once that slides.
		if w := windows[len(windows)-1]; grid.N > 0 || (grid.Step > 0 && w.Until == 0) {
			shapes = append(shapes, Shape{part.Leaf, w})
		}
	}
	return shapes
}

// ownerOf is the same for texts that differ in spacing, comments, units, outer parentheses, or the order of labels.
func (e *Engine) ownerOf(scope tenant.Scope, text string) (plan.Owner, error) {
	expr, err := split.Parse(e.parser, text)
	if err != nil {
		return 0, err
	}
	for paren, ok := expr.(*parser.ParenExpr); ok; paren, ok = expr.(*parser.ParenExpr) {
		expr = paren.Expr
	}
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.AggregateExpr:
			slices.Sort(n.Grouping)
		case *parser.BinaryExpr:
			if m := n.VectorMatching; m != nil {
				slices.Sort(m.MatchingLabels)
				slices.Sort(m.Include)
			}
		}
		return nil
	})
	return plan.Owner(xxhash.Sum64String(scoped(scope, expr.String()))), nil
}

type ownerKey struct {
	scope tenant.Scope
	text  string
}

// forbids reports whether an operator has forbidden a text. The plan lists the leaves that it had then, and the data can give it others.
func (e *Engine) forbids(req Request) bool {
	p := e.cfg.Source.Plan()
	if p == nil || len(p.Policy.Forbidden) == 0 {
		return false
	}
	now := e.cfg.Now()
	key := ownerKey{req.scope, req.Query}
	owner := e.owners.Get(key, now)
	if owner == 0 {
		owner, _ = e.ownerOf(key.scope, key.text) // It has been parsed before.
		e.owners.Put(key, owner, int64(128+len(key.scope)+len(key.text)), now)
	}
	return p.Policy.ForbidsQuery(owner)
}

// steeredEarlier returns the split without samples, if the run reads those only for the warning about counter resets, and an earlier
// release has pinned or forbidden a leaf that the query had in their place.
func (r *run) steeredEarlier() *query {
	if !r.q.ForResets || r.lenient || r.req.Exact {
		return nil
	}
	q, err := r.e.split(r.req, split.Unmarked)
	if err != nil {
		return nil
	}
	earlier := func(by plan.Owners) bool { return by.OrEarlier().Has(plan.Earlier) }
	for _, m := range q.MarkedLeaves() {
		part := q.Parts[m.Part]
		cover, _ := part.Grids(r.want)
		if i := r.p.Policy.FindForbid(part.Leaf); (i >= 0 && earlier(r.p.Policy.Forbidden[i].By)) ||
			slices.ContainsFunc(r.p.Candidates(part.Leaf, cover, r.e.onNodes(r.now)), func(s *plan.Summary) bool { return s.Pinned && earlier(s.PinnedBy) }) {
			return q
		}
	}
	return nil
}

// record counts a leaf as demand. Of a forbidden query only the forbidden leaves count, for which the plan's report says why they miss.
func (e *Engine) record(req Request, o demand.Observation) {
	if !req.forbidden || e.cfg.Source.Plan().Policy.Forbids(o.Leaf) {
		e.cfg.Demand.Record(o)
	}
}
