package eval

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

const (
	// AlertsWait is how long a new alert may be held back, in milliseconds. Then one such as `absent(up)` must fire.
	AlertsWait = 5 * 60_000
	// lookback is how long Prometheus takes a series without samples for live.
	lookback = 5 * 60_000
)

// ErrHeld marks the error of a task that waits for its senders.
var ErrHeld = errors.New("an outage has held up")

// Senders is what a check of a rule's senders needs besides the task.
type Senders struct {
	Index     ruleset.Index
	Uptime    schedule.Uptime
	Now       int64
	HasAlerts bool               // the rule has pending or firing ones
	Backlog   *Backlog           // the rule's own
	Silences  []schedule.Silence // of gateways that had senders
	// Looks is the gateway's. It is nil from level.Grown, where a rule hears of late samples and so need not watch `up` for them.
	Looks *Looks

	look *look // if Now is the time of one
}

// senderProbe asks which of a rule's series an outage has held up. A recent sample means that the backlog of its series has
// come, but for the holes that trimAtHole finds.
type senderProbe struct {
	*Evaluator
	Senders
	group     *ruleset.Group
	selectors []ruleset.Selector // those that no rule writes
	recorded  []ruleset.Selector // the others
	outage    schedule.Outage
	firstEnd  int64 // as in schedule.Hold
	before    int64 // the last time at which the outage had held up no sender
	present   int64 // Now, less the group's query_offset
}

// probesFor returns a probe for each outage that can have held up a task's samples, oldest first.
func (e *Evaluator) probesFor(task Task, s Senders, closing Closing, stillComing bool) (probes []senderProbe) {
	g := task.Rule.Group
	unnoticed := schedule.NoticeTime
	if task.Rule.Alerting { // It has evaluated those times at once, but for its query_offset.
		unnoticed = min(unnoticed, g.Offset)
	}
	for _, hold := range s.Uptime.Unsettled(task.Span.At(-1)-g.Offset, s.Now, stillComing) {
		wasBehind := len(probes) > 0 || hold.Start < closing.Until
		if len(task.Rule.Selectors) == 0 || (!wasBehind && task.Span.Last()-g.Offset <= hold.Start-unnoticed) {
			break
		}
		p := senderProbe{Evaluator: e, Senders: s, group: g, outage: hold.Outage, firstEnd: hold.FirstEnd, before: hold.Start}
		p.present = max(s.Now-g.Offset, hold.Start+1)
		p.selectors = s.Index.Unrecorded(task.Rule)
		p.recorded = recordedSelectors(task.Rule, p.selectors)
		if len(probes) == 0 { // An earlier outage may have left its senders behind.
			joined, _ := s.Uptime.Shadow(hold.Start+1, s.Now)
			p.before = joined.Start
		}
		probes = append(probes, p)
	}
	return probes
}

// Final returns the first times of a task for which all samples have come, or a Transient error if there are none.
//
// The invariant is that no result is final while a series that was live before an outage is silent, has no stale marker, and may
// yet get its backlog. A recorded sample is final, so a recording rule evaluates only these times.
//
// For example, one dead shard makes a Prometheus retry the same request until the shard is back. `rate(requests[1m])` on the
// other shards then lacks its series, and recording that would leave a dip for good.
func (e *Evaluator) Final(ctx context.Context, task Task, s Senders) (schedule.Span, error) {
	heldAt, isHeld := e.heldAt(task, s)
	if !isHeld {
		s.Backlog.counted = nil
		s.Backlog.wasLive = nil
		return task.Span, nil
	}
	watched, err := e.watched(ctx, task.Rule, s, heldAt)
	if err == nil && len(watched.Selectors) > len(task.Rule.Selectors) {
		s, err = s.atLook(ctx)
	}
	if err != nil {
		return schedule.Span{}, err
	}
	task.Rule = watched
	probes := e.finalProbes(task, s)
	for _, p := range probes {
		if err := p.checkAll(ctx); err != nil {
			s.Backlog.Closing.After = 0 // It begins again.
			return schedule.Span{}, err
		}
	}
	if len(probes) > 0 {
		s.Backlog.noteRecent(ctx, probes[0], task.Rule.Selectors)
	} else {
		s.Backlog.counted = nil
	}
	s.Backlog.noteSilence(task, s)
	if task.Span, err = s.Backlog.Closing.trim(ctx, e, task, s, ofAll); err != nil {
		return schedule.Span{}, err
	}
	return e.trimAtHole(ctx, task, s)
}

