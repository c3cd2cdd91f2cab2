package survey

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"harborline.example/tidemark/internal/bench/check"
	"harborline.example/tidemark/internal/bench/oracle"
)

// lookup asks for series, for the values of a label, or with neither for label names, over the whole history.
type lookup struct {
	name   string
	series bool
	label  string
	match  string
}

func (l lookup) String() string { return l.name }

func lookups() []lookup {
	return []lookup{
		{name: "label names"},
		{name: "label names of a metric", match: `http_requests_total`},
		{name: "label names of a job", match: `{job="$job"}`},
		{name: "label values, metric names", label: "__name__"},
		{name: "label values, all pods", label: "pod"},
		{name: "label values of a metric", label: "pod", match: `http_request_duration_seconds_bucket`},
		{name: "label values of a metric and job", label: "instance", match: `up{job="$job"}`},
		{name: "label values of a job", label: "__name__", match: `{job="$job"}`},
		{name: "series of a metric", series: true, match: `http_requests_total`},
		{name: "series of a pod", series: true, match: `{pod="$pod"}`},
	}
}

func (s *scene) lookUpAll(ctx context.Context, d *data) {
	for _, l := range lookups() {
		if !s.wants(l.name) {
			continue
		}
		l.match = d.fill(l.match)
		var body []byte
		r, err := median(func() (err error) {
			body, err = s.client.Get(ctx, l.path(d))
			return err
		})
		if err == nil && !s.Lenient {
			err = l.check(ctx, d, body)
		}
		s.record(l.name, r, err)
	}
}

func (l lookup) path(d *data) string {
	form := url.Values{"start": {strconv.FormatInt(d.origin/1000, 10)}, "end": {strconv.FormatInt(d.end/1000, 10)}}
	if l.match != "" {
		form.Set("match[]", l.match)
	}
	switch {
	case l.series:
		return "/api/v1/series?" + form.Encode()
	case l.label != "":
		return "/api/v1/label/" + l.label + "/values?" + form.Encode()
	}
	return "/api/v1/labels?" + form.Encode()
}

func parseSelector(text string) ([]*labels.Matcher, error) {
	return parser.NewParser(parser.Options{}).ParseMetricSelector(text)
}

// eachSeries visits the series of a selector, with their samples from one time to the end.
func (d *data) eachSeries(ctx context.Context, matchers []*labels.Matcher, from int64, each func(storage.Series)) error {
	querier, err := oracle.Data{World: d.world, Origin: d.origin, Until: d.feed.Acked().Of}.Querier(from, d.end)
	if err != nil {
		return err
	}
	set := querier.Select(ctx, false, nil, matchers...)
	for set.Next() {
		each(set.At())
	}
	return set.Err()
}

func (l lookup) check(ctx context.Context, d *data, body []byte) (err error) {
	var matchers []*labels.Matcher
	if l.match != "" {
		if matchers, err = parseSelector(l.match); err != nil {
			return err
		}
	}
	want := map[string]bool{}
	err = d.eachSeries(ctx, matchers, d.origin, func(s storage.Series) {
		switch lset := s.Labels(); {
		case l.series:
			want[lset.String()] = true
		case l.label == "":
			lset.Range(func(l labels.Label) { want[l.Name] = true })
		case lset.Has(l.label):
			want[lset.Get(l.label)] = true
		}
	})
	if err != nil {
		return err
	}
	got, err := l.decode(body)
	slices.Sort(got)
	if err == nil && !slices.Equal(got, slices.Sorted(maps.Keys(want))) {
		return fmt.Errorf("%w: %d items, which are not the right %d", errWrong, len(got), len(want))
	}
	return err
}

func (l lookup) decode(body []byte) ([]string, error) {
	var words struct{ Data []string }
	if !l.series {
		err := json.Unmarshal(body, &words)
		return words.Data, err
	}
	var series struct{ Data []labels.Labels }
	err := json.Unmarshal(body, &series)
	for _, lset := range series.Data {
		words.Data = append(words.Data, lset.String())
	}
	return words.Data, err
}

// checkSamples checks the answer to a bare range selector of floats.
func (d *data) checkSamples(ctx context.Context, r check.Record) error {
	expr, err := oracle.Parse(r.Query.Expr)
	if err != nil {
		return err
	}
	var answer struct {
		Data struct {
			Result []struct {
				Metric labels.Labels
				Values []model.SamplePair
			}
		}
	}
	if err := json.Unmarshal(r.Answer.Body, &answer); err != nil {
		return err
	}
	got := samples{}
	for _, s := range answer.Data.Result {
		got[s.Metric.String()] = s.Values
	}
	selector := expr.(*parser.MatrixSelector)
	want, err := d.samplesOf(ctx, selector.VectorSelector.String(), d.end-selector.Range.Milliseconds()+1)
	if err != nil {
		return err
	}
	return got.compare(want)
}
