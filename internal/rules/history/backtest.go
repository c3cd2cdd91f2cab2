package history

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/rules/alert"
	"harborline.example/tidemark/internal/rules/eval"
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

// Backtest evaluates the alerting rules of some groups in (from, to]. It changes nothing.
func (p Past) Backtest(ctx context.Context, groups []*ruleset.Group, from, to int64) (Backtested, error) {
	index := ruleset.NewIndex(groups)
	rules := index.Alerting()
	out := Backtested{From: max(from, p.Floor()), To: to, Rules: make([]Trial, len(rules))}
	e := p.background()
	err := p.eachRule(ctx, rules, func(ctx context.Context, i int) (err error) {
		out.Rules[i], err = replay(ctx, e, rules[i], out.From, to)
		out.Rules[i].Warning = missingHistory(ctx, e, index, rules[i], out.From)
		return err
	})
	return out, err
}

func replay(ctx context.Context, e *eval.Evaluator, rule *ruleset.Rule, after, until int64) (Trial, error) {
	t := Trial{Run: runOf(rule), Firings: []Firing{}}
	var active []alert.Alert
	err := t.sweep(ctx, rule.InHindsight(), after, until, func(task eval.Task) (eval.Tally, error) {
		res, err := e.Replay(ctx, task, active)
		if err == nil {
			active = res.Active
			t.add(res.Resolved)
		}
		return res.Tally, err
	})
	t.add(active)
	slices.SortFunc(t.Firings, func(a, b Firing) int {
		return cmp.Or(cmp.Compare(a.FiredAt, b.FiredAt), labels.Compare(a.Labels, b.Labels))
	})
	return t, err
}

func (t *Trial) add(alerts []alert.Alert) {
	for _, a := range alerts {
		if a.FiredAt == 0 {
			continue
		}
		t.Fired++
		if len(t.Firings) < MaxFirings {
			t.Firings = append(t.Firings, Firing{a.Labels, a.ActiveAt, a.FiredAt, a.ResolvedAt})
		}
	}
}

// missingHistory returns a warning if a rule reads a metric that its own file records, and that had no samples when the test begins.
func missingHistory(ctx context.Context, e *eval.Evaluator, index ruleset.Index, rule *ruleset.Rule, from int64) string {
	for _, in := range index.Inputs(rule) {
		source := in.Rules[0]
		if source.Alerting {
			continue
		}
		text := fmt.Sprintf("count({__name__=%q})", source.Name)
		found, err := e.Vector(ctx, eval.Instant(rule.Group, text, source.Group.Grid.After(from)))
		if err == nil && len(found) == 0 {
			return fmt.Sprintf("it reads %s, which has no samples at the start; load and backfill the recording rules first", source.Name)
		}
	}
	return ""
}
