package repair

import (
	"context"
	"errors"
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

// A Pass repairs the first times of a stretch that State.Next has given.
type Pass struct {
	Cluster   Cluster
	Evaluator eval.Evaluator
	Unit      *Unit
	Timetable Timetable
	Times     Stretch // whose results must all be stored
	// Stored is the time up to which the unit has stored its results, or 0 if another text has taken over after Times.
	Stored   int64
	MaxSteps int
	Cursor   []byte // the State's

	// Latest is the unit's last stored result. Only the series' hashes count.
	Latest eval.Recording
	Tenant ruleset.Index
	Afford func(bytes int64) error // as in eval.Task
	// Owns reports whether this gateway has had the group ever since the pass was planned.
	Owns func() bool
}

// Outcome is what a Pass has done.
type Outcome struct {
	Until int64   // the times up to this one need no more repair
	Also  Stretch // a later time that does, since a series that the pass has added may end there

	Steps    int   // evaluations
	Samples  int   // that were revised
	Revision int   // the highest that was written
	Rejected error // why some revisions can never be stored
}

func (p Pass) span() schedule.Span { return p.Unit.grid.Span(p.Times.From-1, p.Times.To, p.MaxSteps) }

// Steps returns how many times the pass evaluates at most.
func (p Pass) Steps() int { return p.span().N }

// Skip returns the Outcome that gives up the pass's first time.
func (p Pass) Skip() Outcome { return Outcome{Until: min(p.span().First, p.Times.To)} }

// Run makes the pass. After an error the same times are still due. One that is not Transient would come again.
func (p Pass) Run(ctx context.Context) (Outcome, error) {
	span := p.span()
	if span.N == 0 {
		return Outcome{Until: p.Times.To}, nil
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
	revisions, err := results.revisionsOf(stored, func(s *series, at int64) (bool, error) { return p.isOwn(ctx, s, at) })
	if err != nil {
		return Outcome{}, err
	}
	done := Outcome{Until: min(results.span.At(results.span.N)-1, p.Times.To), Steps: results.span.N}
	if ends := results.endsOfAdded(stored); len(ends) > 0 {
		next := results.next()
		done.Also = Stretch{next, next}
		if p.Times.To < next && next <= p.Stored { // Or `topk(1, load)` would show two series there until the next pass.
			revisions = append(revisions, ends...)
		}
	}
	if len(revisions) == 0 {
		return done, nil
	}
	return p.write(ctx, Stretch{span.First, results.span.Last()}, revisions, done)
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
	}
	return all, nil
}

// read returns what is stored at the unit's times, of the series that it may have written.
func (p Pass) read(ctx context.Context, selector []*labels.Matcher, in Stretch) (seriesByHash, error) {
	streams, err := p.Cluster.Streams(ctx, p.tenant(), selector, in)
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

// write first looks whether the evaluation may have lacked samples that were deleted or have expired since the State's last look.
func (p Pass) write(ctx context.Context, times Stretch, revisions []Stream, done Outcome) (Outcome, error) {
	revise := p.Cluster.Reviser(p.tenant())
	look := Look{Watch: Watch{Cursor: p.Cursor}}
	look.add(p.Unit, times)
	changes := p.Cluster.Look(ctx, p.tenant(), []Watch{look.Watch})[0]
	if changes.Err != nil {
		return Outcome{}, fault.Refused("looking for deletions: %v", changes.Err)
	}
	if changes.Deleting || len(look.removed(changes)) > 0 {
		return Outcome{}, errDeleted
	}
	if expired := look.expired(changes); !expired.IsEmpty() {
		return Outcome{Until: expired.To}, nil
	}
	if !p.Owns() {
		return Outcome{}, fault.Refused("another gateway has taken the group")
	}
	err := revise(ctx, revisions)
	if errors.Is(err, eval.ErrConflict) { // The next pass finds the revision that an earlier attempt has stored, and writes a higher one.
		return Outcome{}, fault.Refused("%v", err)
	}
	if err != nil && fault.KindOf(err) != fault.KindInvalid {
		return Outcome{}, err
	}
	done.Rejected = err
	for _, s := range revisions {
		done.Samples += len(s.Floats) + len(s.Histograms)
		done.Revision = max(done.Revision, s.Revision)
	}
	return done, nil
}
