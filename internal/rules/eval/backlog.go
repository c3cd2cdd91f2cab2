package eval

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

const (
	// looksToGain is how many counts a backlog may take to gain ground. A sender at 1.1 times its usual rate gains a step in five.
	// One that is always late gains none, and must not stop a rule for good.
	looksToGain = 6
	// lookSlack is how late a count may come, in milliseconds, since a rule that waits pauses between its attempts.
	lookSlack = 10_000
)

// Backlog is what one rule remembers of its senders after an outage. The zero value knows nothing.
type Backlog struct {
	// The caller keeps these three for the rule's next owner.
	Closing Closing
	// MostClosing is that of the first evaluation of an alerting rule, which goes by most series.
	MostClosing Closing
	// AwaitedUntil is how long the rule waits at least, since a backlog has been gaining ground.
	AwaitedUntil int64

	counted map[int64]sampleCount // by the start of the outage
	wasLive map[string]bool       // as standIns takes it
}

// Closing is the time after all series have had recent samples again. A sender may then still lack the present.
type Closing struct {
	After int64 `json:"after"` // the end of the outage
	Lag   int64 `json:"lag"`   // the most that a sender may lack
	Until int64 `json:"until"` // As with the outage, senders get twice the stretch that they may lack.
	// Floor is the time up to which all series had come. One that ends before it is not waited for.
	Floor int64 `json:"floor,omitempty"`
	// Least is the least that they have lacked since. Each time that it falls, they get as long again.
	Least int64 `json:"least,omitempty"`
	// Reached is how far they had come at this owner's last look.
	Reached int64 `json:"-"`
}

// noteRecent begins the closing. If late samples have stopped coming, a sender may still lack those that were too new to count.
func (b *Backlog) noteRecent(ctx context.Context, p senderProbe, selectors []ruleset.Selector) {
	var uncounted int64
	if counted := b.counted[p.outage.Start]; counted.outage == p.outage && counted.stopped {
		uncounted = 3 * p.countStep()
		justBehind := func(s ruleset.Selector) string {
			return fmt.Sprintf("count(%s and %s)", p.silent(s), ruleset.ByName(sampledWithin(s, uncounted)))
		}
		if b.Closing.After == p.outage.End || p.checkSilent(ctx, justBehind) == nil {
			return
		}
	}
	b.Closing.begin(p, selectors, uncounted)
}

// begin does so once for each outage that has ended. A sender may lack at least lag.
func (c *Closing) begin(p senderProbe, selectors []ruleset.Selector, lag int64) {
	if p.outage.End != 0 && c.After == p.outage.End {
		return
	}
	for _, s := range selectors {
		lag = max(lag, recentFor(s, p.outage, p.present))
	}
	*c = Closing{After: p.outage.End, Lag: lag, Until: p.Now + 2*lag, Floor: p.present - lag, Least: lag}
}

// noteSilence begins or prolongs a closing while a silent gateway may have held up some senders.
func (b *Backlog) noteSilence(task Task, s Senders) {
	silence, ok := schedule.Lasting(s.Silences, s.Now)
	if !ok || silence.Until <= b.Closing.Until {
		return
	}
	if s.Now >= b.Closing.Until {
		b.Closing = Closing{After: b.Closing.After}
	}
	b.Closing.Until = silence.Until
	b.Closing.Floor = floorOf(silence.Since) - task.Rule.Group.Offset
}

// The share of a selector's series that may be behind.
const ofAll, ofMost = 0, 0.5

// trim returns the first times of a task that all but a share of the series have reached, while the closing lasts.
func (c *Closing) trim(ctx context.Context, e *Evaluator, task Task, s Senders, share float64) (schedule.Span, error) {
	g := task.Rule.Group
	if !c.isOpen(s.Now) || task.Span.Last()-g.Offset <= c.Floor {
		return task.Span, nil
	}
	reached := s.Now - g.Offset
	unrecorded := s.Index.Unrecorded(task.Rule)
	for _, selector := range recordedSelectors(task.Rule, unrecorded) {
		sent, err := e.sentSamples(ctx, g, s.Index, selector, s.Now-g.Offset)
		if Transient(err) {
			return schedule.Span{}, probeError(err)
		}
		times := slices.DeleteFunc(slices.Sorted(maps.Values(sent)), func(at int64) bool { return at <= c.Floor })
		if len(times) > 0 {
			reached = min(reached, times[int(share*float64(len(times)))])
		}
	}
	for _, selector := range unrecorded {
		at, err := c.reached(ctx, s.look.sharing(e, selector), g, selector, s.Now-g.Offset, share)
		if err != nil {
			return schedule.Span{}, err
		}
		reached = min(reached, at)
	}
	c.noteProgress(reached, s.Now-g.Offset-reached, s.Now)
	if s.Now >= c.Until {
		c.Reached = 0
		return task.Span, nil
	}
	span := g.Grid.Span(task.Span.At(-1), reached+g.Offset, task.Span.N)
	if span.N == 0 {
		return span, fault.Refused("waiting for the last samples that %w", ErrHeld)
	}
	return span, nil
}

