package cli

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/tenant/limit"
	"harborline.example/tidemark/internal/tenant/usage"
)

type tenantsCmd struct {
	remote
	List  tenantsListCmd  `cmd:"" default:"1" help:"Show each tenant's series, samples, bytes, queries and quota (the default)."`
	Set   tenantsSetCmd   `cmd:"" help:"Change parts of a tenant's quota. 0 removes a limit."`
	Costs tenantsCostsCmd `cmd:"" help:"Show one tenant's metrics and labels that no query or rule has read, and its costliest dashboards."`
}

type tenantsListCmd struct{}

func (tenantsListCmd) Run(c console, parent *tenantsCmd) error {
	var l usage.List
	return parent.show(c, http.MethodGet, "/api/v1/tenants", nil, &l, func(s *sheet) {
		printSilent(s, l.Silent)
		s.row("TENANT", "SERIES", "SAMPLES/S", "ON DISK", "QUERIES/S", "QUERY SECONDS/S", "QUOTA")
		for _, t := range l.Tenants {
			s.row(t.Name, humanize.Comma(t.Series), humanize.Comma(int64(t.Samples+0.5)), bytesText(t.Bytes),
				fmt.Sprintf("%.2f", t.Queries), fmt.Sprintf("%.3f", t.QuerySeconds), quotaText(t.Quota))
		}
	})
}

func printSilent(s *sheet, gateways []string) {
	if len(gateways) > 0 {
		s.line("No answer from %s, whose writes and queries are missing.", strings.Join(gateways, ", "))
	}
}

func quotaText(q limit.Quota) string {
	var parts []string
	if q.Series > 0 {
		parts = append(parts, humanize.Comma(q.Series)+" series")
	}
	if q.SamplesPerSecond > 0 {
		parts = append(parts, humanize.Comma(q.SamplesPerSecond)+" samples a second")
	}
	if q.Retention > 0 {
		parts = append(parts, "kept for "+lengthText(q.Retention))
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}

type tenantsSetCmd struct {
	Name             string    `arg:"" help:"The tenant, which need not have written yet."`
	Series           *uint64   `env:"-" placeholder:"N" help:"The most series at a time. New ones beyond that get 400."`
	SamplesPerSecond *uint64   `env:"-" placeholder:"N" help:"The most samples a second, on all gateways together. Writes beyond that get 503."`
	Retention        *duration `env:"-" placeholder:"D" help:"How long the tenant's samples are kept, if less than the cluster's retention. Older ones are hidden at once, and deleted from a day later on."`
	Now              bool      `env:"-" help:"With --retention, delete the older samples now. That cannot be undone."`
}

func (cmd tenantsSetCmd) Run(c console, parent *tenantsCmd) error {
	form := url.Values{"name": {cmd.Name}}
	if cmd.Series != nil {
		form.Set("series", strconv.FormatUint(*cmd.Series, 10))
	}
	if cmd.SamplesPerSecond != nil {
		form.Set("samples_per_second", strconv.FormatUint(*cmd.SamplesPerSecond, 10))
	}
	if cmd.Retention != nil {
		form.Set("retention", cmd.Retention.String())
	}
	if cmd.Now && cmd.Retention == nil {
		return fault.Invalid("--now goes with --retention")
	}
	if cmd.Now {
		form.Set("now", "true")
	}
	if len(form) == 1 {
		return fault.Invalid("give --series, --samples-per-second or --retention")
	}
	var q limit.Quota
	return parent.show(c, http.MethodPost, "/api/v1/admin/tenants", form, &q, func(s *sheet) {
		s.line("The quota of %s: %s.", cmd.Name, quotaText(q))
		if cmd.Retention != nil && q.NextDeletion != 0 {
			s.line("Older samples are hidden now, and are deleted for good from %s on.", timeText(q.NextDeletion))
		}
	})
}

type tenantsCostsCmd struct {
	Limit int `default:"20" help:"Lines in each list. The labels are those of so many of the largest metrics that are read."`
}

func (cmd tenantsCostsCmd) Run(c console, parent *tenantsCmd) error {
	var costs usage.Costs
	return parent.show(c, http.MethodPost, "/api/v1/tenants/costs", url.Values{"limit": {strconv.Itoa(cmd.Limit)}}, &costs, func(s *sheet) {
		s.line("The gateways know what has been read since %s.", timeText(costs.Since))
		printSilent(s, costs.Silent)
		s.section("SERIES", "ON DISK", "UNREAD METRIC")
		for _, m := range costs.Metrics {
			s.row(humanize.Comma(m.Series), bytesText(m.Bytes), m.Name)
		}
		s.section("SERIES SAVED", "ON DISK", "UNREAD LABEL", "OF METRIC")
		for _, l := range costs.Labels {
			s.row(humanize.Comma(l.Series), bytesText(l.Bytes), l.Label, l.Metric)
		}
		s.section("QUERY SECONDS/S", "QUERIES/S", "DASHBOARD")
		for _, d := range costs.Dashboards {
			s.row(fmt.Sprintf("%.4f", d.QuerySeconds), fmt.Sprintf("%.2f", d.Queries), d.Name)
		}
	})
}
