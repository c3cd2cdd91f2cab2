package cli

import (
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/planner"
)

// shownVersions is how much history the table has. The JSON has all that the plan keeps.
const shownVersions = 10

type planCmd struct {
	remote
	Show     planShowCmd    `cmd:"" default:"withargs" help:"Show the plan (the default)."`
	Changes  planChangesCmd `cmd:"" help:"Show all changes of one of the last 100 versions."`
	Pin      planQueryCmd   `cmd:"" help:"Give a query its summaries now, and keep them even if unused. For a graph, give its --range and --step."`
	Unpin    planQueryCmd   `cmd:"" help:"Undo pin."`
	Forbid   planQueryCmd   `cmd:"" help:"Remove a query's summaries, and make no more."`
	Allow    planQueryCmd   `cmd:"" help:"Undo forbid."`
	Freeze   planFlipCmd    `cmd:"" help:"Stop the plan from following demand."`
	Unfreeze planFlipCmd    `cmd:"" help:"Undo freeze."`
}

type planShowCmd struct {
	Limit  *int   `help:"Show this many summaries; 0 shows all. The default is 30, and all with --json."`
	Sort   string `default:"saves" enum:"saves,bytes,cores,hits,id" help:"Show the highest first: saves, bytes, cores, hits or id."`
	Search string `placeholder:"TEXT" help:"Show only the summary with this id, those that serve this query, or those with this text in their expression or dashboard."`
}

func (cmd planShowCmd) Run(c console, parent *planCmd) error {
	form := url.Values{"sort": {cmd.Sort}, "search": {cmd.Search}}
	if cmd.Limit != nil {
		form.Set("limit", strconv.Itoa(*cmd.Limit))
	} else if !parent.JSON {
		form.Set("limit", "30")
	}
	var rep planner.Report
	return parent.show(c, http.MethodGet, "/api/v1/plan", form, &rep, func(s *sheet) { printPlan(s, rep) })
}

func printPlan(s *sheet, rep planner.Report) {
	s.line("Plan version %d: %s", rep.Version, english.Plural(rep.Total, "summary", "summaries"))
	b := rep.Budget
	if !rep.Measured && !rep.Surveyed {
		s.line("No controller answers, so coverage, costs and savings are missing.")
	} else if b.Bytes > 0 { // A tenant's report lacks the cluster's budget.
		s.line("Budget: %s of %s, %.2f of %.1f cores", bytesText(b.UsedBytes), bytesText(b.Bytes), b.UsedCores, b.Cores)
	}
	if rep.Surveyed {
		s.line("No controller answers, so misses are unknown, and hits count from each gateway's start.")
	}
	if len(rep.Silent) > 0 {
		s.line("The figures lack those of %s, which did not answer.", english.Plural(len(rep.Silent), "member", "members"))
	}
	if rep.Budget.Full {
		s.line("The budget is full: some repeated queries have no summary. Raise the nodes' --memory, or add nodes.")
		if b := rep.Budget; b.FullestNode != "" {
			s.line("Each node has its own share of it. The fullest is %s, at %.0f%%.", b.FullestNode, 100*b.FullestShare)
		}
	}
	if rep.Frozen {
		s.line("The plan is frozen; `tidemark plan unfreeze` lets it follow demand again.")
	}
	for _, expr := range rep.Forbidden {
		s.line("Forbidden: %s", expr)
	}
	if len(rep.Summaries) > 0 {
		s.section("ID", "STATE", "SINCE", "COVERAGE", "MEMORY", "MILLICORES", "HITS", "SAVES SAMPLES/S", "WINDOW", "EXPRESSION")
	}
	for _, sum := range rep.Summaries {
		state := sum.State
		if sum.Pinned {
			state = "pinned"
		}
		s.row(sum.ID, state, sum.SinceVersion, fmt.Sprintf("%s %.0f%%", sum.Coverage.State, 100*sum.Coverage.Fraction), bytesText(sum.Bytes),
			fmt.Sprintf("%.2f", 1000*sum.Cores), sum.Hits, humanize.SIWithDigits(sum.Saves, 1, ""), sum.WindowText, sum.Tenant.Mark(sum.Expr))
	}
	if more := rep.Found - len(rep.Summaries); more > 0 {
		s.line("and %d more (--limit 0 shows all)", more)
	}
	if len(rep.Misses) > 0 {
		s.section("MISSES", "WHY", "WINDOW", "EXPRESSION")
	}
	for _, m := range rep.Misses[:min(len(rep.Misses), 5)] {
		s.row(m.Misses, m.Why, m.WindowText, m.Expr)
	}
	for _, e := range rep.History[max(len(rep.History)-shownVersions, 0):] {
		s.line("")
		printEvent(s, e)
	}
}

func printEvent(s *sheet, e plan.Event) {
	var parts []string
	for _, kind := range slices.Sorted(maps.Keys(e.Counts)) {
		parts = append(parts, fmt.Sprintf("%s %d", kind, e.Counts[kind]))
	}
	if e.Reason != "" {
		parts = append(parts, e.Reason)
	}
	s.line("Version %d, %s: %s", e.Version, timeText(e.Time), strings.Join(parts, ", "))
	for _, c := range e.Changes {
		s.line("  %s %d %s: %s", c.Kind, c.ID, c.Expr, c.Reason)
	}
}

type planChangesCmd struct {
	Version uint64 `arg:""`
}

func (cmd planChangesCmd) Run(c console, parent *planCmd) error {
	var all planner.Changes
	return parent.show(c, http.MethodGet, "/api/v1/plan/changes", url.Values{"version": {fmt.Sprint(cmd.Version)}}, &all, func(s *sheet) {
		printEvent(s, all.Event)
		unknown := -all.Known
		for _, n := range all.Counts {
			unknown += n
		}
		if unknown > 0 {
			s.line("Only the leader that made this version knew the other %d.", unknown)
		}
	})
}

// planQueryCmd and planFlipCmd send the planner the command that has their name.
type planQueryCmd struct{ queryArgs }

func (cmd planQueryCmd) Run(c console, parent *planCmd, k *kong.Context) error {
	return steer(c, parent, k, cmd.form())
}

type planFlipCmd struct{}

func (planFlipCmd) Run(c console, parent *planCmd, k *kong.Context) error {
	return steer(c, parent, k, nil)
}

func steer(c console, parent *planCmd, k *kong.Context, form url.Values) error {
	var e plan.Event
	return parent.show(c, http.MethodPost, "/api/v1/admin/plan/"+k.Selected().Name, form, &e, func(s *sheet) {
		printEvent(s, e)
		if k.Selected().Name == "unpin" && len(e.Counts) == 0 {
			s.line("No pinned summary matches this query; `tidemark plan` lists them.")
		}
	})
}
