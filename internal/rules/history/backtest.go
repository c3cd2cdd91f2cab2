package history

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/rules/alert"
	"harborline.example/tidemark/internal/rules/ruleset"
)

// MaxFirings is how many firings are listed for one rule. All are counted.
const MaxFirings = 10_000

// Backtested is the outcome of a backtest. Times are Unix milliseconds.
type Backtested struct {
	From  int64   `json:"from_ms"` // later than was asked, if retention ends there
	To    int64   `json:"to_ms"`
	Rules []Trial `json:"rules"`
}

// Trial is one alerting rule's part of a backtest.
type Trial struct {
	Run
	Fired   int      `json:"fired"`
	Firings []Firing `json:"firings"` // in the order of their beginnings
	Warning string   `json:"warning,omitempty"`
}

// Firing is one stretch in which one series' alert would have fired.
type Firing struct {
	Labels     labels.Labels `json:"labels"`
	ActiveAt   int64         `json:"active_at_ms"`
	FiredAt    int64         `json:"fired_at_ms"`
	ResolvedAt int64         `json:"resolved_at_ms,omitempty"` // 0 if it still fires
}

// Backtest evaluates the alerting rules of one tenant's groups in (from, to]. It changes nothing.
func (p *Past) Backtest(ctx context.Context, groups []*ruleset.Group, tenant string, from, to int64) (Backtested, error) {
	floor := p.Floor(tenant)
	planned := newPlan(groups)
	rules := planned.index.Alerting()
	out := Backtested{From: max(from, floor), To: to, Rules: make([]Trial, len(rules))}
	// An alert that fires at the start has been active since before it.
	begin := func(r *ruleset.Rule) int64 {
		return from - r.For - r.KeepFiringFor - r.Group.Grid.Interval - r.Group.Offset
	}
	if err := planned.add(rules, begin, func(r *ruleset.Rule) int64 { return to - r.Group.Offset }, floor); err != nil {
		return out, err
	}
	testers := make([]*tester, len(rules))
	for i, r := range rules {
		testers[i] = &tester{Past: p, unit: *planned.byRule[r], from: from, trial: &out.Rules[i]}
	}
	if err := p.checkInputs(ctx, planned); err != nil {
		return out, err
	}
	defer func() {
		for _, t := range testers {
			p.listed.Add(-t.listedBytes)
		}
	}()
	return out, p.each(ctx, len(rules), func(ctx context.Context, i int) error { return testers[i].run(ctx) })
}

// checkInputs finds where the rules that others read lack history. It passes over the results that may be on their way.
func (p *Past) checkInputs(ctx context.Context, planned *plan) error {
	const onTheirWay = 30_000
	isRead := map[*unit]bool{}
	for _, u := range planned.units {
		for _, rd := range u.reads {
			for _, source := range rd.sources {
				isRead[source] = true
			}
		}
	}
	for _, u := range planned.units {
		if !isRead[u] {
			u.wanted.From = latest
		}
	}
	_, err := p.fillAll(ctx, planned, func(*unit) bool { return false }, noRepairs{})
	for _, u := range planned.units {
		u.lacking = slices.DeleteFunc(u.lacking, func(s Stretch) bool { return s.From > u.wanted.To-onTheirWay })
	}
	return err
}

// tester backtests one rule.
type tester struct {
	*Past
	unit
	from        int64
	trial       *Trial
	first       int64 // the time of its first evaluation
	isForCut    bool  // some alert was active by then
	listedBytes int64
}

func (t *tester) run(ctx context.Context) error {
	rule := t.rules[0]
	*t.trial = Trial{Run: runOf(rule), Firings: []Firing{}}
	expired := t.expired(t.Floor(t.tenant()))
	t.trial.LeftOut = stretches{expired.within(Stretch{From: t.from, To: latest})}.sorted(t.grid)
	t.wanted.From = max(t.wanted.From, expired.To+1)
	t.first = t.wanted.on(t.grid).From + t.group.Offset
	var active []alert.Alert
	err := t.sweep(ctx, t.grid, t.wanted, func(b *batch) error {
		e, task := t.views[rule].prepare(b)
		res, err := e.Replay(ctx, task, active)
		if err == nil {
			active = res.Active
			t.add(res.Resolved)
			t.trial.count(b.Span, res.Tally)
		}
		return err
	})
	t.add(active)
	slices.SortFunc(t.trial.Firings, func(a, b Firing) int {
		return cmp.Or(cmp.Compare(a.FiredAt, b.FiredAt), labels.Compare(a.Labels, b.Labels))
	})
	t.trial.Warning = strings.Join(t.warnings(), "; ")
	return err
}

func (t *tester) add(alerts []alert.Alert) {
	for _, a := range alerts {
		if a.ResolvedAt != 0 && a.ResolvedAt <= t.from {
			continue
		}
		t.isForCut = t.isForCut || a.ActiveAt == t.first
		if a.FiredAt == 0 {
			continue
		}
		t.trial.Fired++
		if t.reserve(a) {
			t.trial.Firings = append(t.trial.Firings, Firing{a.Labels, a.ActiveAt, a.FiredAt, a.ResolvedAt})
		}
	}
}

// reserve reports whether there is memory to list a firing. All backtests share an eighth of the gateway's.
func (t *tester) reserve(a alert.Alert) bool {
	const firingBytes, copies, alwaysListed = 150, 4, 3
	if len(t.trial.Firings) == MaxFirings {
		return false
	}
	size := (firingBytes + int64(a.Labels.ByteSize())) * copies
	if t.listed.Add(size) > t.Memory/8 && len(t.trial.Firings) >= alwaysListed {
		t.listed.Add(-size)
		return false
	}
	t.listedBytes += size
	return true
}

func (t *tester) warnings() (warnings []string) {
	text := func(at int64) string { return time.UnixMilli(at).UTC().Format(time.RFC3339) }
	if unfed := t.unfed().sorted(t.grid); len(unfed) > 0 {
		warnings = append(warnings, fmt.Sprintf("between %s and %s %s, so load and backfill the recording rules first",
			text(unfed[0].From), text(unfed[len(unfed)-1].To), unfed[0].Why))
	}
	if t.isForCut {
		warnings = append(warnings, fmt.Sprintf("some alerts were already active at %s, and may have fired earlier than is listed", text(t.first)))
	}
	return warnings
}
