package cli

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/tenant/drop"
	"harborline.example/tidemark/internal/tenant/limit"
	"harborline.example/tidemark/internal/tenant/promote"
	"harborline.example/tidemark/internal/tenant/usage"
)

type tenantsCmd struct {
	remote
	List  tenantsListCmd  `cmd:"" default:"1" help:"Show each tenant's series, samples, bytes, queries and quota (the default)."`
	Set   tenantsSetCmd   `cmd:"" help:"Change parts of a tenant's quota, or of the default one, or the OTLP attributes that are promoted. 0 unsets a limit, so that the default quota's holds."`
	Costs tenantsCostsCmd `cmd:"" help:"Show one tenant's metrics and labels that no query or rule has read, its costliest dashboards, and what it could drop."`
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
		if l.DefaultQuota != (limit.Quota{}) {
			s.line("The default quota: %s.", quotaText(l.DefaultQuota))
		}
		printPromoted(s, "", l.DefaultPromoted)
		for _, t := range l.Tenants {
			printPromoted(s, t.Name, t.Promoted)
			if t.AboveQuota {
				s.line("%s", aboveQuotaText(t))
			}
			for _, r := range t.Refusals {
				s.line("%s last had %s refused at %s: %s.", t.Name, r.Quota, timeText(r.At), r.Why)
			}
			if len(t.Drops)+len(t.Blocked) > 0 {
				s.line("%s has %s and %s.", t.Name, english.Plural(len(t.Drops), "drop rule", ""), english.Plural(len(t.Blocked), "blocked query", "blocked queries"))
			}
		}
	})
}

func aboveQuotaText(t usage.Tenant) string {
	text := fmt.Sprintf("%s is above its quota of %s series", t.Name, humanize.Comma(t.Quota.Series))
	if t.AboveSince != 0 {
		text += ", since " + timeText(t.AboveSince)
	}
	return text + ". After 15m, or at twice the quota, the metrics that grew get no new series."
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
	if q.SeriesPerMetric > 0 {
		parts = append(parts, humanize.Comma(q.SeriesPerMetric)+" series of each metric")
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
	Name             string    `arg:"" optional:"" help:"The tenant, which need not have written yet."`
	Default          bool      `env:"-" help:"Change the default quota, from which each tenant takes the limits that it does not set."`
	Series           *uint64   `env:"-" placeholder:"N" help:"The series that the tenant may keep. It may hold twice as many for 15 minutes."`
	SeriesPerMetric  *uint64   `env:"-" placeholder:"N" help:"The most series of one metric, with no headroom. New ones beyond that get 400."`
	SamplesPerSecond *uint64   `env:"-" placeholder:"N" help:"The most samples a second, on all gateways together. Writes beyond that get 503."`
	Retention        *duration `env:"-" placeholder:"D" help:"How far back the tenant can read, if less than the cluster keeps."`

	PromoteResourceAttributes    *string `env:"-" placeholder:"A,B" help:"The OTLP resource attributes that become labels of every series, such as k8s.namespace.name. An empty list is none."`
	PromoteAllResourceAttributes bool    `env:"-" help:"Promote them all. Any that changes then starts new series."`
	IgnoreResourceAttributes     *string `env:"-" placeholder:"A,B" help:"The exceptions to --promote-all-resource-attributes."`
}

func (cmd tenantsSetCmd) Run(c console, parent *tenantsCmd) error {
	form, setsALimit := url.Values{}, false
	for name, n := range map[string]*uint64{"series": cmd.Series, "series_per_metric": cmd.SeriesPerMetric, "samples_per_second": cmd.SamplesPerSecond} {
		if n != nil {
			form.Set(name, strconv.FormatUint(*n, 10))
			setsALimit = setsALimit || *n > 0
		}
	}
	if cmd.Retention != nil {
		form.Set("retention", cmd.Retention.String())
		setsALimit = setsALimit || *cmd.Retention > 0
	}
	setsQuota := len(form) > 0
	cmd.addPromotion(form)
	switch {
	case cmd.Default == (cmd.Name != ""):
		return fault.Invalid("give either a tenant's name or --default")
	case len(form) == 0:
		return fault.Invalid("give --series, --series-per-metric, --samples-per-second, --retention or --promote-resource-attributes")
	case cmd.Name == "*" && (setsALimit || cmd.promotes()): // It may still remove a quota that was set by mistake.
		return fault.Invalid("* is no pattern here: use `tidemark tenants set --default` for the tenants that have no limits of their own")
	}
	owner := "The quota of " + cmd.Name
	if cmd.Default {
		owner = "The default quota"
		form.Set("default", "true")
	} else {
		form.Set("name", cmd.Name)
	}
	var set usage.Set
	return parent.show(c, http.MethodPost, "/api/v1/admin/tenants", form, &set, func(s *sheet) {
		if setsQuota && set.InForce != nil {
			s.line("%s: %s. The default quota gives the limits that the tenant does not set.", owner, quotaText(*set.InForce))
		} else if setsQuota {
			s.line("%s: %s.", owner, quotaText(set.Quota))
		}
		printPromoted(s, cmd.Name, set.Promoted)
	})
}

func (cmd tenantsSetCmd) promotes() bool {
	return cmd.PromoteAllResourceAttributes || cmd.PromoteResourceAttributes != nil
}

func (cmd tenantsSetCmd) addPromotion(form url.Values) {
	if cmd.PromoteAllResourceAttributes {
		form.Set("promote_all", "true")
	}
	for name, list := range map[string]*string{"promote": cmd.PromoteResourceAttributes, "ignore": cmd.IgnoreResourceAttributes} {
		if list != nil {
			form.Set(name, *list)
		}
	}
}

// printPromoted takes no name for the default, and nil if nothing has been set.
func printPromoted(s *sheet, name string, c *promote.Change) {
	if c == nil {
		return
	}
	owner := "by default"
	if name != "" {
		owner = "for " + name
	}
	s.line("Promoted resource attributes %s, in OTLP points from %s on: %s.", owner, timeText(c.From), c.Rule)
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
		s.section("SERIES SAVED", "MEMORY SAVED", "PROPOSED COMMAND")
		for _, d := range costs.Drops {
			s.row(humanize.Comma(d.Series), bytesText(d.Memory), drop.Command(costs.Tenant, d.Selector))
		}
	})
}
