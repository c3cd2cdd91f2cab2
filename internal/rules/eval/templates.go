package eval

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	texttemplate "text/template"
	"time"
	"unsafe"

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

	parsed     map[string]*texttemplate.Template // by text
	parsedAt   int64                             // the evaluation time that their functions are bound to
	meter      meter                             // of the running expansion
	spareSpent int                               // of spareTextBytes
	took       time.Duration
}

func (x *expander) labels(sample promql.Sample) labels.Labels {
	b := labels.NewBuilder(sample.Metric).Del(model.MetricNameLabel)
	x.rule.Labels.Range(func(l labels.Label) {
		text, ok := x.expandWithin(l.Value, sample, ownTextBytes(l.Value, sample)) // An alert's identity must not depend on other alerts.
		if !ok {
			x.refusal = x.lastRefusal
		}
		b.Set(l.Name, text)
	})
	return b.Set(labels.AlertName, x.rule.Name).Labels()
}

// annotations returns those of each sample. Each text passes through afford before the next is expanded.
func (x *expander) annotations(samples []promql.Sample, afford func(name, text string) string) []labels.Labels {
	pairs := make([][]string, len(samples))
	x.rule.Annotations.Range(func(l labels.Label) {
		for i, sample := range samples {
			text, _ := x.expand(l.Value, sample)
			pairs[i] = append(pairs[i], l.Name, afford(l.Name, text))
		}
	})
	all := make([]labels.Labels, len(samples))
	for i := range all {
		all[i] = labels.FromStrings(pairs[i]...)
	}
	return all
}

// expand returns an annotation. It may be longer than its own allowance while the task's spare bytes last.
func (x *expander) expand(text string, sample promql.Sample) (_ string, ok bool) {
	own := ownTextBytes(text, sample)
	spare := min(max(spareTextBytes-x.spareSpent, 0), maxTextBytes)
	result, ok := x.expandWithin(text, sample, own+spare)
	x.spareSpent += max(len(result)-own, 0)
	return result, ok
}

// expandWithin returns the text of the error if the template fails, as Prometheus does. A text that is too long is cut, and says so.
func (x *expander) expandWithin(text string, sample promql.Sample, limit int) (_ string, ok bool) {
	if !isTemplate(text) {
		return text, true
	}
	x.meter = meter{limit: limit}
	err := x.execute(text, sample)
	if err == nil {
		return validText(string(x.meter.text)), true
	}
	if !errors.Is(err, errTextTooLong) {
		x.meter.text = nil
	}
	return validText(fmt.Sprintf("%s<error expanding template: %s>", x.meter.text, err)), false
}

func isTemplate(text string) bool { return strings.Contains(text, "{{") }

func validText(text string) string { return strings.ToValidUTF8(text, "\uFFFD") }

func (x *expander) dataOf(sample promql.Sample) any {
	return template.AlertTemplateData(sample.Metric.Map(), x.ExternalLabels, x.ExternalURL.String(), sample)
}

func (x *expander) execute(text string, sample promql.Sample) (err error) {
	if x.took > maxTemplateTime {
		x.lastRefusal = fmt.Errorf("the rule's templates took more than %s: %w", maxTemplateTime, context.DeadlineExceeded)
		return x.lastRefusal
	}
	began := time.Now()
	defer func() {
		x.took += time.Since(began)
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
	}()
	t, err := x.parse(text, sample.T)
	if err != nil {
		return err
	}
	if err := t.Execute(&x.meter, x.dataOf(sample)); err != nil {
		return fmt.Errorf("error executing template %v: %w", t.Name(), err)
	}
	return nil
}

// parse returns a template that reports to x.meter.
func (x *expander) parse(text string, at int64) (*texttemplate.Template, error) {
	if x.parsed == nil || x.parsedAt != at {
		x.parsed = map[string]*texttemplate.Template{}
		x.parsedAt = at
	}
	if t := x.parsed[text]; t != nil {
		return t, nil
	}
	name := "__alert_" + x.rule.Name
	functions := x.meter.wrap(x.functions(at), text)
	t, err := texttemplate.New(name).Funcs(functions).Option("missingkey=zero").Parse(variables + text)
	if err != nil {
		return nil, fmt.Errorf("error parsing template %v: %w", name, err)
	}
	x.meter.watch(t)
	x.parsed[text] = t
	return t, nil
}

// functions returns Prometheus' template functions. Its expander keeps them private, and writes only to a buffer with no limit.
func (x *expander) functions(at int64) texttemplate.FuncMap {
	theirs := template.NewTemplateExpander(x.ctx, "", "", nil, model.Time(at), x.query, x.ExternalURL, nil)
	field := reflect.ValueOf(theirs).Elem().FieldByName("funcMap")
	functions := reflect.NewAt(field.Type(), unsafe.Pointer(field.UnsafeAddr())).Elem().Interface().(texttemplate.FuncMap)
	functions["query"] = x.reusingLast(reflect.ValueOf(functions["query"]))
	return functions
}

// reusingLast wraps the function `query`, so that a query which every alert repeats runs once.
func (x *expander) reusingLast(query reflect.Value) any {
	var lastText string
	var last []reflect.Value // the series and the error
	return reflect.MakeFunc(query.Type(), func(args []reflect.Value) []reflect.Value {
		if last == nil || args[0].String() != lastText {
			lastText = args[0].String()
			last = query.Call(args)
		}
		series := last[0]
		x.meter.charge(series.Len() * seriesBytes)
		copied := reflect.AppendSlice(reflect.Zero(series.Type()), series) // sortByLabel sorts in place.
		return []reflect.Value{copied, last[1]}
	}).Interface()
}

func (x *expander) query(ctx context.Context, text string, at time.Time) (promql.Vector, error) {
	if x.lastRefusal != nil {
		return nil, x.lastRefusal
	}
	vector, err := x.Vector(ctx, Instant(x.rule.Group, text, at.UnixMilli()))
	if Transient(err) {
		x.lastRefusal = err
	}
	if len(vector)*seriesBytes > maxValueBytes {
		return nil, errValuesTooLarge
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
