package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/dustin/go-humanize"

	"harborline.example/tidemark/internal/rules/history"
	"harborline.example/tidemark/internal/rules/ruleapi"
)

// pastRange is how far back rules are run.
type pastRange struct {
	Range duration `default:"7d" env:"-" help:"How far back to begin."`
}

func (p pastRange) ask(c console, r remote, path, namespace, content string, reply any) error {
	r.timeout = 24 * time.Hour
	form := url.Values{"namespace": {namespace}, "range": {p.Range.String()}}
	resp, err := r.send(c, http.MethodPost, path+"?"+form.Encode(), yamlType, content)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	return json.NewDecoder(resp.Body).Decode(reply)
}

// failedRuns are the rows of the rules that had errors.
type failedRuns [][]any

func (f *failedRuns) add(r history.Run) {
	if r.Error != "" {
		*f = append(*f, []any{r.Rule, r.Group, fmt.Sprintf("%d of %d", r.Failed, r.Evaluations), r.Error})
	}
}

func (f failedRuns) print(s *sheet) { s.table(f, "FAILING RULE", "GROUP", "FAILED", "FIRST ERROR") }

// or returns err, unless that is nil and some rules have failed.
func (f failedRuns) or(err error) error {
	if err != nil || len(f) == 0 {
		return err
	}
	return fmt.Errorf("%d of the rules had errors", len(f))
}

// leftOutRuns are the rows of the stretches that rules were not evaluated for.
type leftOutRuns [][]any

func (l *leftOutRuns) add(r history.Run) {
	for _, s := range r.LeftOut {
		*l = append(*l, []any{r.Rule, timeText(s.From), timeText(s.To), s.Why})
	}
}

func (l leftOutRuns) print(s *sheet) { s.table(l, "LEFT OUT", "FROM", "TO", "WHY") }

type rulesBackfillCmd struct {
	Namespace string `arg:"" help:"One that is loaded."`
	pastRange
}

func (cmd rulesBackfillCmd) Run(c console, parent *rulesCmd) error {
	var reply history.Backfilled
	if err := cmd.ask(c, parent.remote, ruleapi.BackfillPath, cmd.Namespace, "", &reply); err != nil {
		return err
	}
	var failed failedRuns
	var leftOut leftOutRuns
	var rows [][]any
	for _, r := range reply.Rules {
		failed.add(r.Run)
		leftOut.add(r.Run)
		rows = append(rows, []any{r.Rule, r.Group, humanize.Comma(int64(r.Evaluations)), humanize.Comma(int64(r.Samples)), humanize.Comma(int64(r.Rejected))})
	}
	return failed.or(parent.print(c, reply, func(s *sheet) {
		s.line("Evaluated %d recording rules from %s on.", len(rows), timeText(reply.From))
		s.table(rows, "RULE", "GROUP", "EVALUATIONS", "NEW SAMPLES", "REJECTED")
		leftOut.print(s)
		failed.print(s)
	}))
}

type rulesBacktestCmd struct {
	File string `arg:"" help:"A rule file or PrometheusRule manifest."`
	pastRange
}

func (cmd rulesBacktestCmd) Run(c console, parent *rulesCmd) error {
	f, err := readRuleFile(cmd.File)
	if err != nil {
		return err
	}
	var reply history.Backtested
	if err := cmd.ask(c, parent.remote, ruleapi.BacktestPath, f.Namespace, f.content, &reply); err != nil {
		return err
	}
	var failed failedRuns
	var leftOut leftOutRuns
	for _, r := range reply.Rules {
		failed.add(r.Run)
		leftOut.add(r.Run)
	}
	return failed.or(parent.print(c, reply, func(s *sheet) {
		printBacktest(s, reply)
		leftOut.print(s)
		failed.print(s)
	}))
}

func printBacktest(s *sheet, b history.Backtested) {
	var rules, firings, warnings [][]any
	for _, r := range b.Rules {
		rules = append(rules, []any{r.Rule, r.Group, humanize.Comma(int64(r.Fired))})
		for _, f := range r.Firings {
			until, length := "still firing", b.To-f.FiredAt
			if f.ResolvedAt != 0 {
				until = timeText(f.ResolvedAt)
				length = f.ResolvedAt - f.FiredAt
			}
			firings = append(firings, []any{timeText(f.FiredAt), until, spanText(length / 1000 * 1000), f.Labels})
		}
		if r.Warning != "" {
			warnings = append(warnings, []any{r.Rule, r.Warning})
		}
		if r.Fired > len(r.Firings) {
			warnings = append(warnings, []any{r.Rule, fmt.Sprintf("only %d of its firings are listed", len(r.Firings))})
		}
	}
	s.line("Evaluated %d alerting rules from %s to %s.", len(rules), timeText(b.From), timeText(b.To))
	s.table(firings, "FIRED", "RESOLVED", "FOR", "LABELS")
	s.table(rules, "ALERT", "GROUP", "FIRINGS")
	s.table(warnings, "ALERT", "WARNING")
}
