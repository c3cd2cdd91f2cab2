package engine

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/suspect"
)

// report makes the answer from a pass whose value is the whole result, of which the cache gave the first steps.
func (r *run) report(p *pass, cachedSteps int) *outcome {
	out := &outcome{q: r.q, sources: p.Sources, Result: Result{
		Value: p.value, lenient: r.lenient,
		Trace: Trace{PlanVersion: p.version, ErrorBound: p.ErrorBound, Leaves: make([]LeafTrace, len(p.answers))},
	}}
	if len(p.notes) > 0 || !p.raised.Whole() {
		out.Warnings, out.Infos = p.raised.List(p.notes, r.req.Query)
	}
	floor := int64(math.MinInt64)
	var floors gather.Floors
	var suspects suspect.List
	for i := range p.answers {
		a := &p.answers[i]
		floors = floors.With(a.Floors)
		out.unsketchable = append(out.unsketchable, a.Unsketchable)
		t := LeafTrace{Expr: r.q.exprs[i], Path: PathExact, Shards: len(a.Positions), Series: a.Series, Samples: a.Samples, CachedSteps: cachedSteps}
		if a.Summary != nil {
			t.Path, t.Summary, t.Coverage = PathSummary, uint64(a.Summary.ID), coverage(a)
			r.q.leaves[i].lastHit.Store(r.now.UnixMilli())
			r.q.leaves[i].windows.add(a.Summary.Window)
		} else {
			t.Reason, t.unread = r.whyExact(i, a), hasNoStep(r.reads[i])
		}
		r.q.leaves[i].lastSource.Store(t.Summary)
		out.Trace.Leaves[i] = t
		suspects = suspects.With(a.Suspects...)
		if r.reads[i].Leaf.Op != leaf.Samples && a.Cover.Start-r.reads[i].Leaf.Reach+1 < a.Floor {
			floor = max(floor, a.Floor)
		}
	}
	if p.raw != nil {
		out.Trace.Leaves = append(out.Trace.Leaves, p.raw.fetches...)
		floor = max(floor, p.raw.floor)
		floors = floors.With(p.raw.floors)
		suspects = suspects.With(p.raw.suspects...)
	}
	out.Trace.Path = out.Trace.path()
	// Grafana shows only the last notice of each kind, so ours go last.
	if floor != math.MinInt64 {
		out.Warnings = append(out.Warnings, r.retentionWarning(floor))
		out.uneven = r.checkEven(floors)
	}
	if r.unmarked || r.marksUnused {
		out.Infos = append(out.Infos, resetsUnchecked)
	}
	if len(suspects) > 0 {
		out.Warnings = append(out.Warnings, suspects.Warning())
	}
	if p.ErrorBound > 0 {
		out.Infos = append(out.Infos, fmt.Sprintf("approximate: a sketch answered, with a relative error within %.2g%%; exact=true avoids sketches", 100*p.ErrorBound))
	}
	return out
}

// coverage keeps to times that JSON readers hold exactly, although a live summary's has no end.
func coverage(a *gather.Answer) *Coverage {
	return &Coverage{From: max(a.From, -1<<53), To: min(a.To, 1<<53)}
}

// hasNoStep reports whether there is nothing to read. A leaf of samples has no grid if there is too much.
func hasNoStep(rd gather.Read) bool { return rd.Cover.N == 0 && rd.Leaf.Op != leaf.Samples }

// path goes by the leaves that had anything to read.
func (t *Trace) path() string {
	summaries, read := 0, 0
	for _, l := range t.Leaves {
		if l.Path == PathSummary {
			summaries++
		}
		if !l.unread {
			read++
		}
	}
	return pathOf(summaries, read)
}

func pathOf(summaries, leaves int) string {
	switch summaries {
	case 0:
		return PathExact
	case leaves:
		return PathSummary
	}
	return PathMixed
}

// whyExact says why no summary answered leaf i, and after a semicolon what would change that.
func (r *run) whyExact(i int, a *gather.Answer) string {
	switch rd := &r.reads[i]; {
	case needsStepsAboveFloor(rd) || r.req.onlySamples:
		return "the range reaches past the tenant's retention; a summary may answer one that begins later"
	case r.req.Exact:
		return "the request asks for the exact path; without exact=true a summary may answer"
	case hasNoStep(*rd):
		return "no step of the subquery falls in the range; there is nothing to read"
	case rd.Cover.N == 0:
		return "the range is too long for a summary of samples; a shorter one can have one"
	case a.Miss.Summary != nil:
		return a.Miss.Why + "; " + a.Miss.Next
	case r.req.forbidden:
		return "no summary of this shape; an operator has forbidden one"
	default:
		return r.p.WhyNone(rd.Leaf, rd.Cover, r.e.onNodes(r.now))
	}
}

// Explain says how a query would be answered now. It asks shards only what they cover, and counts as no demand.
func (e *Engine) Explain(ctx context.Context, req Request) (*Explanation, error) {
	q, req, err := e.prepareFor(ctx, req)
	if err != nil {
		return nil, err
	}
	req.forbidden = e.forbids(req)
	r := run{e: e, q: q, req: req}
	if err := r.begin(ctx); err != nil {
		return nil, err
	}
	answers, version, err := e.gatherer.Leaves(ctx, r.m, r.p, gather.Query{Reads: r.reads, AttestOnly: true})
	if err != nil {
		return nil, err
	}
	out := &Explanation{Query: req.Query, PlanVersion: version, Leaves: make([]LeafExplanation, len(answers))}
	for i := range answers {
		out.Leaves[i] = r.explain(i, &answers[i])
	}
	unread := slices.DeleteFunc(r.reads, func(rd gather.Read) bool { return !hasNoStep(rd) })
	summaries := slices.DeleteFunc(answers, func(a gather.Answer) bool { return a.Summary == nil })
	out.Path = pathOf(len(summaries), len(out.Leaves)-len(unread))
	return out, nil
}

func (r *run) explain(i int, a *gather.Answer) LeafExplanation {
	x := LeafExplanation{
		Expr: r.q.exprs[i], Path: PathExact, Start: a.Cover.Start, End: a.Cover.End(), Step: a.Cover.Step,
		Shards: len(a.Positions), Misses: r.e.cfg.Demand.Misses(r.reads[i].Leaf),
	}
	if a.Summary != nil {
		x.Path, x.Summary, x.SummaryExpr, x.Coverage = PathSummary, uint64(a.Summary.ID), a.Summary.Leaf.Expr(), coverage(a)
		return x
	}
	x.Reason = r.whyExact(i, a)
	if cut := strings.LastIndex(x.Reason, "; "); cut >= 0 {
		x.Reason, x.Next = x.Reason[:cut], x.Reason[cut+2:]
	}
	if r.reads[i].Leaf.Op == leaf.Samples && len(r.q.Parameters) > 0 {
		x.Next = "unless the parameters change often, the query is answered as if it said their values; explain it with those"
	}
	return x
}