func (e *Evaluator) finalProbes(task Task, s Senders) []senderProbe {
	return e.probesFor(task, s, s.Backlog.Closing, s.Now < s.Backlog.AwaitedUntil)
}

// heldAt returns a time just before a task's senders were held up, if they may still be behind.
func (e *Evaluator) heldAt(task Task, s Senders) (_ int64, ok bool) {
	if probes := e.finalProbes(task, s); len(probes) > 0 {
		return probes[0].before, true
	}
	if silence, ok := s.backingOff(); ok {
		return silence.Since, true
	}
	return s.Backlog.Closing.Floor, s.Backlog.Closing.isOpen(s.Now)
}

// backingOff joins the silences and the ended outages after which senders may not have tried again yet.
func (s Senders) backingOff() (_ schedule.Silence, ok bool) {
	return schedule.Lasting(slices.Concat(s.Silences, s.Uptime.Silences()), s.Now)
}

// CheckAlert is Final for an alerting rule. It waits only while most series of a selector are
// behind, and for a limited time. If its result is provisional, the caller must evaluate those times again once they are Final.
func (e *Evaluator) CheckAlert(ctx context.Context, task Task, s Senders) (_ schedule.Span, provisional bool, _ error) {
	probes := e.probesFor(task, s, s.Backlog.MostClosing, false)
	for i, p := range probes {
		ongoing := p.outage.End == 0
		alertsAreDue := s.Now-cmp.Or(p.firstEnd, p.outage.Start) > AlertsWait
		// While the outage lasts, an excuse keeps a rule's alerts. A long backlog outlasts that excuse.
		if alertsAreDue && (ongoing || !s.HasAlerts) {
			break
		}
		if err := p.checkMost(ctx); err != nil {
			s.Backlog.MostClosing.After = 0
			return schedule.Span{}, true, err
		}
		if !ongoing && i == 0 {
			s.Backlog.MostClosing.begin(p, task.Rule.Selectors, 0)
		}
	}
	span, err := s.Backlog.MostClosing.trim(ctx, e, task, s, ofMost)
	_, wasSilent := schedule.Lasting(s.Silences, task.Span.At(-1))
	return span, len(probes) > 0 || wasSilent, err
}

// checkMost fails while most series of some selector are silent. It only counts, which shards do without sending any series.
func (p senderProbe) checkMost(ctx context.Context) error {
	waiting := p.check(ctx, func(s ruleset.Selector) string {
		awaited := fmt.Sprintf("count(%s)", p.liveBefore(s))
		if dropped, ok := p.dropped(p.group, s, p.present-p.before); ok {
			awaited += fmt.Sprintf(" - (count%s or vector(0))", dropped)
		}
		text := fmt.Sprintf("%s > 2 * (count(%s) or vector(0))", awaited, p.keepingUp(s))
		if p.outage.Overdue(p.Now) {
			text += fmt.Sprintf(" and count(%s)", p.backlogBegun(s))
		}
		return text
	})
	if waiting != nil {
		return waiting
	}
	return p.checkShared(ctx, 0.5)
}

// checkAll also fails for a single silent series, until late samples have stopped coming.
func (p senderProbe) checkAll(ctx context.Context) error {
	most := p.checkMost(ctx)
	waiting := most
	if waiting == nil {
		waiting = p.checkSilent(ctx, func(s ruleset.Selector) string { return fmt.Sprintf("count(%s)", p.silent(s)) })
	}
	if waiting == nil {
		waiting = p.checkShared(ctx, 0)
	}
	if waiting == nil || p.outage.End == 0 {
		return waiting
	}
	stopped, err := p.Backlog.hasStopped(ctx, p)
	if stopped || err != nil {
		return cmp.Or(most, err)
	}
	return waiting
}

