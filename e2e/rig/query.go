package rig

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/oracle"
)

// Times are Unix milliseconds.
const (
	Second = int64(1000)
	Minute = 60 * Second
	Hour   = 60 * Minute
)

// Now returns the time, rounded down to a multiple of unit.
func Now(unit int64) int64 { return time.Now().UnixMilli() / unit * unit }

// Query is a request. With no Step it asks for the instant End, and with no End either for the moment that it is sent.
type Query struct {
	Expr             string
	Start, End, Step int64
	Exact            bool
	EveryReplica     bool // dedup=false
}

// Exactly returns q with exact=true.
func (q Query) Exactly() Query {
	q.Exact = true
	return q
}

// Form returns q's parameters.
func (q Query) Form() url.Values {
	seconds := func(ms int64) []string { return []string{strconv.FormatFloat(float64(ms)/1000, 'f', 3, 64)} }
	form := url.Values{"query": {q.Expr}, "exact": {strconv.FormatBool(q.Exact)}}
	if q.EveryReplica {
		form.Set("dedup", "false")
	}
	if q.Step != 0 {
		form["start"], form["end"], form["step"] = seconds(q.Start), seconds(q.End), seconds(q.Step)
	} else if q.End != 0 {
		form["time"] = seconds(q.End)
	}
	return form
}

// Answer is the reply to a Query. All but Reply and Query are zero unless the code is 200.
type Answer struct {
	Reply
	Query Query
	engine.Trace
	// Matrix holds a vector or a scalar too. A native histogram is one float series for its count, sum and each bucket.
	Matrix          promql.Matrix
	Warnings, Infos []string
}

// Values returns the values of every series in turn.
func (a Answer) Values() (values []float64) {
	for _, s := range a.Matrix {
		for _, p := range s.Floats {
			values = append(values, p.F)
		}
	}
	return values
}

// Ask sends a query once. It is safe in any goroutine, since it fails no test.
func (c Client) Ask(q Query) Answer {
	path := "/api/v1/query_range"
	if q.Step == 0 {
		path = "/api/v1/query"
		if q.End == 0 {
			q.End = Now(1)
		}
	}
	a := Answer{Reply: c.Post(path, q.Form()), Query: q}
	if a.Code == http.StatusOK {
		if err := a.decode(); err != nil {
			a.Reply = Reply{Body: fmt.Sprintf("%v in %s", err, a.Body)}
		}
	}
	return a
}

// Explain asks how a query would be answered. The result is zero if the gateway does not say.
func (c Client) Explain(q Query) engine.Explanation {
	var reply struct{ Data engine.Explanation }
	_ = json.Unmarshal([]byte(c.Post("/api/v1/explain", q.Form()).Body), &reply)
	return reply.Data
}

func (a *Answer) decode() (err error) {
	var body struct {
		Data struct {
			ResultType string
			Result     json.RawMessage
		}
		Warnings, Infos []string
		Tidemark        engine.Trace
	}
	if err := json.Unmarshal([]byte(a.Body), &body); err != nil {
		return err
	}
	a.Trace, a.Warnings, a.Infos = body.Tidemark, body.Warnings, body.Infos
	if a.Header.Get("Tidemark-Path") != a.Path || a.Header.Get("Tidemark-Plan-Version") != fmt.Sprint(a.PlanVersion) {
		return fmt.Errorf("the headers %v disagree with the body", a.Header)
	}
	var list []client.Series
	if body.Data.ResultType == "scalar" {
		list = []client.Series{{Values: make([]model.SamplePair, 1)}}
		err = json.Unmarshal(body.Data.Result, &list[0].Values[0])
	} else {
		err = json.Unmarshal(body.Data.Result, &list)
	}
	for _, s := range list {
		a.Matrix = append(a.Matrix, flatten(s)...)
	}
	return err
}

