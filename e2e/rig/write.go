package rig

import (
	"cmp"
	"net/http"
	"slices"
	"sync"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"
)

// Labels parses a series' name, such as `up{job="a"}`.
func Labels(text string) labels.Labels {
	lset, err := parser.NewParser(parser.Options{}).ParseMetric(text)
	if err != nil {
		panic(err)
	}
	return lset
}

// Series makes a series with a sample at each step from start to end. value gets the sample's number.
func Series(name string, start, end, step int64, value func(i int) float64) promql.Series {
	s := promql.Series{Metric: Labels(name)}
	for t := start; t <= end; t += step {
		s.Floats = append(s.Floats, promql.FPoint{T: t, F: value(len(s.Floats))})
	}
	return s
}

// TryWrite sends one remote write request, and records its samples if they are acknowledged.
func (c Client) TryWrite(series ...promql.Series) Reply {
	var req prompb.WriteRequest
	for _, s := range series {
		ts := prompb.TimeSeries{Labels: prompb.FromLabels(s.Metric, nil)}
		for _, p := range s.Floats {
			ts.Samples = append(ts.Samples, prompb.Sample{Timestamp: p.T, Value: p.F})
		}
		for _, p := range s.Histograms {
			ts.Histograms = append(ts.Histograms, prompb.FromFloatHistogram(p.T, p.H))
		}
		req.Timeseries = append(req.Timeseries, ts)
	}
	body, err := req.Marshal()
	if err != nil {
		return Reply{Body: err.Error()}
	}
	r := c.Send(http.MethodPost, "/api/v1/write", string(snappy.Encode(nil, body)), "Content-Type", "application/x-protobuf", "Content-Encoding", "snappy")
	if r.Code == http.StatusNoContent {
		c.Acked.Add(series...)
	}
	return r
}

// Write sends samples until they are acknowledged, retrying as a sender does.
func (c Client) Write(series ...promql.Series) {
	c.T.Helper()
	for batch := range slices.Chunk(series, 500) {
		var r Reply
		Until(c.T, "a write is answered", func() bool { r = c.TryWrite(batch...); return r.Code != 0 && r.Code < 500 })
		require.Equal(c.T, http.StatusNoContent, r.Code, r.Body)
	}
}

// Record holds samples as Prometheus would. It is safe for concurrent use.
type Record struct {
	mu      sync.Mutex
	metrics map[string]map[string]promql.Series // by name, then by labels; the points are never changed
}

// Add records samples. Of two at one time, the first stays.
func (r *Record) Add(series ...promql.Series) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.metrics == nil {
		r.metrics = map[string]map[string]promql.Series{}
	}
	for _, s := range series {
		name := s.Metric.Get("__name__")
		key := s.Metric.String()
		if r.metrics[name] == nil {
			r.metrics[name] = map[string]promql.Series{}
		}
		old := r.metrics[name][key]
		r.metrics[name][key] = promql.Series{
			Metric:     s.Metric,
			Floats:     merge(old.Floats, s.Floats, func(p promql.FPoint) int64 { return p.T }),
			Histograms: merge(old.Histograms, s.Histograms, func(p promql.HPoint) int64 { return p.T }),
		}
	}
}

func merge[P any](old, more []P, timeOf func(P) int64) []P {
	all := slices.Concat(old, more)
	slices.SortStableFunc(all, func(a, b P) int { return cmp.Compare(timeOf(a), timeOf(b)) })
	return slices.CompactFunc(all, func(a, b P) bool { return timeOf(a) == timeOf(b) })
}

// selectable returns the series of every metric that one of the selectors can select.
func (r *Record) selectable(selectors [][]*labels.Matcher) (out []promql.Series) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for name, series := range r.metrics {
		if slices.ContainsFunc(selectors, func(ms []*labels.Matcher) bool {
			return !slices.ContainsFunc(ms, func(m *labels.Matcher) bool { return m.Name == "__name__" && !m.Matches(name) })
		}) {
			for _, s := range series {
				out = append(out, s)
			}
		}
	}
	return out
}
