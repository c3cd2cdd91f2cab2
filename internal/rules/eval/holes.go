package eval

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

const (
	// UsualLag is how long after its time a sample may come when nothing is wrong, in milliseconds.
	UsualLag = 15_000
	// holeStep is fine enough to show one missing scrape of a job that has one each second.
	holeStep = 500
	// holeFactor is how much longer than usual a gap must be to count as a hole.
	holeFactor = 1.4
)

// floorOf returns the time after which each series has a sample, if it was live when some senders were held up.
func floorOf(heldSince int64) int64 { return heldSince - UsualLag - maxScrapeInterval }

// trimAtHole returns the first times of a task that lie before any hole which a sender may yet fill.
//
// A series' newest sample does not show that the older ones have come. Each of vmagent's queues backs off by itself with the request
// that has failed, and the first to try again brings all the rest of the backlog.
func (e *Evaluator) trimAtHole(ctx context.Context, task Task, s Senders) (schedule.Span, error) {
	g := task.Rule.Group
	holes, err := e.findHoles(ctx, task, s)
	if err != nil {
		return schedule.Span{}, err
	}
	span := task.Span
	for _, h := range holes {
		span = g.Grid.Span(task.Span.At(-1), h.after+g.Offset, span.N)
	}
	if span.N == 0 {
		return span, fault.Refused("waiting for the last samples that %w", ErrHeld)
	}
	return span, nil
}

// hole is the first gap in the series of a job that is much longer than usual.
type hole struct {
	after int64 // the time of the sample before it
	usual int64 // the length of the job's gaps
}

// findHoles returns those that begin before a task's last time, while senders may yet fill them.
func (e *Evaluator) findHoles(ctx context.Context, task Task, s Senders) (holes []hole, _ error) {
	g := task.Rule.Group
	last := task.Span.Last() - g.Offset
	silence, ok := s.backingOff()
	// After so long an outage, the pause of all rules has outlasted any back-off.
	isLong := silence.Until-silence.Since > lookback
	if !ok || isLong || last <= silence.Since-UsualLag {
		return nil, nil
	}
	floor, until := floorOf(silence.Since), last+maxScrapeInterval
	for _, selector := range s.Index.Unrecorded(task.Rule) {
		text := fmt.Sprintf("min by (job) (%s)", e.latestAfter(g, selector, floor))
		q := Query{Group: g.Key, Text: text, Start: floor, End: min(until, s.Now), Step: holeStep}
		if s.look != nil && selectsUp(selector) { // The same for rules that have come to different times.
			q.End = s.Now
		}
		value, err := s.look.sharing(e, selector).Query(ctx, q)
		if Transient(err) {
			return nil, probeError(err)
		}
		jobs, _ := value.(promql.Matrix)
		for _, job := range jobs {
			if h, ok := firstHole(job.Floats, silence.Since-UsualLag, until); ok && h.after < last {
				holes = append(holes, h)
			}
		}
	}
	return holes, nil
}

// findHoled finds the series that have such a hole in what a rule has read during its `for`, up to a time.
// If that cannot be told, all have one, until senders have had their time to try again.
func (p *gapProbe) findHoled(ctx context.Context, at int64) *lackingSeries {
	r := p.rule
	holes, err := p.findHoles(ctx, Task{Rule: r, Span: r.Group.Grid.Span(at-1, at, 1)}, p.Senders)
	if err != nil {
		return &lackingSeries{untraced: true}
	}
	if len(holes) == 0 {
		return &lackingSeries{rule: r, hashes: map[string]map[uint64]bool{}}
	}
	usualOfJobs := slices.MinFunc(holes, func(a, b hole) int { return cmp.Compare(a.usual, b.usual) }).usual
	silence, _ := p.backingOff()
	queried := at - r.Group.Offset
	sinceUsual := queried - (silence.Since - UsualLag)
	found, err := p.findSeries(ctx, func(s ruleset.Selector) []timedQuery {
		oldest := func(window, offset int64) string {
			return fmt.Sprintf("max_over_time((time() - timestamp(%s))[%dms:%dms] offset %dms)", s, max(window, holeStep), holeStep, offset)
		}
		gap := oldest(min(sinceUsual, r.For+s.Range), 0)
		usual := fmt.Sprintf("(%s or %s * 0 + %.3f)", oldest(maxScrapeInterval, sinceUsual), gap, float64(usualOfJobs)/1000) // A young series has its job's.
		return []timedQuery{{fmt.Sprintf("%s > %s * %g + %g", gap, usual, holeFactor, holeStep/1000.), queried}}
	})
	if err != nil {
		return &lackingSeries{untraced: true}
	}
	return found
}

// firstHole finds where some series of a job first goes without a sample for much longer than usual, from usualUntil to until.
// Each point has the oldest of those series' latest times, in seconds.
func firstHole(oldest []promql.FPoint, usualUntil, until int64) (_ hole, ok bool) {
	usual, isKnown := usualGap(oldest, usualUntil)
	for _, p := range oldest {
		isLong := float64(ageAt(p)) > float64(usual)*holeFactor+holeStep
		if isKnown && isLong && usualUntil < p.T && p.T <= until {
			return hole{after: p.T - ageAt(p), usual: usual}, true
		}
	}
	return hole{}, false
}

// usualGap returns a job's longest gap up to some time. For a job that had no series by then, it returns the shortest since.
func usualGap(oldest []promql.FPoint, usualUntil int64) (usual int64, ok bool) {
	if len(oldest) > 0 && oldest[0].T <= usualUntil {
		for _, p := range oldest {
			if p.T <= usualUntil {
				usual = max(usual, ageAt(p))
			}
		}
		return usual, true
	}
	usual = math.MaxInt64
	for i := 1; i < len(oldest); i++ {
		if oldest[i].F > oldest[i-1].F {
			usual = min(usual, ageAt(oldest[i-1]))
		}
	}
	return usual, usual != math.MaxInt64
}

func ageAt(p promql.FPoint) int64 { return p.T - int64(math.Round(p.F*1000)) }

// CountStopped returns how many series of some selectors have no stale marker, and no sample since about the start of a silence.
func (e *Evaluator) CountStopped(ctx context.Context, looks *Looks, g *ruleset.Group, selectors []ruleset.Selector, since, now int64) (int, error) {
	l := looks.next(now) // It need not wait, since the next count makes up for an old answer.
	since = lookBefore(since)
	floor, stoppedBy := floorOf(since), since+UsualLag
	at := min(l.at, floor+lookback)
	more, err := e.standIns(ctx, g, selectors, since-UsualLag, l, map[string]bool{})
	if err != nil {
		return 0, err
	}
	count := 0
	for _, s := range slices.Concat(selectors, more) {
		text := fmt.Sprintf("count(timestamp(%s) > %.3f <= %.3f)", s, float64(floor)/1000, float64(stoppedBy)/1000)
		stopped, err := l.sharing(e, s).Vector(ctx, Instant(g, text, at))
		if err != nil && !Transient(err) { // Some series differ only in the metric's name. This also counts those with a marker.
			text = fmt.Sprintf("count(%s) - (count(%s) or vector(0))", sampledWithin(s, at-floor), sampledWithin(s, at-stoppedBy))
			stopped, err = e.Vector(ctx, Instant(g, text, at))
		}
		if err != nil {
			return 0, err
		}
		for _, sample := range stopped {
			count += int(sample.F)
		}
	}
	return count, nil
}
