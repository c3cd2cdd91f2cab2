package cli

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/inspect/cardinality"
	"harborline.example/tidemark/internal/inspect/running"
	"harborline.example/tidemark/internal/tenant"
)

type cardinalityCmd struct {
	remote
	Limit int `default:"10" help:"Lines in each list."`
}

func (cmd cardinalityCmd) Run(c console) error {
	var reply struct{ Data cardinality.Report }
	return cmd.show(c, http.MethodGet, "/api/v1/status/tsdb", url.Values{"limit": {strconv.Itoa(cmd.Limit)}}, &reply, func(s *sheet) {
		g := reply.Data.Tidemark
		s.line("%s live series at %s, %s in the last %s", humanize.Comma(reply.Data.Head.Series), timeText(g.Time), signed(g.Growth), spanText(g.Window))
		printRanking(s, "SERIES", "METRICS", g.Metrics)
		printRanking(s, "SERIES", "JOBS", g.Jobs)
		printRanking(s, "VALUES", "LABELS", g.Labels)
	})
}

func printRanking(s *sheet, unit, what string, r cardinality.Ranking) {
	for i, lines := range [][]cardinality.Line{r.Largest, r.Growing} {
		if len(lines) > 0 {
			s.section(unit, "GROWTH", []string{"LARGEST ", "FASTEST GROWING "}[i]+what)
		}
		for _, l := range lines {
			s.row(humanize.Comma(l.Count), signed(l.Growth), l.Name)
		}
	}
}

func signed(n int64) string {
	if n > 0 {
		return "+" + humanize.Comma(n)
	}
	return humanize.Comma(n)
}

func spanText(ms int64) string { return model.Duration(time.Duration(ms) * time.Millisecond).String() }

type queriesCmd struct {
	remote
	Show    queriesShowCmd    `cmd:"" default:"withargs" help:"List the running and the recent costly queries (the default)."`
	Cancel  queriesCancelCmd  `cmd:"" help:"Stop a running query, on its gateway and on the nodes."`
	Block   queriesBlockCmd   `cmd:"" help:"Refuse one tenant's query with 422, however it is spelled."`
	Unblock queriesUnblockCmd `cmd:"" help:"Let a blocked query run again."`
	Blocked queriesBlockedCmd `cmd:"" help:"List the blocked queries."`
}

type queriesShowCmd struct {
	Limit int `default:"20" help:"Lines in each list."`
}

func (cmd queriesShowCmd) Run(c console, parent *queriesCmd) error {
	var l running.List
	return parent.show(c, http.MethodGet, "/api/v1/queries", url.Values{"limit": {strconv.Itoa(cmd.Limit)}}, &l, func(s *sheet) {
		s.line("%d running, and %d costly ones listed from the last %s", l.Total, len(l.Recent), model.Duration(running.Remember))
		if len(l.Silent) > 0 {
			s.line("No answer from %s, whose queries are missing.", strings.Join(l.Silent, ", "))
		}
		if len(l.Running) > 0 {
			s.section("ID", "RUNNING FOR", "FETCHED", "GATEWAY", "FROM", "RANGE", "QUERY")
		}
		for _, q := range l.Running {
			s.row(q.ID, secondsText(q.Seconds), bytesText(q.Bytes), q.Gateway, askerOf(q), rangeOf(q), q.Text)
		}
		if len(l.Recent) > 0 {
			s.section("WORK", "TIME", "RUNS", "LAST RUN", "TOOK", "SERIES", "SAMPLES", "OUTCOME", "FROM", "RANGE", "QUERY")
		}
		for _, q := range l.Recent {
			series, samples := "?", "?"
			if q.Path != "" {
				series, samples = humanize.Comma(q.Series), humanize.Comma(q.Samples)
			}
			s.row(secondsText(q.TotalWorkSeconds), secondsText(q.TotalSeconds), q.Runs, timeText(q.Began), secondsText(q.Seconds), series, samples,
				fmt.Sprintf("%.34s", cmp.Or(q.Error, q.Path, "answered")), askerOf(q.Query), rangeOf(q.Query), q.Text)
		}
	})
}

func secondsText(s float64) string { return fmt.Sprintf("%.2fs", s) }

func askerOf(q running.Query) string {
	if q.Rule {
		q.Client = "a rule at " + q.Client
	}
	return tenant.ID(q.Tenants).Mark(cmp.Or(q.Dashboard, q.Client))
}

func rangeOf(q running.Query) string {
	switch {
	case q.Step > 0:
		return spanText(q.Range) + " by " + spanText(q.Step)
	case q.Route == "query":
		return "instant"
	}
	return q.Route
}

type queriesCancelCmd struct {
	ID string `arg:"" help:"From the list."`
}

func (cmd queriesCancelCmd) Run(c console, parent *queriesCmd) error {
	var q running.Query
	return parent.show(c, http.MethodPost, "/api/v1/admin/queries/cancel?"+api.AllTenants, url.Values{"id": {cmd.ID}}, &q, func(s *sheet) {
		s.line("Stopped after %s on %s: %s", secondsText(q.Seconds), q.Gateway, q.Text)
	})
}
