package cli

import (
	"net/http"
	"net/url"
	"strings"

	"github.com/dustin/go-humanize"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/tenant/drop"
)

// readersShown is how many dashboards, and how many rules, a command names.
const readersShown = 20

type dropCmd struct {
	remote
	List   dropListCmd   `cmd:"" default:"1" help:"Show the drop rules, and what each has discarded (the default)."`
	Add    dropAddCmd    `cmd:"" help:"Discard from now on what senders write of some series. Stored samples stay."`
	Remove dropRemoveCmd `cmd:"" help:"Store those series again."`
}

type dropListCmd struct{}

func (dropListCmd) Run(c console, parent *dropCmd) error {
	var l drop.List
	return parent.show(c, http.MethodGet, "/api/v1/drops", nil, &l, func(s *sheet) {
		printSilent(s, l.Silent)
		if len(l.Drops) == 0 {
			s.line("There is no drop rule.")
			return
		}
		s.row("TENANT", "SAMPLES DROPPED", "LAST", "SELECTOR")
		for _, d := range l.Drops {
			last := "-"
			if d.LastAt != 0 {
				last = timeText(d.LastAt)
			}
			s.row(d.Tenant, humanize.Comma(d.Samples), last, d.Selector)
		}
	})
}

type dropAddCmd struct {
	Selector string `arg:"" help:"Such as 'http_requests_total{user_id!=\"\"}'."`
	Yes      bool   `env:"-" help:"Add the rule even if dashboards, rules or other queries read those metrics."`
	DryRun   bool   `env:"-" help:"Only say what the rule would discard, and who reads that."`
}

type dropOutcome struct {
	drop.Preview
	Added bool `json:"added"`
}

func (cmd dropAddCmd) Run(c console, parent *dropCmd) error {
	form := url.Values{"selector": {cmd.Selector}}
	var outcome dropOutcome
	if _, err := parent.fetch(c, http.MethodPost, "/api/v1/drops/preview", form, &outcome.Preview); err != nil {
		return err
	}
	outcome.Added = !cmd.DryRun && (cmd.Yes || !outcome.MayBeMissed())
	if outcome.Added {
		if _, err := parent.fetch(c, http.MethodPost, "/api/v1/admin/drops/add", form, &drop.Listed{}); err != nil {
			return err
		}
	}
	if err := parent.print(c, outcome, outcome.print); err != nil || outcome.Added || cmd.DryRun {
		return err
	}
	return fault.Invalid("nothing has changed, since somebody may miss those series: add --yes to go ahead")
}

func (o dropOutcome) print(s *sheet) {
	s.line("%s matches %s live series of the tenant %s.", o.Selector, humanize.Comma(o.Series), o.Tenant)
	for _, why := range o.Unknown {
		s.line("This may be incomplete: %s.", why)
	}
	switch {
	case len(o.Dashboards)+len(o.Rules) > 0:
		printNames(s, "Dashboards that have read those metrics", o.Dashboards)
		printNames(s, "Rules that read them", o.Rules)
	case o.WasRead:
		s.line("Some query has read those metrics since %s. No dashboard or rule is known to.", timeText(o.ReadSince))
	default:
		s.line("No query has read those metrics since %s, and no rule does.", timeText(o.ReadSince))
	}
	if o.Added {
		s.line("The gateways now discard such series. Their stored samples stay.")
	}
	var metrics, examples [][]any
	for _, m := range o.Metrics {
		metrics = append(metrics, []any{humanize.Comma(m.Series), m.Name})
	}
	for _, example := range o.Examples {
		examples = append(examples, []any{example})
	}
	s.table(metrics, "SERIES", "METRIC")
	s.table(examples, "FOR EXAMPLE")
}

func printNames(s *sheet, title string, names []string) {
	switch {
	case len(names) > readersShown:
		s.line("%s: %s, and %d more.", title, strings.Join(names[:readersShown], ", "), len(names)-readersShown)
	case len(names) > 0:
		s.line("%s: %s.", title, strings.Join(names, ", "))
	}
}

type dropRemoveCmd struct {
	Selector string `arg:"" help:"From the list."`
}

func (cmd dropRemoveCmd) Run(c console, parent *dropCmd) error {
	var removed drop.Listed
	return parent.show(c, http.MethodPost, "/api/v1/admin/drops/remove", url.Values{"selector": {cmd.Selector}}, &removed, func(s *sheet) {
		s.line("The tenant %s no longer has the drop rule %s.", removed.Tenant, removed.Selector)
	})
}
