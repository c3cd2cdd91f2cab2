package rig

import (
	"fmt"
	"net/http"
	"slices"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/read/oracle"
)

// Export reads a metric's floats by remote read for a span up to end, for VerifyExport. Like Ask, it fails no test.
func (c Client) Export(metric string, span, end int64) Answer {
	name := &prompb.LabelMatcher{Name: "__name__", Value: metric}
	req := prompb.ReadRequest{Queries: []*prompb.Query{{StartTimestampMs: end - span + 1, EndTimestampMs: end, Matchers: []*prompb.LabelMatcher{name}}}}
	body, _ := req.Marshal() // It has only strings and numbers.
	a := Answer{Query: Query{Expr: metric, Start: end - span + 1, End: end}}
	a.Reply = c.Send(http.MethodPost, "/api/v1/read", string(snappy.Encode(nil, body)))
	if a.Code != http.StatusOK {
		return a
	}
	var resp prompb.ReadResponse
	plain, err := snappy.Decode(nil, []byte(a.Body))
	if err == nil {
		err = resp.Unmarshal(plain)
	}
	if err != nil || len(resp.Results) != 1 {
		a.Reply = Reply{Body: fmt.Sprintf("%d results: %v", len(resp.Results), err)}
		return a
	}
	for _, s := range resp.Results[0].Timeseries {
		series := promql.Series{Metric: s.ToLabels(new(labels.ScratchBuilder), nil)}
		for _, p := range s.Samples {
			series.Floats = append(series.Floats, promql.FPoint{T: p.Timestamp, F: p.Value})
		}
		a.Matrix = append(a.Matrix, series)
	}
	return a
}

// VerifyExport compares the result of Export with the record, sample by sample.
func (r *Record) VerifyExport(a Answer) error {
	if a.Code != http.StatusOK {
		return fmt.Errorf("a remote read got %d: %s", a.Code, a.Body)
	}
	var want promql.Matrix
	for _, s := range r.selectable([][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", a.Query.Expr)}}) {
		s.Floats = slices.DeleteFunc(slices.Clone(s.Floats), func(p promql.FPoint) bool { return p.T < a.Query.Start || p.T > a.Query.End })
		if len(s.Floats) > 0 {
			want = append(want, s)
		}
	}
	if err := oracle.Diff(oracle.Answer{Matrix: a.Matrix}, oracle.Answer{Matrix: want}, oracle.Tolerance{}); err != nil {
		return fmt.Errorf("a remote read of %+v: %w", a.Query, err)
	}
	return nil
}
