package ruleset

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/rules/schedule"
)

// In Prometheus, a group with `query_offset: 1m` stores the sample of 12:00 at 12:01. So a rule of a group with no offset never
// sees that group's last minute. Here the rule may be evaluated much later, and a View hides that minute all the same.
// Otherwise its data would jump ahead and back around each fault, and a condition of 20 s could pass for one of 80 s.

// VisibleOffset returns the longest written offset of another group that hides nothing from the rule. An alert sees what it would
// in Prometheus. A recorded sample must become the query's answer, so a recording rule sees all that is due when it runs.
func (r *Rule) VisibleOffset() int64 {
	if r.Alerting {
		return r.Group.WrittenOffset()
	}
	return r.Group.Offset
}

// lagging is a group that a selector reads, and that has had a written offset.
type lagging struct {
	rules []*Rule  // those that the selector reads
	texts []*Group // oldest first
}

// WithView returns a copy of r that has a ViewAt the times when it needs one. The Index should know the replaced texts.
func (x Index) WithView(r *Rule) *Rule {
	viewing := *r
	viewing.lagging = nil
	for _, s := range x.selections(r, false) {
		s.findLagging.Do(func() { s.lagging = x.laggingOf(s.rules) })
		if len(s.lagging) > 0 {
			viewing.lagging = append(viewing.lagging, s.lagging)
		}
	}
	if viewing.lagging == nil {
		return r
	}
	return &viewing
}

func (x Index) laggingOf(sources []*Rule) (found []lagging) {
	replaced := map[Key][]*Group{}
	isListed := map[string]bool{}
	for _, source := range sources {
		if x.replaced != nil && !isListed[source.metric()] {
			isListed[source.metric()] = true
			for _, text := range x.replaced(source.metric()) {
				replaced[text.Key] = append(replaced[text.Key], text)
			}
		}
	}
	for len(sources) > 0 {
		g := sources[0].Group
		own := x.before(sources, x.ends[g.Key])
		sources = sources[len(own):]
		texts := slices.DeleteFunc(replaced[g.Key], func(text *Group) bool { return text.Since >= g.Since })
		slices.SortFunc(texts, func(a, b *Group) int { return cmp.Compare(a.Since, b.Since) })
		texts = append(slices.Compact(texts), g)
		if slices.ContainsFunc(texts, func(text *Group) bool { return text.WrittenOffset() > 0 }) {
			found = append(found, lagging{own, texts})
		}
	}
	return found
}

// storedUntil returns the time up to which Prometheus would have stored the group's samples, when its clock shows now.
func (l lagging) storedUntil(now int64) int64 {
	until := int64(math.MinInt64)
	for i, text := range l.texts {
		if i > 0 && text.Since > now {
			break
		}
		stored := now - text.WrittenOffset()
		if i+1 < len(l.texts) {
			stored = min(stored, l.texts[i+1].Since-text.Offset)
		}
		until = max(until, stored)
	}
	return until
}

// sampleAfter returns the first time after t at which some text of the group dates its samples.
func (l lagging) sampleAfter(t int64) int64 {
	first := int64(math.MaxInt64)
	for _, text := range l.texts {
		first = min(first, text.Grid.After(t+text.Offset)-text.Offset)
	}
	return first
}

// A View hides from one query the samples that other groups would not have stored yet in Prometheus.
type View struct {
	// Due is when the first of them may be stored.
	Due int64

	byMetric map[string][]hidden
}

// hidden is the samples of a rule after some time.
type hidden struct {
	rule  *Rule
	group lagging
	after int64
}

// eachHiding visits the groups that hide a sample from the rule's evaluation at a time of its grid.
func (r *Rule) eachHiding(at int64, visit func(l lagging, after int64)) {
	for _, groups := range r.lagging {
		for _, l := range groups {
			after := l.storedUntil(at - r.Group.Offset + r.VisibleOffset())
			if l.texts[0].Key != r.Group.Key && l.sampleAfter(after) <= at-r.Group.Offset {
				visit(l, after)
			}
		}
	}
}

// HasViewIn reports whether the rule has a ViewAt some time of a span.
func (r *Rule) HasViewIn(span schedule.Span) (found bool) {
	for i := 0; i < span.N && r.lagging != nil && !found; i++ {
		r.eachHiding(span.At(i), func(lagging, int64) { found = true })
	}
	return found
}

// ViewAt returns the View for a time of the rule's grid, or nil if nothing is hidden then.
func (r *Rule) ViewAt(at int64) (v *View) {
	r.eachHiding(at, func(l lagging, after int64) {
		if v == nil {
			v = &View{Due: math.MaxInt64, byMetric: map[string][]hidden{}}
		}
		v.Due = min(v.Due, l.sampleAfter(after)+l.texts[len(l.texts)-1].Offset)
		for _, source := range l.rules {
			h := hidden{source, l, after}
			v.byMetric[source.metric()] = append(v.byMetric[source.metric()], h)
			if source.Alerting {
				v.byMetric[ForStateMetric] = append(v.byMetric[ForStateMetric], h)
			}
		}
	})
	return v
}

// Metrics returns those that the view changes, in order.
func (v *View) Metrics() []string { return slices.Sorted(maps.Keys(v.byMetric)) }

// Approximated returns a query for some time that needs no View, since its selectors of the hidden metrics end where the samples do.
// That also cuts short a sender's series of such a metric, and a rate is extrapolated over less.
func (v *View) Approximated(query string, at int64) string {
	expr, err := parseExpr(query)
	if err != nil {
		return query
	}
	eachRead(expr, func(s *parser.VectorSelector, path []parser.Node) {
		name := nameMatcher(s.LabelMatchers)
		if name == nil || name.Type != labels.MatchEqual || len(v.byMetric[name.Value]) == 0 || s.Timestamp != nil {
			return
		}
		newest := slices.MaxFunc(v.byMetric[name.Value], func(a, b hidden) int { return cmp.Compare(a.after, b.after) })
		if by := time.Duration(at-newest.after)*time.Millisecond - s.OriginalOffset; by > 0 {
			endEarly(s, path, by)
		}
	})
	return pattern.Print(expr)
}

// Reach is 0, since no sample moves.
func (*View) Reach() int64 { return 0 }

// Of returns what the query sees of a series. A rule's samples are known by their times, so those of a sender stay.
func (v *View) Of(s promql.Series) promql.Series {
	for _, h := range v.byMetric[s.Metric.Get(model.MetricNameLabel)] {
		if !h.rule.MayOwn(s.Metric) {
			continue
		}
		isHidden := func(t int64) bool { return t > h.after && h.group.sampleAfter(t-1) == t }
		s.Floats = slices.DeleteFunc(slices.Clone(s.Floats), func(p promql.FPoint) bool { return isHidden(p.T) })
		s.Histograms = slices.DeleteFunc(slices.Clone(s.Histograms), func(p promql.HPoint) bool { return isHidden(p.T) })
	}
	return s
}
