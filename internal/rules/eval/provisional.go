package eval

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

const (
	// provideFor is how long one task may spend on provisional results. Its group's other rules wait meanwhile.
	provideFor = 5 * time.Second
	// pointBytes is what a float sample takes in a slice that grows.
	pointBytes = 24
)

// Source is a recording rule that an alerting rule reads, directly or not.
type Source struct {
	Rule *ruleset.Rule // as the Index has it
	Done int64         // its results up to that time are stored
	Last Recording     // as of Done
}

// Provisional holds the results that some recording rules cannot store, for one alerting rule. It evaluates each rule at its own
// times, and queries find the results among the stored samples. So the alert's query stays as it is, and gives what it will give
// once they are stored. The zero value is empty.
type Provisional struct {
	// Replaces says that the rules have stored wrong results after Source.Done, which queries must not see.
	Replaces bool
	// Afford is asked for the memory of each result. Its errors must be Transient.
	Afford func(bytes int64) error

	query string // of the alerting rule
	rules []provided
}

// provided is the results of one rule after storedUntil. A query that has been cancelled may still read series, so each change makes a copy.
type provided struct {
	Source
	form        *ruleset.Rule // what is evaluated
	storedUntil int64         // the time of a sample
	series      map[uint64]promql.Series
	bytes       int64
}

func (r provided) nextSample() int64 { return r.Rule.Group.Grid.After(r.Done) - r.Rule.Group.Offset }

// Bytes estimates the memory that the results take. p may be nil.
func (p *Provisional) Bytes() (total int64) {
	if p == nil {
		return 0
	}
	for _, r := range p.rules {
		total += r.bytes
	}
	return total
}

// Provide evaluates the sources that are behind, as far as a task of their reader needs. It returns the first times of that task
// which have all results, or a Transient error if there are none. index gives the sources their views.
func (p *Provisional) Provide(ctx context.Context, e *Evaluator, task Task, index ruleset.Index, sources []Source, now int64) (schedule.Span, error) {
	g := task.Rule.Group
	p.follow(index, task.Rule, sources)
	windows := task.Rule.Windows()
	for _, s := range sources {
		windows = append(windows, s.Rule.Windows()...)
	}
	p.forget(task, windows)
	var err error
	for began := time.Now(); ; {
		r := p.next(task.Span.Last()-g.Offset, now)
		if r == nil {
			return task.Span, nil
		}
		if err == nil && time.Since(began) < provideFor {
			err = p.step(ctx, e, r, windows)
			continue
		}
		span := g.Grid.Span(task.Span.At(-1), r.nextSample()-1+g.Offset, task.Span.N)
		if span.N > 0 {
			return span, nil
		}
		return span, probeError(cmp.Or(err, fault.Refused("still evaluating the rule %q, which cannot store its results", r.Rule.Name)))
	}
}

// follow keeps the results of the sources that have not stored as many by now. After an edit it keeps none, since the rules may
// select other series.
func (p *Provisional) follow(index ruleset.Index, reader *ruleset.Rule, sources []Source) {
	isEdited := p.query != reader.Query || !slices.EqualFunc(p.rules, sources, func(r provided, s Source) bool { return r.Rule == s.Rule })
	if isEdited {
		p.query = reader.Query
		p.rules = make([]provided, len(sources))
	}
	for i, s := range sources {
		if isEdited || p.rules[i].Done <= s.Done {
			p.rules[i] = provided{Source: s, form: index.WithView(s.Rule.InHindsight()), storedUntil: s.Done - s.Rule.Group.Offset}
		}
	}
}

// forget drops the results that no window can reach any more. The reader may look back over its `for`.
func (p *Provisional) forget(task Task, windows []ruleset.Window) {
	oldest := task.Span.First - task.Rule.Group.Offset - task.Rule.For
	for _, r := range p.rules {
		oldest = min(oldest, r.nextSample())
	}
	keptAfter := oldest
	for _, w := range windows {
		if w.Pinned {
			return
		}
		keptAfter = min(keptAfter, oldest+w.Start-1)
	}
	for i := range p.rules {
		r := &p.rules[i]
		kept := make(map[uint64]promql.Series, len(r.series))
		r.bytes = 0
		for hash, s := range r.series {
			s = withoutSamples(s, func(t int64) bool { return t <= keptAfter })
			if len(s.Floats)+len(s.Histograms) > 0 {
				kept[hash] = s
				r.bytes += resultBytes + int64(s.Metric.ByteSize()) + samplesBytes(s)
			}
		}
		r.series = kept
	}
}

// next returns the rule with the earliest result that is due and dated up to some time, or nil. At one time, a group's rules go in
// their order, and otherwise those that are further upstream go first.
func (p *Provisional) next(until, now int64) (first *provided) {
	for i := range p.rules {
		r := &p.rules[i]
		at := r.nextSample()
		if at > until || at+r.Rule.Group.WrittenOffset() > now {
			continue
		}
		if first == nil || at < first.nextSample() || (at == first.nextSample() && !first.Rule.Precedes(r.Rule)) {
			first = r
		}
	}
	return first
}

