// Package benchtest is a system under test for the benchmark's own tests: Prometheus' TSDB and engine behind remote
// write and the query API. It decodes requests with Prometheus' generated code, and can be told to lose samples.
package benchtest

import (
	"context"
	"encoding/json"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/golang/snappy"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/client"
)

// Server is a running store. It is closed when the test ends.
type Server struct {
	DB     *tsdb.DB
	Target client.Config
	Client *client.Client
	// Mux takes further routes.
	Mux *http.ServeMux

	options Options
	engine  *promql.Engine
	writing sync.Mutex
}

// Options make a server misbehave.
type Options struct {
	// Drop chooses samples to acknowledge without storing them.
	Drop func(lset labels.Labels, t int64) bool
	// OnQuery may add headers to the answer of a query.
	OnQuery func(query string, header http.Header)
}

// Start starts an empty server.
func Start(t testing.TB, options Options) *Server {
	settings := tsdb.DefaultOptions()
	settings.WALSegmentSize = -1
	settings.StripeSize = 64
	settings.OutOfOrderTimeWindow = (24 * time.Hour).Milliseconds()
	db, err := tsdb.Open(t.TempDir(), nil, nil, settings, nil)
	require.NoError(t, err)
	// A compaction drops some of the old samples that are appended while it runs, and hours of history start one.
	db.DisableCompactions()
	s := &Server{DB: db, Mux: http.NewServeMux(), options: options, engine: promql.NewEngine(promql.EngineOpts{
		MaxSamples: math.MaxInt32, Timeout: time.Minute, Parser: parser.NewParser(parser.Options{}),
	})}
	s.Mux.HandleFunc("/api/v1/write", handler(s.write))
	s.Mux.HandleFunc("/api/v1/query", handler(s.query))
	s.Mux.HandleFunc("/api/v1/query_range", handler(s.query))
	s.Mux.HandleFunc("/api/v1/label/{name}/values", handler(s.labelValues))
	web := httptest.NewServer(s.Mux)
	s.Target.QueryURLs = []string{web.URL}
	s.Client, err = client.New(s.Target)
	require.NoError(t, err)
	t.Cleanup(func() {
		web.Close()
		require.NoError(t, db.Close())
	})
	return s
}

func handler(serve func(http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := serve(w, r); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	}
}

type sample struct {
	labels labels.Labels
	t      int64
	v      float64
	h      *histogram.Histogram
}

func (s *Server) write(w http.ResponseWriter, r *http.Request) error {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return err
	}
	if body, err = snappy.Decode(nil, body); err != nil {
		return err
	}
	decode := decodeV1
	if strings.Contains(r.Header.Get("Content-Type"), "write.v2") {
		decode = decodeV2
	}
	samples, err := decode(body)
	if err != nil {
		return err
	}
	w.Header().Set("X-Prometheus-Remote-Write-Samples-Written", strconv.Itoa(len(samples)))
	return s.store(samples)
}

func (s *Server) store(samples []sample) (err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	app := s.DB.Appender(context.Background())
	for _, p := range samples {
		switch {
		case s.options.Drop != nil && s.options.Drop(p.labels, p.t):
		case p.h != nil:
			_, err = app.AppendHistogram(0, p.labels, p.t, p.h, nil)
		default:
			_, err = app.Append(0, p.labels, p.t, p.v)
		}
		if err != nil {
			_ = app.Rollback() // the first error is the one to report
			return err
		}
	}
	return app.Commit()
}

func decodeV1(body []byte) (samples []sample, err error) {
	var req prompb.WriteRequest
	err = req.Unmarshal(body)
	for _, series := range req.Timeseries {
		var b labels.ScratchBuilder
		for _, l := range series.Labels {
			b.Add(l.Name, l.Value) // not sorted here: a sender must sort
		}
		lset := b.Labels()
		for _, p := range series.Samples {
			samples = append(samples, sample{labels: lset, t: p.Timestamp, v: p.Value})
		}
		for _, p := range series.Histograms {
			samples = append(samples, sample{labels: lset, t: p.Timestamp, h: p.ToIntHistogram()})
		}
	}
	return samples, err
}

func decodeV2(body []byte) (samples []sample, err error) {
	var req writev2.Request
	err = req.Unmarshal(body)
	for _, series := range req.Timeseries {
		lset, err := series.ToLabels(&labels.ScratchBuilder{}, req.Symbols)
		if err != nil {
			return nil, err
		}
		for _, p := range series.Samples {
			samples = append(samples, sample{labels: lset, t: p.Timestamp, v: p.Value})
		}
		for _, p := range series.Histograms {
			samples = append(samples, sample{labels: lset, t: p.Timestamp, h: p.ToIntHistogram()})
		}
	}
	return samples, err
}

func (s *Server) query(w http.ResponseWriter, r *http.Request) error {
	millis := func(name string) int64 {
		seconds, _ := strconv.ParseFloat(r.FormValue(name), 64)
		return int64(math.Round(seconds * 1000))
	}
	text := r.FormValue("query")
	var q promql.Query
	var err error
	if step := time.Duration(millis("step")) * time.Millisecond; step == 0 {
		q, err = s.engine.NewInstantQuery(r.Context(), s.DB, nil, text, time.UnixMilli(millis("time")))
	} else {
		q, err = s.engine.NewRangeQuery(r.Context(), s.DB, nil, text, time.UnixMilli(millis("start")), time.UnixMilli(millis("end")), step)
	}
	if err != nil {
		return err
	}
	defer q.Close()
	result := q.Exec(r.Context())
	if result.Err != nil {
		return result.Err
	}
	if s.options.OnQuery != nil {
		s.options.OnQuery(text, w.Header())
	}
	return succeed(w, map[string]any{"resultType": result.Value.Type(), "result": result.Value})
}

func (s *Server) labelValues(w http.ResponseWriter, r *http.Request) error {
	values, err := s.DB.Head().Index()
	if err != nil {
		return err
	}
	defer values.Close()
	all, err := values.LabelValues(r.Context(), r.PathValue("name"), nil)
	if err != nil {
		return err
	}
	return succeed(w, all)
}

func succeed(w io.Writer, data any) error {
	return json.NewEncoder(w).Encode(map[string]any{"status": "success", "data": data})
}
