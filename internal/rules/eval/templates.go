package eval

import (
	"context"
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

func (x *expander) annotations(sample promql.Sample) labels.Labels {
	b := labels.NewScratchBuilder(x.rule.Annotations.Len())
	x.rule.Annotations.Range(func(l labels.Label) {
		text, _ := x.expand(l.Value, sample)
		b.Add(l.Name, text)
	})
	return b.Labels()
}

// expand returns the text of the error if the template fails, as Prometheus does.
func (x *expander) expand(text string, sample promql.Sample) (_ string, ok bool) {
	if !strings.Contains(text, "{{") {
		return text, true
	}
	data := template.AlertTemplateData(sample.Metric.Map(), x.ExternalLabels, x.ExternalURL.String(), sample)
	t := template.NewTemplateExpander(x.ctx, variables+text, "__alert_"+x.rule.Name, data, model.Time(sample.T), x.query, x.ExternalURL, nil)
	result, err := t.Expand()
	if err != nil {
		result = fmt.Sprintf("<error expanding template: %s>", err)
	}
	return strings.ToValidUTF8(result, "\uFFFD"), err == nil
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
		if mentions("{{") && slices.ContainsFunc([]string{"value", "Value", "query", "now"}, mentions) {
			vary = true
		}
	})
	return vary
}
