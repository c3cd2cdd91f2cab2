package gateway

import (
	"fmt"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/drop"
	"harborline.example/tidemark/internal/tenant/limit"
	"harborline.example/tidemark/internal/write/route"
)

// This file words a quota's refusal for the sender's log.

// A refusedMetric is the metric with the most refused series in a request.
type refusedMetric struct {
	name  string
	label string // that has the most values among those series, or "" if there is only one series
}

func mostRefused(series []route.Newcomer, isRefused []bool) refusedMetric {
	byMetric := map[string][]labels.Labels{}
	var most string
	for i, s := range series {
		if !isRefused[i] {
			continue
		}
		name := s.Labels.Get(model.MetricNameLabel)
		byMetric[name] = append(byMetric[name], s.Labels)
		if len(byMetric[name]) > len(byMetric[most]) {
			most = name
		}
	}
	_, name := tenant.Split(most)
	return refusedMetric{name: name, label: mostVariedLabel(byMetric[most])}
}

func mostVariedLabel(series []labels.Labels) (name string) {
	const sample = 1000
	seen, values := map[labels.Label]bool{}, map[string]int{"": 1}
	for _, lset := range series[:min(len(series), sample)] {
		lset.Range(func(l labels.Label) {
			if seen[l] || l.Name == batch.StreamLabel {
				return
			}
			seen[l] = true
			values[l.Name]++
			if values[l.Name] > values[name] {
				name = l.Name
			}
		})
	}
	return name
}

func whyRefused(cause limit.Cause, quota limit.Quota, m refusedMetric) string {
	metric := fmt.Sprintf("the metric %q", m.name)
	if m.label != "" {
		metric += fmt.Sprintf(", whose new series differ most in the label %q,", m.label)
	}
	switch cause {
	case limit.AtTwice:
		return fmt.Sprintf("the tenant has twice its quota of %d series, and %s has grown", quota.Series, metric)
	case limit.Overdue:
		return fmt.Sprintf("the tenant has been above its quota of %d series for %s, and %s has grown", quota.Series, model.Duration(limit.HeadroomLasts), metric)
	case limit.AtCeiling:
		return fmt.Sprintf("the tenant has used all the headroom above its quota of %d series, so %s can have no more", quota.Series, metric)
	case limit.TooManyLive:
		return fmt.Sprintf("the tenant has had three times its quota of %d series within 15m, so %s can have no more", quota.Series, metric)
	case limit.CameBack:
		return fmt.Sprintf("series that had ended have just taken the tenant past the headroom above its quota of %d series, and %s has grown", quota.Series, metric)
	case limit.MetricFull:
		return fmt.Sprintf("%s is at the tenant's limit of %d series for each metric", metric, quota.SeriesPerMetric)
	case limit.NeverGotIn:
		return fmt.Sprintf("the tenant's quota has just refused series, and %s has stale markers of series that are not stored", metric)
	}
	return fmt.Sprintf("the tenant is at its quota of %d series", quota.Series)
}

// adviceToDrop names the command that discards a runaway. At the ceiling, the refused metric may be one that did not grow.
func adviceToDrop(cause limit.Cause, tenantName string, m refusedMetric) string {
	if cause == limit.AtCeiling || cause == limit.NeverGotIn {
		return ""
	}
	selector := cluster.Whole(m.name)
	if m.label != "" {
		selector = append(selector, &labels.Matcher{Type: labels.MatchNotEqual, Name: m.label})
	}
	return fmt.Sprintf("; `%s` would discard those series", drop.Command(tenantName, pattern.SelectorText(selector)))
}

func whyToWait(quota limit.Quota) string {
	if quota.Series == 0 {
		return fmt.Sprintf("a metric may be at the tenant's limit of %d series", quota.SeriesPerMetric)
	}
	return fmt.Sprintf("the tenant may be past the headroom above its quota of %d series", quota.Series)
}
