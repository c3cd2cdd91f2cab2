package api

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/api/intake"
	"harborline.example/tidemark/internal/api/promjson"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/cache"
)

// lines returns series that each have a stretch of g, which begins no earlier than the one before's.
func lines(n int, g leaf.Grid, steps int) promql.Matrix {
	m, r := make(promql.Matrix, n), rand.New(rand.NewPCG(1, 0))
	for i := range m {
		m[i].Metric = labels.FromStrings("pod", fmt.Sprintf("api-%06d", i))
		for j := range steps {
			m[i].Floats = append(m[i].Floats, promql.FPoint{T: g.At(i*(g.N-steps+1)/n + j), F: float64(r.IntN(9000)) / (56 + float64(r.IntN(2)*r.IntN(40))/1000)})
		}
	}
	return m
}

func replyWith(s *Server, w http.ResponseWriter, encoding string, fill func(*reply)) {
	out := s.succeed(w, &http.Request{Header: http.Header{"Accept-Encoding": {encoding}}})
	out.points = true
	fill(out)
	out.end()
}

func TestALongResultInPartsIsTheSameText(t *testing.T) {
	s, _ := newServer(Config{})
	g := leaf.Grid{Start: 1_800_000_000_000, Step: 15_000, N: 600}
	entry := cache.New(&cache.Tail{Grid: g, Matrix: lines(900, g, 100)})
	// Long series of histograms, alone and after floats. Each is larger than a part.
	long := leaf.Grid{Start: g.Start, Step: g.Step, N: 2000}
	histograms, mixed := lines(20, long, long.N), lines(20, long, long.N)
	for i := range histograms {
		for _, p := range histograms[i].Floats {
			h := &histogram.FloatHistogram{Count: 3 * p.F, PositiveSpans: []histogram.Span{{Length: 3}}, PositiveBuckets: []float64{p.F, p.F, p.F}}
			histograms[i].Histograms = append(histograms[i].Histograms, promql.HPoint{T: p.T, H: h})
		}
		histograms[i].Floats = nil
		if i > 0 {
			mixed[i] = histograms[i]
		}
	}
	// The views lack their first series, their last, or all.
	for i, value := range []parser.Value{
		lines(333, g, 241), lines(40_000, g, 1), lines(3, leaf.Grid{Step: 1, N: 11_000}, 11_000),
		histograms, mixed, cache.New(&cache.Tail{Grid: long, Matrix: mixed}).View(long),
		entry.View(g.Slice(400, 600)), entry.View(g.Slice(0, 200)), entry.View(g.Slice(700, 900)),
	} {
		var whole promjson.Encoder
		whole.Value(value)
		want := slices.Concat([]byte(`{"status":"success","data":`), whole.Buf, []byte("}"))
		plain, zipped := httptest.NewRecorder(), httptest.NewRecorder()
		replyWith(s, plain, "", func(p *reply) { p.Value(value) })
		require.True(t, bytes.Equal(want, plain.Body.Bytes()), "value %d", i)
		replyWith(s, zipped, "gzip", func(p *reply) { p.Value(value) })
		var body io.Reader = zipped.Body
		if len(want) >= zipBytes {
			require.Equal(t, "gzip", zipped.Result().Header.Get("Content-Encoding"))
			z, err := gzip.NewReader(body)
			require.NoError(t, err)
			body = z
		}
		got, err := io.ReadAll(body)
		require.NoError(t, err)
		require.True(t, bytes.Equal(want, got), "value %d", i)
	}
}

// countingListener counts the writes to all its connections, and makes the one with a given number fail halfway.
type countingListener struct {
	net.Listener
	writes, failing atomic.Int64
}

type countingConn struct {
	net.Conn
	l *countingListener
}

func (l *countingListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return countingConn{c, l}, err
}

func (c countingConn) Write(b []byte) (int, error) {
	if c.l.writes.Add(1) == c.l.failing.Load() {
		n, _ := c.Conn.Write(b[:len(b)/2])
		return n, os.ErrDeadlineExceeded
	}
	return c.Conn.Write(b)
}

func TestEachPartOfAnAnswerIsOneWrite(t *testing.T) {
	s, _ := newServer(Config{})
	hour := leaf.Grid{Start: 1_800_000_000_000, Step: 15_000, N: 241}
	for _, secure := range []bool{false, true} {
		for _, value := range []promql.Matrix{lines(1, hour, 10), lines(12, hour, hour.N), lines(200, hour, hour.N)} {
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				out := s.succeed(w, r)
				out.points = true
				out.Value(value)
				out.end()
			}))
			t.Cleanup(server.Close)
			counter := &countingListener{Listener: server.Listener}
			server.Listener = intake.Listen(counter)
			server.Config.ConnContext = intake.With
			if secure {
				server.StartTLS()
			} else {
				server.Start()
			}
			get := func() ([]byte, error) {
				req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL, nil)
				require.NoError(t, err)
				resp, err := server.Client().Do(req)
				if err != nil {
					return nil, err
				}
				defer resp.Body.Close()
				return io.ReadAll(resp.Body)
			}
			_, err := get() // It has the handshake.
			require.NoError(t, err)

			before := counter.writes.Load()
			got, err := get()
			require.NoError(t, err)
			var want promjson.Encoder
			want.Value(value)
			require.True(t, bytes.Contains(got, want.Buf))
			most := int64(1)
			if len(got) > spillBytes {
				most = int64(len(got)/spillBytes) + 2 // the last part, and the end of the chunks
			}
			require.LessOrEqual(t, counter.writes.Load()-before, most, "%d bytes, TLS %v", len(got), secure)

			counter.failing.Store(counter.writes.Load() + 1)
			_, err = get()
			require.Error(t, err, "an answer with a hole must not seem whole")
		}
	}
}

// BenchmarkLongResult times an hour of 1,500 lines, up to the socket.
func BenchmarkLongResult(b *testing.B) {
	s, _ := newServer(Config{})
	m := lines(1500, leaf.Grid{Start: 1_800_000_000_000, Step: 15_000, N: 241}, 241)
	w := httptest.NewRecorder()
	for b.Loop() {
		w.Body.Reset()
		replyWith(s, w, "gzip", func(p *reply) { p.Value(m) })
	}
	b.ReportMetric(float64(w.Body.Len())/1000, "kB/op")
}
