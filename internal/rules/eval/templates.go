package eval

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/template"

	"harborline.example/tidemark/internal/rules/ruleset"
)

// variables are those that Prometheus defines for every template.
const variables = "{{$labels := .Labels}}{{$externalLabels := .ExternalLabels}}{{$externalURL := .ExternalURL}}{{$value := .Value}}"

// expander expands the templates of one rule for one task. A sample's time is that of its evaluation.
type expander struct {
	*Evaluator
	ctx  context.Context
	rule *ruleset.Rule

	lastRefusal error // of a template's query. Later ones are not tried, since each could wait as long.
	// refusal is set if a label's query was refused. The task must then fail: with another label it would be another alert.
	refusal error
}

func (x *expander) labels(sample promql.Sample) labels.Labels {
	b := labels.NewBuilder(sample.Metric).Del(model.MetricNameLabel)
	x.rule.Labels.Range(func(l labels.Label) {
		text, ok := x.expand(l.Value, sample)
		if !ok {
			x.refusal = x.lastRefusal
		}
		b.Set(l.Name, text)
	})
	return b.Set(labels.AlertName, x.rule.Name).Labels()
}

// annotations returns those of each sample.
func (x *expander) annotations(samples []promql.Sample) []labels.Labels {
	pairs := make([][]string, len(samples))
	x.rule.Annotations.Range(func(l labels.Label) {
		for i, text := range x.expandAll(l.Value, samples) {
			pairs[i] = append(pairs[i], l.Name, text)
		}
	})
	all := make([]labels.Labels, len(samples))
	for i := range all {
		all[i] = labels.FromStrings(pairs[i]...)
	}
	return all
}

// expandAll is expand for many samples. Prometheus' expander parses its template at each call, which is most of the cost.
// So this tries a single call that loops over the samples.
func (x *expander) expandAll(text string, samples []promql.Sample) []string {
	if len(samples) > 1 && isTemplate(text) {
		data := make([]any, len(samples))
		for i, sample := range samples {
			data[i] = x.dataOf(sample)
		}
		mark := rand.Text()
		loop := fmt.Sprintf(`{{define %[1]q}}%[2]s{{end}}{{range .}}{{template %[1]q .}}%[1]s{{end}}`, "/"+mark, variables+text)
		if result, err := x.execute(loop, data, samples[0].T); err == nil {
			return strings.Split(result, "/"+mark)[:len(samples)]
		}
	}
	results := make([]string, len(samples))
	for i, sample := range samples {
		results[i], _ = x.expand(text, sample)
	}
	return results
}

// expand returns the text of the error if the template fails, as Prometheus does.
func (x *expander) expand(text string, sample promql.Sample) (_ string, ok bool) {
	if !isTemplate(text) {
		return text, true
	}
	result, err := x.execute(variables+text, x.dataOf(sample), sample.T)
	if err != nil {
		return validText(fmt.Sprintf("<error expanding template: %s>", err)), false
	}
	return result, true
}

func isTemplate(text string) bool { return strings.Contains(text, "{{") }

func validText(text string) string { return strings.ToValidUTF8(text, "\uFFFD") }

func (x *expander) dataOf(sample promql.Sample) any {
	return template.AlertTemplateData(sample.Metric.Map(), x.ExternalLabels, x.ExternalURL.String(), sample)
}

func (x *expander) execute(text string, data any, at int64) (string, error) {
	result, err := template.NewTemplateExpander(x.ctx, text, "__alert_"+x.rule.Name, data, model.Time(at), x.query, x.ExternalURL, nil).Expand()
	return validText(result), err
}

func (x *expander) query(ctx context.Context, text string, at time.Time) (promql.Vector, error) {
	if x.lastRefusal != nil {
		return nil, x.lastRefusal
	}
	vector, err := x.Vector(ctx, Instant(x.rule.Group, text, at.UnixMilli()))
	if Transient(err) {
		x.lastRefusal = err
	}
	return vector, err
}

// labelsVary reports whether a rule's labels may differ between two evaluations of one series.
func labelsVary(r *ruleset.Rule) (vary bool) {
	r.Labels.Range(func(l labels.Label) {
		mentions := func(word string) bool { return strings.Contains(l.Value, word) }
		if isTemplate(l.Value) && slices.ContainsFunc([]string{"value", "Value", "query", "now"}, mentions) {
			vary = true
		}
	})
	return vary
}