// isOpen allows one look after the end, since senders may have gained ground after the last.
func (c *Closing) isOpen(now int64) bool {
	return now < c.Until || (c.Reached != 0 && now < c.Until+lookSlack)
}

// noteProgress prolongs a closing while its senders gain ground.
func (c *Closing) noteProgress(reached, lacking, now int64) {
	hasMoved := c.Reached != 0 && reached > c.Reached
	c.Reached = reached
	if c.Lag == 0 && hasMoved && lacking > schedule.SenderBackOff { // The backlog of a silence has begun to come.
		c.Lag = UsualLag
		c.Least = math.MaxInt64
	}
	if lacking+schedule.BeatEvery <= c.Least {
		c.Least = lacking
		c.Until = max(c.Until, now+2*c.Lag)
	}
}

// reached returns the oldest of the latest samples of a selector's series, but for a share. It passes over those that end before the floor.
func (c *Closing) reached(ctx context.Context, e *Evaluator, g *ruleset.Group, s ruleset.Selector, present int64, share float64) (int64, error) {
	latest := e.latestAfter(g, s, c.Floor)
	text := fmt.Sprintf("min(%s)", latest)
	if share > 0 {
		text = fmt.Sprintf("quantile(%g, %s)", share, latest)
	}
	oldest, err := e.Vector(ctx, Instant(g, text, present))
	switch {
	case Transient(err):
		return 0, probeError(err)
	case err != nil: // as when series differ only in the metric's name
		return present - cmp.Or(c.Lag, maxScrapeInterval), nil
	case len(oldest) == 0:
		return present, nil
	}
	return int64(math.Round(oldest[0].F * 1000)), nil
}

// sampleCount tells a slow sender from series that have ended. Both are silent, but only the slow sender keeps adding
// samples to the past.
type sampleCount struct {
	outage    schedule.Outage
	countedAt int64
	until     int64             // the end of the stretch that was counted, which begins with the outage
	counts    map[int64]float64 // of the series that have a sample in each step
	leastLag  int64             // the least age that the oldest new samples have had
	stopped   bool              // a second count of that stretch found nothing new
}

// hasStopped reports whether no late sample has come for a whole schedule.Outage.Grace. The outage must be over.
func (b *Backlog) hasStopped(ctx context.Context, p senderProbe) (bool, error) {
	last := b.counted[p.outage.Start]
	counted := last.outage == p.outage
	if counted && (last.stopped || p.Now < last.countedAt+p.outage.Grace()) {
		return last.stopped, nil
	}
	next, err := p.countSamples(ctx)
	if err != nil {
		return false, err
	}
	oldest := next.oldestChange(last)
	switch {
	case !counted: // The second count will tell.
		b.AwaitedUntil = max(b.AwaitedUntil, p.Now+p.outage.Grace()+lookSlack)
	case oldest == math.MaxInt64:
		next.stopped = true
		b.AwaitedUntil = 0
	case next.until-oldest < last.leastLag:
		next.leastLag = next.until - oldest
		b.AwaitedUntil = max(b.AwaitedUntil, p.Now+looksToGain*p.outage.Grace()+lookSlack)
	default:
		next.leastLag = last.leastLag
	}
	if b.counted == nil {
		b.counted = map[int64]sampleCount{}
	}
	b.counted[p.outage.Start] = next
	return next.stopped, nil
}

// countStep is the length of the steps whose samples are counted, and of the newest stretch, which is not, since senders lag anyway.
func (p senderProbe) countStep() int64 {
	const mostSteps = 2000
	length := min(p.outage.End-p.outage.Start, schedule.MaxBacklog)
	return max(min(p.outage.Grace()/2, UsualLag), length/mostSteps)
}

func (p senderProbe) countSamples(ctx context.Context) (sampleCount, error) {
	step := p.countStep()
	c := sampleCount{outage: p.outage, countedAt: p.Now, until: p.present - step, counts: map[int64]float64{}, leastLag: math.MaxInt64}
	start := max(p.outage.Start, p.outage.End-schedule.MaxBacklog)
	for _, selector := range slices.Concat(p.selectors, p.recorded) {
		text := fmt.Sprintf("count(last_over_time(%s[%dms]))", selector, step)
		value, err := p.look.sharing(p.Evaluator, selector).Query(ctx, Query{Group: p.group.Key, Text: text, Start: start, End: max(start, c.until), Step: step})
		if err != nil {
			return c, probeError(err)
		}
		matrix, _ := value.(promql.Matrix)
		for _, series := range matrix {
			for _, point := range series.Floats {
				c.counts[point.T] += point.F
			}
		}
	}
	return c, nil
}

// oldestChange returns the first step of an earlier count that has got more samples, or math.MaxInt64.
func (c sampleCount) oldestChange(earlier sampleCount) int64 {
	oldest := int64(math.MaxInt64)
	for at, count := range c.counts {
		if at <= earlier.until && count != earlier.counts[at] {
			oldest = min(oldest, at)
		}
	}
	return oldest
}
