package ruleapi

import (
	"context"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/rules/alert"
	"harborline.example/tidemark/internal/rules/repair"
	"harborline.example/tidemark/internal/rules/ruler"
	"harborline.example/tidemark/internal/rules/ruleset"
)

// Groups is the data of /api/v1/rules. This type and those in it have the JSON of Prometheus, whose own would link in its whole server.
type Groups struct {
	Groups    []Group `json:"groups"`
	NextToken string  `json:"groupNextToken,omitempty"`
}

// Group is a group and how its rules stand.
type Group struct {
	Name     string  `json:"name"`
	File     string  `json:"file"` // the namespace
	Rules    []Rule  `json:"rules"`
	Interval float64 `json:"interval"`
	Limit    int     `json:"limit"`
	Timing
	// Prometheus has neither of these.
	Gateway string `json:"gateway,omitempty"` // that last evaluated it
	Tenant  string `json:"tenant,omitempty"`
}

// Timing describes the last evaluation.
type Timing struct {
	EvaluationTime float64   `json:"evaluationTime"`
	LastEvaluation time.Time `json:"lastEvaluation"`
}

// Rule is a recording or an alerting rule.
type Rule struct {
	Name      string        `json:"name"`
	Query     string        `json:"query"`
	Labels    labels.Labels `json:"labels"`
	Health    string        `json:"health"`
	LastError string        `json:"lastError,omitempty"`
	Type      string        `json:"type"`
	// Unrepaired says which recorded times may differ from the expression, and why. Prometheus has no such field.
	Unrepaired string `json:"unrepaired,omitempty"`
	Timing
	*Alerting
}

// Alerting is what only an alerting rule has.
type Alerting struct {
	State         string        `json:"state"`
	Duration      float64       `json:"duration"`
	KeepFiringFor float64       `json:"keepFiringFor"`
	Annotations   labels.Labels `json:"annotations"`
	Alerts        []Alert       `json:"alerts"`
}

// Alert is a pending or a firing alert.
type Alert struct {
	Labels          labels.Labels `json:"labels"`
	Annotations     labels.Labels `json:"annotations"`
	State           string        `json:"state"`
	ActiveAt        time.Time     `json:"activeAt"`
	KeepFiringSince time.Time     `json:"keepFiringSince,omitzero"`
	Value           string        `json:"value"`
}

// unknown is the health and the state of a rule that has not been evaluated yet.
const unknown = "unknown"

func (x Routes) rules(ctx context.Context, form url.Values) (any, error) {
	f, err := parseFilter(x.server, form)
	if err != nil {
		return nil, err
	}
	all, err := x.status(ctx)
	if err != nil {
		return nil, err
	}
	all, err = f.fromToken(all)
	if err != nil {
		return nil, err
	}
	if err := hold(ctx, x.budget.lists, f.pageBytes(all)); err != nil {
		return nil, err
	}
	page := Groups{Groups: []Group{}}
	for _, g := range all {
		listed := groupOf(g, f)
		if len(listed.Rules) == 0 {
			continue
		}
		if len(page.Groups) == f.groupLimit {
			page.NextToken = tokenOf(g)
			break
		}
		page.Groups = append(page.Groups, listed)
	}
	return page, nil
}

// pageBytes estimates the memory of the page that begins with the first of some groups.
func (f filter) pageBytes(groups []ruler.GroupStatus) (size int64) {
	listed := 0
	for _, g := range groups {
		if listed == f.groupLimit {
			break
		}
		before := size
		for i, r := range g.Rules {
			if !f.keeps(r) {
				continue
			}
			size += listedRuleBytes(g.Spec.Rules[i]) + int64(r.Labels.ByteSize())*listCopies
			if !f.excludeAlerts {
				size += listedAlertBytes(g.State.Of(r).Alerts)
			}
		}
		if size > before {
			listed++
		}
	}
	return size
}

