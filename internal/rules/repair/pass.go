package repair

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

// passSamples ends a pass early, if its rule turns out to have far more series than the caller thought.
const passSamples = 500_000

var errDeleted = fault.Refused("a deletion has come between")

// A Pass repairs the first times of a stretch that State.First has given.
type Pass struct {
	Cluster   Cluster
	Evaluator eval.Evaluator
	Unit      *Unit
	Timetable Timetable
	Times     Stretch // whose results must all be stored
	Stored    int64   // the time up to which the unit has stored its results, by any text
	MaxSteps  int
	InOrder   bool   // The unit is an OrderedLoop, so the pass ends with the first time that it revises.
	Alone     bool   // No other pass runs meanwhile, so it may read as much as all could.
	Cursor    []byte // the State's

	// Latest is the unit's last stored result. Only the series' hashes count.
	Latest eval.Recording
	Tenant ruleset.Index
	Afford func(bytes int64) error // as in eval.Task
	// Owns reports whether this gateway has had the group ever since the pass was planned.
	Owns func() bool
}

// Outcome is what a Pass has done.
type Outcome struct {
	Done    Stretch   // the times that it is done with
	Expired Stretch   // those of them that have lost samples to retention
	Refused Stretches // those of them that must be tried again
	Refusal string
	Also    Stretch // a later time that needs a pass, since a series that this one has added may end there

	Steps   int             // evaluations
	Samples int             // that were revised
	Revised map[int]Stretch // holds their times, by the number of the revision
}

func (p Pass) span() schedule.Span { return p.Unit.grid.Span(p.Times.From-1, p.Times.To, p.MaxSteps) }

// Steps returns how many times the pass evaluates at most.
func (p Pass) Steps() int { return p.span().N }

// Refuse returns the Outcome that puts off the pass's first time.
func (p Pass) Refuse(why error) Outcome {
	first := Stretch{p.Times.From, min(p.span().At(1)-1, p.Times.To)}
	return Outcome{Done: first, Refused: Stretches{first}, Refusal: eval.ErrorText(why)}
}

// Run makes the pass. After an error the same times are still due. One that is not Transient would come again.
func (p Pass) Run(ctx context.Context) (Outcome, error) {
	span := p.span()
	if span.N == 0 {
		return Outcome{Done: p.Times}, nil
	}
	expired, err := p.lookForLosses(ctx, p.Times)
	if err != nil || !expired.IsEmpty() {
		return Outcome{Expired: expired}, err
	}
	// The revisions are numbered before the rule is evaluated. So if this gateway is paused, and another stores a newer result,
	// the older one conflicts with that instead of replacing it.
	stored, err := p.read(ctx, p.Unit.output(), Stretch{p.Timetable.latest(span.First - 1), p.Timetable.after(span.Last())})
	if err != nil {
		return Outcome{}, err
	}
	results, err := p.evaluate(ctx, span)
	if err != nil {
		return Outcome{}, err
	}
	revisions, err := p.compare(ctx, results, stored)
	if err != nil {
		return Outcome{}, err
	}
	done := Outcome{Done: Stretch{p.Times.From, min(results.span.At(results.span.N)-1, p.Times.To)}, Steps: results.span.N}
	done.Refused = results.refused.Within(done.Done)
	done.Refusal = eval.ErrorText(results.refusal)
	if ends := results.endsOfAdded(stored); len(ends) > 0 {
		next := results.next()
		done.Also = Stretch{next, next}
		if next <= p.Stored { // Or `topk(1, load)` would show two series there until the next pass.
			revisions = append(revisions, ends...)
		}
	}
	if len(revisions) == 0 {
		return done, nil
	}
	return p.write(ctx, revisions, done)
}

// compare returns the revisions that make queries show some results. It cuts off those of a loop that a revision outdates.
func (p Pass) compare(ctx context.Context, results *results, stored seriesByHash) ([]Stream, error) {
	isOwn := func(s *series, at int64) (bool, error) { return p.isOwn(ctx, s, at) }
	revisions, err := results.revisionsOf(stored, isOwn)
	if err != nil || !p.InOrder || len(revisions) == 0 {
		return revisions, err
	}
	var revised Stretch
	for _, s := range revisions {
		revised = revised.With(s.times())
	}
	results.span.N = int((revised.From-results.span.First)/results.span.Step) + 1
	return results.revisionsOf(stored, isOwn)
}

