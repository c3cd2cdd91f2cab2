package client

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"time"

	"harborline.example/tidemark/internal/read/gateway/timing"
)

// Query is one request to the query API. Times are Unix milliseconds.
type Query struct {
	Expr string `json:"expr"`
	// Step 0 asks for the instant End.
	Start int64 `json:"start"`
	End   int64 `json:"end"`
	Step  int64 `json:"step"`
	// Label, if set, asks for that label's values among the series that Expr selects.
	Label string `json:"label,omitempty"`
	// Dashboard and Alert become the headers by which Grafana says who is asking.
	Dashboard string `json:"dashboard,omitempty"`
	Alert     bool   `json:"alert,omitempty"`
	// Exact bypasses Tidemark's summaries and caches, and VictoriaMetrics' result cache.
	Exact bool `json:"exact,omitempty"`
	// Apart sends it on connections of their own, as another client would, so that a flood takes nobody else's.
	Apart bool `json:"-"`
}

// Answer is a successful reply. The fields from Tidemark's headers are zero for other systems.
type Answer struct {
	Path        string
	PlanVersion uint64
	ErrorBound  float64
	Timing      timing.Breakdown
	// BodyTime is from the first byte of the reply to the last. BodyWait is the part of it spent in reading the connection,
	// and BodyBytes what came from there.
	BodyTime, BodyWait time.Duration
	BodyBytes          int64
	// Body is the JSON, if it was asked for.
	Body []byte
}

// Query sends q and reads the whole answer. It keeps the body only if keep is set.
func (c *Client) Query(ctx context.Context, q Query, keep bool) (Answer, error) {
	header := http.Header{}
	if q.Dashboard != "" {
		header.Set("X-Dashboard-Uid", q.Dashboard)
	}
	if q.Alert {
		header.Set("FromAlert", "true")
	}
	method := http.MethodPost
	target := next(c.cfg.QueryURLs, &c.queries)
	path, form := q.Form()
	var request []byte
	if q.Label != "" {
		method, path = http.MethodGet, path+"?"+form.Encode()
	} else {
		header.Set("Content-Type", "application/x-www-form-urlencoded")
		request = []byte(form.Encode())
	}
	var body bytes.Buffer
	sink := io.Discard
	if keep {
		sink = &body
	}
	if q.Apart {
		c = c.apart
	}
	var began time.Time
	arrived := new(arrival)
	ctx = httptrace.WithClientTrace(context.WithValue(ctx, arrivalKey{}, arrived), &httptrace.ClientTrace{GotFirstResponseByte: func() { began = time.Now() }})
	reply, err := c.exchange(ctx, method, target+path, header, request, sink)
	if err != nil {
		return Answer{}, err
	}
	a := Answer{Path: reply.Get("Tidemark-Path"), Timing: timing.ParseHeader(reply.Get("Server-Timing")), BodyTime: time.Since(began), Body: body.Bytes()}
	a.BodyWait = arrived.waited
	a.BodyBytes = arrived.bytes
	a.PlanVersion, _ = strconv.ParseUint(reply.Get("Tidemark-Plan-Version"), 10, 64)
	a.ErrorBound, _ = strconv.ParseFloat(reply.Get("Tidemark-Error-Bound"), 64)
	return a, nil
}

// An arrival in a request's context measures the body of its reply.
type arrival struct {
	body   io.Reader
	waited time.Duration
	bytes  int64
}

type arrivalKey struct{}

func (a *arrival) Read(p []byte) (int, error) {
	began := time.Now()
	n, err := a.body.Read(p)
	a.waited, a.bytes = a.waited+time.Since(began), a.bytes+int64(n)
	return n, err
}

// Form returns the query's route and parameters.
func (q Query) Form() (path string, form url.Values) {
	switch {
	case q.Label != "":
		return "/api/v1/label/" + q.Label + "/values",
			url.Values{"match[]": {q.Expr}, "start": {Seconds(q.Start)}, "end": {Seconds(q.End)}, "limit": {"40000"}}
	case q.Step == 0:
		path, form = "/api/v1/query", url.Values{"time": {Seconds(q.End)}}
	default:
		path, form = "/api/v1/query_range", url.Values{"start": {Seconds(q.Start)}, "end": {Seconds(q.End)}, "step": {Seconds(q.Step)}}
	}
	form.Set("query", q.Expr)
	if q.Exact {
		form.Set("exact", "true")
		form.Set("nocache", "1")
	}
	return path, form
}

// Seconds spells milliseconds as the API takes them.
func Seconds(ms int64) string { return strconv.FormatFloat(float64(ms)/1000, 'f', -1, 64) }
