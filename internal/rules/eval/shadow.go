package eval

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/rules/alert"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

const (
	// maxProbed is the most selectors that are checked for one rule. With more, its samples count as incomplete.
	maxProbed = 32
	// maxScrapeInterval is how long a series may go without a sample, in milliseconds, and still count as complete.
	maxScrapeInterval = 60_000
)

// gapProbe finds the alerts of a rule whose series lack samples while an outage casts its shadow. A gateway's silence counts as an outage.
// It remembers one time, so it is best asked in the order of times.
//
// Once a query is refused, every alert counts as lacking samples. So a rule goes on without the shards that only the probe needs.
type gapProbe struct {
	*Evaluator
	Senders
	rule    *ruleset.Rule
	isFinal bool // the times are Final

	probedAt int64
	lacking  map[shadow]*lackingSeries // at that time
	err      error
}

// excuses reports whether an alert from before an outage may be absent only for lack of samples.
//
// For example, after two minutes with no writes `rate(errors[1m]) > 5` is empty. That says nothing about the errors.
func (p *gapProbe) excuses(ctx context.Context, a alert.Alert, at int64) bool {
	offset := p.rule.Group.Offset
	return slices.ContainsFunc(p.shadows(at-offset), func(outage shadow) bool {
		return a.ActiveAt-offset <= outage.Start+2*schedule.BeatEvery && p.lacks(ctx, a, outage, at-offset)
	})
}

// lacks reports whether an outage has left some series of an alert short of samples at a time.
func (p *gapProbe) lacks(ctx context.Context, a alert.Alert, outage shadow, at int64) bool {
	if Transient(p.err) {
		return true
	}
	if at != p.probedAt {
		p.probedAt = at
		p.lacking = map[shadow]*lackingSeries{}
	}
	if p.lacking[outage] == nil {
		if p.lacking[outage], p.err = p.findLacking(ctx, outage, at); p.err != nil {
			p.lacking[outage] = &lackingSeries{untraced: true}
		}
	}
	return p.lacking[outage].bearOn(a)
}

// shadow is an outage or a silence, as it bears on one time.
type shadow struct {
	schedule.Outage
	// retried says that a silent gateway is back, and that its senders have had their time to try again.
	retried bool
	// mayBeGivenUp says that a silent gateway may still be down.
	mayBeGivenUp bool
	// holdsUntil is the last time at which it keeps an alert from firing.
	holdsUntil int64
}

// shadows returns the outages that may have left a time short of samples. Silences are not joined, since each has its own senders.
func (s Senders) shadows(t int64) (found []shadow) {
	if outage, ok := s.outageOver(t); ok {
		found = append(found, outage)
	}
	var counted []schedule.Silence
	for _, silence := range s.Silences {
		outage := silence.Outage()
		if outage.Start < t && t <= outage.ShadowEnd() && !slices.ContainsFunc(counted, silence.Resembles) {
			counted = append(counted, silence)
			givenUp := silence.MayBeGivenUp()
			found = append(found, shadow{Outage: outage, retried: t > silence.Until && !givenUp, mayBeGivenUp: givenUp, holdsUntil: outage.Start + AlertsWait})
		}
	}
	return found
}

// outageOver returns the outage that may have left a time short of samples. Its shadow lasts while its backlog gains ground.
func (s Senders) outageOver(t int64) (_ shadow, ok bool) {
	outage, ok := s.Uptime.Shadow(t, s.Now)
	if n := len(s.Uptime.Outages); !ok && n > 0 && s.Now < s.Backlog.AwaitedUntil {
		outage, ok = s.Uptime.Shadow(min(t, s.Uptime.Outages[n-1].End), s.Now)
	}
	if outage.End == 0 {
		return shadow{Outage: outage, holdsUntil: outage.Start + AlertsWait}, ok
	}
	return shadow{Outage: outage, holdsUntil: math.MaxInt64}, ok
}

// signOfLife returns the stretch in which a series that lacks samples at an edge must have one, or else it has ended.
func (p *gapProbe) signOfLife(outage shadow, edge, at int64) (after, until int64, isNeeded bool) {
	switch {
	case !p.isFinal:
		return outage.Start, at, outage.retried
	case outage.mayBeGivenUp:
		return floorOf(outage.Start), p.Now, true
	}
	return edge - 1, p.Now, true
}

// lackingSeries are the series that lack samples at one time of a rule.
type lackingSeries struct {
	rule *ruleset.Rule
	// untraced says that there is one whose alerts cannot be told by its labels.
	untraced bool
	series   []labels.Labels
	hashes   map[string]map[uint64]bool // of series, over some of their labels, by the names of those
}

// findLacking finds the series that were live before an outage, have not ended, and lack samples at an end of a window that the rule reads at a time.
func (p *gapProbe) findLacking(ctx context.Context, outage shadow, at int64) (*lackingSeries, error) {
	queries := func(s ruleset.Selector) (queries []timedQuery) {
		edges := []int64{at}
		if s.Range > 0 && at-s.Range > outage.Start {
			edges = append(edges, at-s.Range)
		}
		for _, edge := range edges {
			text := p.lackingAt(s, edge-outage.Start)
			if after, until, isNeeded := p.signOfLife(outage, edge, at); isNeeded {
				text += " and " + ruleset.ByName(fmt.Sprintf("last_over_time(%s[%dms] @ %.3f)", s, until-after, float64(until)/1000))
			}
			queries = append(queries, timedQuery{text, edge})
		}
		return queries
	}
	found, err := p.findSeries(ctx, queries)
	if err != nil || found.untraced {
		return found, err
	}
	found.untraced, err = p.anySent(ctx, outage.Start, queries)
	return found, err
}