// checkSilent is check for a query that counts some of the silent series, which brings each series to the gateway.
// A selector of `up` may be far larger than the rule, so the shards first count whether it can have any.
func (p senderProbe) checkSilent(ctx context.Context, query func(ruleset.Selector) string) error {
	p.selectors = slices.DeleteFunc(slices.Clone(p.selectors), func(s ruleset.Selector) bool {
		if !selectsUp(s) {
			return false
		}
		behind := fmt.Sprintf("count(timestamp(%s) <= %.3f)", s, float64(p.present-recentFor(s, p.outage, p.present))/1000)
		lapsed := fmt.Sprintf("count(%s) > (count(%s) or vector(0))", sampledWithin(s, p.present-p.before+lookback), sampledWithin(s, lookback))
		found, err := p.look.sharing(p.Evaluator, s).Vector(ctx, Instant(p.group, behind+" or "+lapsed, p.present))
		return err == nil && len(found) == 0
	})
	return p.check(ctx, query)
}

// silent returns a query for the series that were live before the outage, have not ended, and may yet get their backlog.
func (p senderProbe) silent(s ruleset.Selector) string {
	text := ruleset.ByName(p.liveBefore(s)) + " unless " + ruleset.ByName(p.keepingUp(s))
	if p.outage.Overdue(p.Now) {
		text += " and " + ruleset.ByName(p.backlogBegun(s))
	}
	return p.unlessEnded(text, p.group, s, p.present-p.before)
}

// endedWithin returns a query for the series that a stale marker has ended in the last so many milliseconds, given by ruleset.ByName.
// PromQL shows a marker only by hiding a sample of the last 5 minutes, so a subquery looks for older ones.
func endedWithin(s ruleset.Selector, window int64) string {
	const step = 2 * 60_000
	marked := fmt.Sprintf("(%s unless %s)", ruleset.ByName(sampledWithin(s, lookback)), ruleset.ByName(s.String()))
	if window <= step {
		return marked
	}
	return fmt.Sprintf("(%[1]s or last_over_time(%[1]s[%[2]dms:%[3]dms]))", marked, min(window, schedule.MaxBacklog), step)
}

// check fails if the query for some selector has a result.
func (p senderProbe) check(ctx context.Context, query func(ruleset.Selector) string) error {
	for _, selector := range p.selectors {
		silent, err := p.look.sharing(p.Evaluator, selector).Vector(ctx, Instant(p.group, query(selector), p.present))
		if err != nil {
			return probeError(err)
		}
		if len(silent) > 0 {
			return errWaitingFor(selector)
		}
	}
	return nil
}

func errWaitingFor(s ruleset.Selector) error {
	return fault.Refused("waiting for the samples of %.200s, which %w", s, ErrHeld)
}

// probeError turns a timeout into a refusal, since a rule that times out skips evaluations. After an error that would come again,
// the senders count as silent.
func probeError(err error) error {
	if !Transient(err) {
		return fault.Refused("cannot tell which samples %w: %v", ErrHeld, err)
	}
	return fault.Refused("%v", err)
}

func (p senderProbe) liveBefore(s ruleset.Selector) string {
	return fmt.Sprintf("%s offset %dms", s, p.present-p.before)
}

func (p senderProbe) keepingUp(s ruleset.Selector) string {
	return sampledWithin(s, recentFor(s, p.outage, p.present))
}

// backlogBegun returns a query for samples from the outage's first minute. Series that ended with the outage have none.
func (p senderProbe) backlogBegun(s ruleset.Selector) string {
	end := p.outage.Start + 2*schedule.BeatEvery + maxScrapeInterval
	return fmt.Sprintf("last_over_time(%s[%dms] @ %.3f)", s, maxScrapeInterval, float64(end)/1000)
}

func sampledWithin(s ruleset.Selector, window int64) string {
	return fmt.Sprintf("last_over_time(%s[%dms])", s, window)
}

// recentFor returns how old a sample may be and still show that its sender keeps up. After the outage a sender may be
// partly through its backlog, so the sample must lie well within the selector's window.
func recentFor(s ruleset.Selector, outage schedule.Outage, present int64) int64 {
	recent := min((present-outage.Start+1)/2, lookback)
	if outage.End == 0 {
		return recent
	}
	if s.Range > 0 {
		recent = min(recent, (s.Range+1)/2)
	}
	return min(recent, maxScrapeInterval)
}
