package history

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/ruleset"
)

// view hides from a rule the samples that were not stored yet when it would have run. Most rules cannot reach any.
type view struct {
	rule *ruleset.Rule
	unit *unit
	// These are the rules of its group that it reads up to its own time. Live, only the earlier ones have written by then.
	earlier, later []*ruleset.Rule
	readsAhead     bool // an alerting rule, by a negative offset or by @. A recording rule's repair sees those samples.
}

func (v *view) add(w ruleset.Window, sources []*ruleset.Rule) {
	if w.End < 0 && !w.Pinned {
		return
	}
	v.readsAhead = v.readsAhead || (w.End > 0 && v.rule.Alerting)
	for _, source := range sources {
		if source.Precedes(v.rule) {
			v.earlier = append(v.earlier, source)
		} else if source.Group == v.rule.Group {
			v.later = append(v.later, source)
		}
	}
}

// isAmbiguous reports whether a stored series could be of an earlier rule as well as of a later one.
func (v *view) isAmbiguous() bool {
	twins := map[string]bool{}
	for _, r := range v.earlier {
		twins[r.Name] = twins[r.Name] || r.HasTwin
	}
	return slices.ContainsFunc(v.later, func(r *ruleset.Rule) bool { return r.HasTwin && twins[r.Name] })
}

// prepare returns what evaluates the rule for a batch. If there is something to hide, each time takes a query of its own.
func (v *view) prepare(b *batch) (*eval.Evaluator, eval.Task) {
	hides := len(v.later) > 0 || v.readsAhead
	displaced := v.unit.displacedIn(b)
	if !hides && len(displaced) == 0 {
		return &b.Evaluator, taskOf(v.rule, b.Span)
	}
	e := b.Evaluator
	e.Query = func(ctx context.Context, q eval.Query) (parser.Value, error) {
		q.Visible = &viewAt{v, q.End, displaced} // The engine compares requests.
		return b.Query(ctx, q)
	}
	rule := *v.rule
	rule.Stepwise = rule.Stepwise && !hides
	return &e, taskOf(&rule, b.Span)
}

// viewAt is the view of one query.
type viewAt struct {
	*view
	at        int64
	displaced []*unit
}

func (v viewAt) Reach() int64 {
	if len(v.displaced) == 0 {
		return 0
	}
	return displacement
}

func (v viewAt) Of(s promql.Series) promql.Series {
	for _, source := range v.displaced {
		if source.mayOwn(s.Metric) {
			s, _ = putBack(s, grids{source.grid})
		}
	}
	return partOf(s, Stretch{From: earliest, To: v.until(s.Metric)})
}

// until returns the time of the last sample of a series that the evaluation can see.
func (v viewAt) until(series labels.Labels) int64 {
	owns := func(r *ruleset.Rule) bool { return r.MayOwn(series) }
	switch {
	case slices.ContainsFunc(v.later, owns):
		return v.at - 1
	case !v.rule.Alerting:
		return latest
	case slices.ContainsFunc(v.earlier, owns):
		return v.at
	}
	return v.at + v.rule.Group.Offset
}