// step evaluates a rule's next time. It keeps only the series that some window selects, since many alerts differ only in a filter.
func (p *Provisional) step(ctx context.Context, e *Evaluator, r *provided, windows []ruleset.Window) error {
	isUnread := func(series labels.Labels) bool {
		return !slices.ContainsFunc(windows, func(w ruleset.Window) bool { return labels.Selector(w.Matchers).Matches(series) })
	}
	span := r.Rule.Group.Grid.Span(r.Done, math.MaxInt64/2, 1)
	res, err := p.Evaluator(e).Record(ctx, Task{Rule: r.form, Span: span}, r.Last)
	if err != nil {
		return err
	}
	series := make(map[uint64]promql.Series, len(r.series))
	maps.Copy(series, r.series)
	var bytes int64
	for _, result := range slices.Concat(res.Output.Samples, res.Output.Stale) {
		if isUnread(result.Metric) {
			continue
		}
		hash := result.Metric.Hash()
		s, isKnown := series[hash]
		if !isKnown {
			s.Metric = result.Metric
			bytes += resultBytes + int64(s.Metric.ByteSize())
		}
		s.Floats = append(s.Floats, result.Floats...)
		s.Histograms = append(s.Histograms, result.Histograms...)
		series[hash] = s
		bytes += samplesBytes(result)
	}
	if err := p.Afford(bytes); err != nil {
		return err
	}
	r.series = series
	r.bytes += bytes
	r.Done = span.First
	r.Last = Recording{Series: SeriesSet{}, At: res.After.At}
	for hash, series := range res.After.Series {
		if series.IsEmpty() || !isUnread(series) {
			r.Last.Series[hash] = series
		}
	}
	return nil
}

func samplesBytes(s promql.Series) int64 {
	bytes := pointBytes * (len(s.Floats) + len(s.Histograms))
	for _, p := range s.Histograms {
		bytes += p.H.Size()
	}
	return int64(bytes)
}

func withoutSamples(s promql.Series, isHidden func(t int64) bool) promql.Series {
	s.Floats = slices.DeleteFunc(slices.Clone(s.Floats), func(p promql.FPoint) bool { return isHidden(p.T) })
	s.Histograms = slices.DeleteFunc(slices.Clone(s.Histograms), func(p promql.HPoint) bool { return isHidden(p.T) })
	return s
}

// Evaluator returns one whose queries see the results that p has now.
func (p *Provisional) Evaluator(e *Evaluator) *Evaluator {
	byMetric := map[string][]provided{}
	for _, r := range p.rules {
		if len(r.series) > 0 || p.Replaces {
			byMetric[r.Rule.Name] = append(byMetric[r.Rule.Name], r)
		}
	}
	if len(byMetric) == 0 {
		return e
	}
	replaces := p.Replaces
	seeing := *e
	seeing.Query = func(ctx context.Context, q Query) (parser.Value, error) {
		hiding, _ := q.Visible.(*ruleset.View)
		q.Visible = &provisionalView{byMetric, replaces, hiding}
		q.Live = false
		return e.Query(ctx, q)
	}
	return &seeing
}

// provisionalView adds provisional results to the stored samples.
type provisionalView struct {
	byMetric map[string][]provided
	replaces bool
	hiding   *ruleset.View // the query's own, or nil
}

func (*provisionalView) Reach() int64 { return 0 }

// Metrics returns those that the view changes.
func (v *provisionalView) Metrics() []string {
	metrics := slices.Collect(maps.Keys(v.byMetric))
	if v.hiding != nil {
		metrics = append(metrics, v.hiding.Metrics()...)
	}
	slices.Sort(metrics)
	return slices.Compact(metrics)
}

// Added returns the series of a selector that have provisional results. They may have no stored sample.
func (v *provisionalView) Added(matchers []*labels.Matcher) (added []labels.Labels) {
	for _, rules := range v.byMetric {
		for _, r := range rules {
			for _, s := range r.series {
				if labels.Selector(matchers).Matches(s.Metric) {
					added = append(added, s.Metric)
				}
			}
		}
	}
	return added
}

func (v *provisionalView) Of(s promql.Series) promql.Series {
	rules := v.byMetric[s.Metric.Get(model.MetricNameLabel)]
	for _, r := range rules {
		if v.replaces && r.Rule.MayOwn(s.Metric) {
			s = withoutSamples(s, func(t int64) bool { return t > r.storedUntil && isSampleTime(r.Rule.Group, t) })
		}
	}
	for _, r := range rules {
		results := r.series[s.Metric.Hash()]
		s.Floats = merged(s.Floats, results.Floats, func(p promql.FPoint) int64 { return p.T })
		s.Histograms = merged(s.Histograms, results.Histograms, func(p promql.HPoint) int64 { return p.T })
	}
	if v.hiding != nil {
		return v.hiding.Of(s)
	}
	return s
}

// merged keeps the first of two points at one time, as the store would.
func merged[P any](first, second []P, timeOf func(P) int64) []P {
	if len(second) == 0 {
		return first
	}
	all := slices.Concat(first, second)
	slices.SortStableFunc(all, func(a, b P) int { return cmp.Compare(timeOf(a), timeOf(b)) })
	return slices.CompactFunc(all, func(a, b P) bool { return timeOf(a) == timeOf(b) })
}