func flatten(s client.Series) promql.Matrix {
	parts := map[string][]promql.FPoint{}
	add := func(part string, t model.Time, v float64) {
		parts[part] = append(parts[part], promql.FPoint{T: int64(t), F: v})
	}
	for _, p := range s.Values {
		add("", p.Timestamp, float64(p.Value))
	}
	for _, p := range s.Histograms {
		add("count", p.Timestamp, float64(p.Histogram.Count))
		add("sum", p.Timestamp, float64(p.Histogram.Sum))
		for _, b := range p.Histogram.Buckets {
			add(fmt.Sprint(b.Boundaries, " ", b.Lower, " ", b.Upper), p.Timestamp, float64(b.Count))
		}
	}
	var m promql.Matrix
	for part, points := range parts {
		m = append(m, promql.Series{Metric: labels.NewBuilder(labels.FromMap(s.Metric)).Set("__part__", part).Labels(), Floats: points})
	}
	return m
}

// expect returns what Prometheus' engine answers over the record, in the form of Answer.Matrix.
func (r *Record) expect(q Query) (want oracle.Answer, err error) {
	expr, err := parser.NewParser(parser.Options{}).ParseExpr(q.Expr)
	if err != nil {
		return want, err
	}
	grid := leaf.Grid{Start: q.End, N: 1}
	if q.Step != 0 {
		grid = leaf.Between(q.Start, q.End, q.Step)
	}
	if want, err = oracle.Query(r.selectable(parser.ExtractSelectors(expr)), q.Expr, grid, 5*Minute); err != nil {
		return want, err
	}
	var flat promql.Matrix
	for _, s := range want.Matrix {
		if len(s.Floats) > 0 {
			flat = append(flat, promql.Series{Metric: s.Metric, Floats: s.Floats})
		}
		histograms := client.Series{Metric: s.Metric.Map(), Histograms: make([]model.SampleHistogramPair, len(s.Histograms))}
		for i, p := range s.Histograms {
			text, err := p.MarshalJSON()
			if err == nil {
				err = json.Unmarshal(text, &histograms.Histograms[i])
			}
			if err != nil {
				return want, err
			}
		}
		flat = append(flat, flatten(histograms)...)
	}
	return oracle.Answer{Matrix: flat, Notes: want.Notes}, nil
}

// Verify compares an answer with Prometheus' over the record, within the bound that it states. Where
// Prometheus fails, the answer must be a failure too.
func (r *Record) Verify(a Answer) error {
	want, err := r.expect(a.Query)
	if err != nil && a.Code == http.StatusUnprocessableEntity {
		return nil
	}
	if err == nil && a.Code != http.StatusOK {
		err = fmt.Errorf("HTTP %d: %s", a.Code, a.Body)
	}
	if err == nil {
		notes := slices.DeleteFunc(slices.Concat(a.Warnings, a.Infos), func(n string) bool { return a.ErrorBound > 0 && strings.HasPrefix(n, "approximate") })
		slices.Sort(notes)
		err = oracle.Diff(oracle.Answer{Matrix: a.Matrix, Notes: notes}, want, oracle.Tolerance{Relative: a.ErrorBound + 1e-9, Absolute: 1e-9})
	}
	if err != nil {
		return fmt.Errorf("%+v on the path %q: %w", a.Query, a.Path, err)
	}
	return nil
}

// Check asks until it is not refused, and requires Prometheus' answer.
func (c Client) Check(q Query) (a Answer) {
	c.T.Helper()
	Until(c.T, q.Expr+" is answered", func() bool { a = c.Ask(q); return a.Code != http.StatusServiceUnavailable })
	require.Equal(c.T, http.StatusOK, a.Code, a.Body)
	require.NoError(c.T, c.Acked.Verify(a))
	return a
}

// On is Check that also requires a path.
func (c Client) On(path string, q Query) Answer {
	c.T.Helper()
	a := c.Check(q)
	require.Equal(c.T, path, a.Path, "%+v: %+v", q, a.Leaves)
	return a
}

// Await repeats a query until it takes a path, and checks every answer on the way.
func (c Client) Await(path string, q Query) (a Answer) {
	c.T.Helper()
	defer func() {
		if a.Path != path {
			c.T.Logf("the last answer: %+v", a.Trace)
		}
	}()
	Until(c.T, fmt.Sprintf("%+v takes the path %s", q, path), func() bool { a = c.Check(q); return a.Path == path })
	return a
}

// Pin gives a query its summaries without waiting for the planner, and waits until they answer.
func (c Client) Pin(q Query) Answer {
	c.T.Helper()
	c.Steer("pin", q)
	return c.Await(engine.PathSummary, q)
}