func groupOf(g ruler.GroupStatus, f filter) Group {
	listed := Group{
		Name: g.Key.Name, File: g.Key.Namespace.Name, Interval: seconds(g.Grid.Interval), Limit: g.Spec.Limit,
		Timing: timingOf(g.State.Timing), Gateway: g.State.Gateway, Tenant: g.Key.Namespace.Tenant,
	}
	for _, r := range g.Rules {
		if !f.keeps(r) {
			continue
		}
		rule := ruleOf(r, g.State.Of(r))
		if r.Alerting && !f.excludeAlerts {
			rule.Alerts = appendAlerts([]Alert{}, g.State.Of(r).Alerts)
		}
		listed.Rules = append(listed.Rules, rule)
	}
	return listed
}

// ruleOf leaves out the alerts.
func ruleOf(r *ruleset.Rule, state ruler.RuleState) Rule {
	rule := Rule{Name: r.Name, Query: r.Query, Labels: r.Labels, Health: "ok", LastError: state.Error, Type: "recording", Timing: timingOf(state.Timing)}
	if state.Error != "" {
		rule.Health = "err"
	} else if state.LastEvaluation == 0 {
		rule.Health = unknown
	}
	if !r.Alerting {
		rule.Unrepaired = unrepaired(state.Repair)
		return rule
	}
	rule.Type = "alerting"
	rule.Alerting = &Alerting{
		State: alert.Inactive, Duration: seconds(r.For), KeepFiringFor: seconds(r.KeepFiringFor), Annotations: r.Annotations,
	}
	if rule.Health == unknown {
		rule.State = unknown
	}
	for _, a := range state.Alerts {
		if rule.State != alert.Firing {
			rule.State = a.State()
		}
	}
	return rule
}

func unrepaired(state repair.State) string {
	between := func(s repair.Stretch) string {
		return "times from " + timeOf(s.From).Format(time.RFC3339) + " to " + timeOf(s.To).Format(time.RFC3339)
	}
	var notes []string
	if !state.GivenUp.IsEmpty() {
		notes = append(notes, "some "+between(state.GivenUp)+" may lack late samples, and stay as they are")
	}
	if len(state.Refused) > 0 {
		notes = append(notes, "some "+between(state.Refused.Hull())+" will be tried again: "+state.Refusal)
	}
	return strings.Join(notes, "; ")
}

func appendAlerts(list []Alert, alerts []alert.Alert) []Alert {
	for _, a := range alerts {
		list = append(list, Alert{
			Labels: a.Labels, Annotations: a.Annotations, State: a.State(), ActiveAt: timeOf(a.ActiveAt),
			KeepFiringSince: timeOf(a.KeepFiringSince), Value: strconv.FormatFloat(float64(a.Value), 'e', -1, 64),
		})
	}
	return list
}

func (x Routes) alerts(ctx context.Context, _ url.Values) (any, error) {
	all, err := x.status(ctx)
	if err != nil {
		return nil, err
	}
	var size int64
	for _, g := range all {
		for _, state := range g.State.Rules {
			size += listedAlertBytes(state.Alerts)
		}
	}
	if err := hold(ctx, x.budget.lists, size); err != nil {
		return nil, err
	}
	list := []Alert{}
	for _, g := range all {
		for _, r := range g.Rules {
			list = appendAlerts(list, g.State.Of(r).Alerts)
		}
	}
	return map[string][]Alert{"alerts": list}, nil
}

func (x Routes) alertmanagers(context.Context, url.Values) (any, error) {
	type target struct {
		URL string `json:"url"`
	}
	active := []target{}
	for _, address := range x.Ruler.Alertmanagers() {
		active = append(active, target{address})
	}
	return map[string][]target{"activeAlertmanagers": active, "droppedAlertmanagers": {}}, nil
}

func timingOf(t ruler.Timing) Timing { return Timing{t.Seconds, timeOf(t.LastEvaluation)} }

func seconds(ms int64) float64 { return float64(ms) / 1000 }

// timeOf returns the zero time for 0.
func timeOf(ms int64) time.Time {
	if ms == 0 {
		return time.Time{}
	}
	return time.UnixMilli(ms).UTC()
}