// upstream returns a copy of the rule with the selectors of all that it rests on. ok is false if they are too many to check.
func (p *gapProbe) upstream() (_ *ruleset.Rule, ok bool) {
	all := *p.rule
	all.Selectors, ok = p.Index.Upstream(p.rule, maxProbed)
	return &all, ok
}

// anySent reports whether some queries find a series of a recorded metric that a sender was writing at some time.
// A rule's own series lack no sample, since their readers wait for it.
func (p *gapProbe) anySent(ctx context.Context, sentAt int64, queries func(ruleset.Selector) []timedQuery) (bool, error) {
	all, _ := p.upstream()
	for _, s := range recordedSelectors(all, p.Index.Unrecorded(all)) {
		sent, err := p.sentSamples(ctx, all.Group, p.Index, s, sentAt)
		if err != nil {
			return false, err
		}
		if len(sent) == 0 {
			continue
		}
		for _, q := range queries(s) {
			found, err := p.Vector(ctx, Instant(all.Group, ruleset.WithoutByName(q.text), q.at))
			if err != nil {
				return false, err
			}
			if slices.ContainsFunc(found, func(series promql.Sample) bool { return sent[series.Metric.Hash()] != 0 }) {
				return true, nil
			}
		}
	}
	return false, nil
}

type timedQuery struct {
	text string
	at   int64
}

// findSeries collects the results of some queries for each selector that the rule rests on, and that no rule writes.
func (p *gapProbe) findSeries(ctx context.Context, queries func(ruleset.Selector) []timedQuery) (*lackingSeries, error) {
	r := p.rule
	found := &lackingSeries{rule: r, hashes: map[string]map[uint64]bool{}}
	all, ok := p.upstream()
	if !ok {
		found.untraced = true
		return found, nil
	}
	traceable := len(all.Selectors) == len(r.Selectors) && keepsLabels(r)
	for _, s := range p.Index.Unrecorded(all) {
		for _, q := range queries(s) {
			if !traceable {
				q.text = fmt.Sprintf("count(%s)", q.text)
			}
			silent, err := p.Vector(ctx, Instant(r.Group, q.text, q.at))
			if err != nil {
				return nil, err
			}
			if len(silent) > 0 && !traceable {
				found.untraced = true
				return found, nil
			}
			for _, sample := range silent {
				found.series = append(found.series, sample.Metric)
			}
		}
	}
	return found, nil
}

// lackingAt returns a query for the series that have no recent sample, so many milliseconds after an outage began.
// Where each series' interval can be told, a sample is recent only until the next is overdue. So the last minute of a backlog counts.
func (p *gapProbe) lackingAt(s ruleset.Selector, elapsed int64) string {
	isOfOneMetric := slices.ContainsFunc(s.Matchers, func(m *labels.Matcher) bool { return m.Name == "__name__" && m.Type == labels.MatchEqual })
	recent := min((elapsed+1)/2, maxScrapeInterval)
	if isOfOneMetric {
		recent = min(recent, UsualLag)
	}
	if s.Range > 0 {
		recent = min(recent, (s.Range+1)/2)
	}
	liveBefore := ruleset.ByName(fmt.Sprintf("%s offset %dms", s, elapsed))
	text := p.unlessEnded(liveBefore+" unless "+ruleset.ByName(sampledWithin(s, recent)), p.rule.Group, s, elapsed)
	if isOfOneMetric {
		text += " unless ignoring (__metric__) " + notDueYet(s, elapsed)
	}
	return text
}

// notDueYet returns a query for the series whose last sample is no older than their interval from before an outage.
// That is the time for which they were live in a stretch, divided by their samples. A step is added, since that time is known no better and samples come late.
func notDueYet(s ruleset.Selector, elapsed int64) string {
	const seconds, step = 2 * maxScrapeInterval / 1000, 10
	samples := fmt.Sprintf("(count_over_time(%s[%ds] offset %dms) > 1)", s, seconds, elapsed)
	live := fmt.Sprintf("%d * count_over_time(%s[%ds:%ds] offset %dms)", step, s, seconds, step, elapsed)
	return fmt.Sprintf("(time() - timestamp(%s) <= %d / %s <= %s / %[3]s + %[5]d)", s, seconds, samples, live, step)
}

// keepsLabels reports whether each series of a rule's result comes only from series that have all of its labels.
func keepsLabels(r *ruleset.Rule) bool {
	mixers := []string{" on (", " ignoring (", "label_replace(", "label_join(", "count_values", "scalar(", "info(", "histogram_quantiles("}
	return !slices.ContainsFunc(mixers, func(text string) bool { return strings.Contains(r.Query, text) })
}

// bearOn reports whether an alert may come from one of the series.
func (l *lackingSeries) bearOn(a alert.Alert) bool {
	if l.untraced {
		return true
	}
	var names []string
	a.Labels.Range(func(label labels.Label) {
		if label.Name != labels.AlertName && !l.rule.Labels.Has(label.Name) {
			names = append(names, label.Name)
		}
	})
	hashOf := func(lset labels.Labels) uint64 {
		hash, _ := lset.HashForLabels(nil, names...)
		return hash
	}
	key := strings.Join(names, "\xff")
	if l.hashes[key] == nil {
		l.hashes[key] = map[uint64]bool{}
		for _, series := range l.series {
			l.hashes[key][hashOf(series)] = true
		}
	}
	return l.hashes[key][hashOf(a.Labels)]
}
