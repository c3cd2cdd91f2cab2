package mixed

import (
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/bench/client"
)

// Record is everything that the clients sent and got back.
type Record struct {
	// Retention is the cluster's, or 0 if nothing expires in the run.
	Retention time.Duration
	// RulesTo is the time up to which the rules owe results, in milliseconds.
	RulesTo int64

	Series        []Series
	Writes        []Write
	Deletions     []Deletion
	Reads         []Read
	Notifications []Notification
}

// Exchange is one request's times and its reply.
type Exchange struct {
	Gateway     string
	Sent, Ended time.Time
	// Status is 200 for any success. It is 0 if no reply came, and Body then says why.
	Status int
	Header http.Header
	Body   string
}

// OK reports whether the request succeeded.
func (e *Exchange) OK() bool { return e.Status == http.StatusOK }

// Path returns the path that a query took.
func (e *Exchange) Path() string { return e.Header.Get("Tidemark-Path") }

// failed reports whether a client would try again.
func (e *Exchange) failed() bool { return e.Status == 0 || e.Status >= 500 }

func (e *Exchange) stalled() bool { return e.failed() || e.Ended.Sub(e.Sent) > time.Second }

func (e *Exchange) overlaps(o *Exchange) bool {
	return e.Sent.Before(o.Ended) && o.Sent.Before(e.Ended)
}

func (e *Exchange) String() string {
	return fmt.Sprintf("%s to %s at %s, status %d", clock(e.Sent), clock(e.Ended), e.Gateway, e.Status)
}

func clock(t time.Time) string { return t.Format("15:04:05.000") }

// Series is a series as answers name it. A pair's has one for each replica.
type Series struct {
	Tenant  string // empty for the default one
	Labels  labels.Labels
	Replica string `json:",omitempty"`
	Kind    kind   `json:",omitempty"`
}

type kind int

const (
	floats kind = iota
	exponentialBuckets
	customBuckets
)

// Sample is a positive whole number or a stale marker. A histogram follows from that number.
type Sample struct {
	Series   int // in Record.Series
	T, V     int64
	Exemplar bool  `json:",omitempty"` // one of the same time and value goes with it
	Start    int64 `json:",omitempty"` // of an OTLP point
}

const staleMarker = -1

func (s Sample) float() float64 {
	if s.V == staleMarker {
		return math.Float64frombits(value.StaleNaN)
	}
	return float64(s.V)
}

// histogram returns nil for a float. Each bucket grows with the number, and the last is there only from 500 on.
func (s Sample) histogram(k kind) *histogram.Histogram {
	if k == floats || s.V == staleMarker {
		return nil
	}
	counts := []int64{s.V, 1 + s.V/2, 1 + s.V/7}
	if s.V >= 500 {
		counts = append(counts, s.V/500)
	}
	h := &histogram.Histogram{Schema: 1, Sum: 1.5 * float64(s.V), PositiveSpans: []histogram.Span{{Length: uint32(len(counts))}}}
	if k == customBuckets {
		h.Schema = histogram.CustomBucketsSchema
		h.CustomValues = []float64{1, 2, 5}
	}
	var last int64
	for _, n := range counts {
		h.Count += uint64(n)
		h.PositiveBuckets = append(h.PositiveBuckets, n-last)
		last = n
	}
	return h
}

func (s Sample) exemplarLabels() labels.Labels {
	return labels.FromStrings("trace_id", fmt.Sprintf("%d-%d-%d", s.Series, s.T, s.V))
}

type protocol string

const (
	remoteWrite1 protocol = "1.0"
	remoteWrite2 protocol = "2.0"
	otlp         protocol = "OTLP"
)

// Write is one attempt to store samples of one tenant.
type Write struct {
	Exchange
	Protocol protocol
	Samples  []Sample
	// Invalid must be rejected with 400, and the others stored all the same.
	Invalid []Sample `json:",omitempty"`
}

func (w *Write) acknowledged() bool { return w.OK() || w.Status == http.StatusBadRequest }

// Deletion is one attempt to delete the samples from From to To, both included.
type Deletion struct {
	Exchange
	Tenant, Selector string
	From, To         int64
	// HungUp is set if the client did not mean to wait for the reply.
	HungUp bool `json:",omitempty"`
}

// route is a way to read.
type route string

const (
	queryRoute     route = "query"
	samplesRoute   route = "samples" // a bare range selector
	resultsRoute   route = "results" // the same, of what the rules write
	seriesRoute    route = "series"
	labelsRoute    route = "labels"
	podsRoute      route = "label/pod/values"
	metadataRoute  route = "metadata"
	exemplarsRoute route = "query_exemplars"
	federateRoute  route = "federate" // of floats only, and at the present

	remoteSamplesRoute route = "remote read of samples"
	remoteChunksRoute  route = "remote read of chunks"
)

// Request says what to read. Except in a query, Expr is a selector, and Start and End are both included.
type Request struct {
	client.Query
	Route  route
	Tenant string // such as "shop|billing"
	// EveryReplica sends dedup=false.
	EveryReplica bool `json:",omitempty"`
	// Panel is set for a query that is repeated, and so is owed a summary.
	Panel bool `json:",omitempty"`
	// Audit is set after the last write and deletion.
	Audit bool `json:",omitempty"`
}

// Read is a request and its reply.
type Read struct {
	Exchange
	Request
}

func (r *Read) String() string {
	return fmt.Sprintf("%s %s of tenant %q from %d to %d (%v, path %q)", r.Route, r.Expr, r.Tenant, r.Start, r.End, &r.Exchange, r.Path())
}

// Notification is an alert that a gateway sent to Alertmanager.
type Notification struct {
	Received         time.Time
	Labels           map[string]string
	StartsAt, EndsAt time.Time
}

const tenantLabel = "__tenant_id__"