// evaluate may stop before the end of the span. Of two twins that give one series, the first counts.
func (p Pass) evaluate(ctx context.Context, span schedule.Span) (*results, error) {
	all := &results{span: span, timetable: p.Timetable, series: seriesByHash{}, failed: map[int64]bool{}}
	for _, r := range p.Unit.Rules {
		rule, adjust := p.Unit.prepare(r)
		e := p.Evaluator
		e.Query = func(ctx context.Context, q eval.Query) (parser.Value, error) {
			adjust(&q)
			return p.Evaluator.Query(ctx, q)
		}
		task := eval.Task{Rule: rule, Span: all.span, MaxSamples: passSamples, Afford: p.Afford}
		task.Span.First += r.Group.Offset
		res, err := e.Record(ctx, task, eval.Recording{})
		if err != nil {
			return nil, err
		}
		all.span.N = res.Steps
		for _, s := range res.Output.Samples {
			all.series.add(Stream{Series: s}, p.Timetable)
		}
		for _, at := range res.FailedAt {
			all.failed[at] = true
		}
		all.refused = all.refused.With(StepsAt(res.RefusedAt, span.Step)...)
		all.refusal = cmp.Or(all.refusal, res.Refusal)
	}
	return all, nil
}

// read returns what is stored at the unit's times, of the series that it may have written.
func (p Pass) read(ctx context.Context, selector []*labels.Matcher, in Stretch) (seriesByHash, error) {
	streams, err := p.Cluster.Streams(ctx, p.tenant(), selector, in, p.Alone)
	stored := seriesByHash{}
	for _, s := range streams {
		if p.Unit.mayOwn(s.Metric) {
			stored.add(s, p.Timetable)
		}
	}
	return stored, err
}

func (p Pass) tenant() string { return p.Unit.Rules[0].Group.Key.Namespace.Tenant }

// isOwn reports whether the unit has written a stored sample of a series that its new results lack. A sender may use the same
// metric and time. But a rule ends each of its series with a stale marker at one of its times, or still has it in its last result.
func (p Pass) isOwn(ctx context.Context, s *series, at int64) (bool, error) {
	if _, isLive := p.Latest.Series[s.labels.Hash()]; isLive {
		return true, nil
	}
	if p.sharesTimes(s.labels, at) {
		return false, nil
	}
	isProof := func(s *series) bool {
		last, isStored := s.samples[p.Latest.At]
		return s.isRevised || s.endsAfter(at) || (p.Latest.Unlisted && isStored && !last.isMarker())
	}
	if isProof(s) {
		return true, nil
	}
	var selector []*labels.Matcher
	s.labels.Range(func(l labels.Label) {
		selector = append(selector, labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value))
	})
	later, err := p.read(ctx, selector, Stretch{at, p.Latest.At})
	whole := later[s.labels.Hash()]
	return whole != nil && isProof(whole), err
}

// sharesTimes reports whether a rule of another group may have written a series at one of the unit's times.
func (p Pass) sharesTimes(series labels.Labels, at int64) bool {
	own := p.Unit.Rules[0]
	return slices.ContainsFunc(p.Tenant.Writers(own.Name, nil), func(r *ruleset.Rule) bool {
		g := r.Group
		return g.Key != own.Group.Key && g.Grid.Latest(at+g.Offset) == at+g.Offset && r.MayWrite(series)
	})
}

// lookForLosses returns those of some times whose windows or results have lost samples to retention. It fails if a deletion may
// have taken any since the State's last look.
func (p Pass) lookForLosses(ctx context.Context, times Stretch) (expired Stretch, _ error) {
	look := Look{Watch: Watch{Cursor: p.Cursor}}
	look.add(p.Unit, times)
	answers := p.Cluster.Look(ctx, p.tenant(), []Watch{look.Watch, {Selectors: look.Selectors, Until: math.MaxInt64}})
	lately, ever := answers[0], answers[1]
	if err := cmp.Or(lately.Err, ever.Err); err != nil {
		return Stretch{}, fault.Refused("looking for deletions: %v", err)
	}
	if lately.Deleting || len(look.removed(lately)) > 0 {
		return Stretch{}, errDeleted
	}
	return look.expired(ever), nil
}

// write first looks whether the evaluation may have lacked samples that were lost while it ran.
func (p Pass) write(ctx context.Context, revisions []Stream, done Outcome) (Outcome, error) {
	revise := p.Cluster.Reviser(p.tenant())
	expired, err := p.lookForLosses(ctx, done.Done)
	if err != nil || !expired.IsEmpty() {
		return Outcome{Expired: expired}, err
	}
	if !p.Owns() {
		return Outcome{}, fault.Refused("another gateway has taken the group")
	}
	err = revise(ctx, revisions)
	if errors.Is(err, eval.ErrConflict) { // The next pass finds the revision that an earlier attempt has stored, and writes a higher one.
		return Outcome{}, fault.Refused("%v", err)
	}
	if fault.KindOf(err) == fault.KindInvalid { // as at a quota
		done.Refused = Stretches{done.Done}
		done.Refusal = eval.ErrorText(err)
		return done, nil
	}
	if err != nil {
		return Outcome{}, err
	}
	done.Revised = map[int]Stretch{}
	for _, s := range revisions {
		done.Samples += len(s.Floats) + len(s.Histograms)
		done.Revised[s.Revision] = done.Revised[s.Revision].With(s.times())
	}
	return done, nil
}
