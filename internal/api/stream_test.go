package api

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/golang/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/shared/page"
)

// streaming is an Engine whose series each have one sample.
type streaming struct {
	Engine
	series []labels.Labels
}

func (*streaming) LookupWarnings(engine.Lookup) []string { return nil }

func (*streaming) Account() (func(int) error, func()) {
	return func(int) error { return nil }, func() {}
}

func (e *streaming) Stream(_ context.Context, s engine.Stream) error {
	for _, lset := range e.series {
		if !slices.ContainsFunc(s.Matchers, func(ms []*labels.Matcher) bool { return labels.Selector(ms).Matches(lset) }) {
			continue
		}
		data, err := new(page.Encoder).Append(nil, s.Form, []int64{1}, []float64{1}, nil)
		if err == nil {
			err = s.Send([]page.Series{{Labels: lset, Data: data}})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func streamingServer(series ...labels.Labels) *Server {
	return New(Config{Engine: &streaming{series: series}})
}

// readOf returns a request with an equality matcher for each pair of a name and a value.
func readOf(t *testing.T, parameters string, kind prompb.ReadRequest_ResponseType, pairs ...string) *http.Request {
	query := new(prompb.Query)
	for pair := range slices.Chunk(pairs, 2) {
		query.Matchers = append(query.Matchers, &prompb.LabelMatcher{Name: pair[0], Value: pair[1]})
	}
	body, err := (&prompb.ReadRequest{Queries: []*prompb.Query{query}, AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{kind}}).Marshal()
	require.NoError(t, err)
	return httptest.NewRequest(http.MethodPost, remoteReadPath+"?"+parameters, bytes.NewReader(snappy.Encode(nil, body)))
}

// lateReader takes each part of a reply after a pause.
type lateReader struct {
	*httptest.ResponseRecorder
	pause    time.Duration
	deadline time.Time
}

func (w *lateReader) SetWriteDeadline(deadline time.Time) error {
	w.deadline = deadline
	return nil
}

func (w *lateReader) Write(part []byte) (int, error) {
	time.Sleep(w.pause)
	if time.Now().After(w.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return w.ResponseRecorder.Write(part)
}

func TestAStreamWaitsWhileItsClientReadsAnother(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := streamingServer(labels.FromStrings("job", "a", "pod", "first"), labels.FromStrings("job", "a", "pod", "last"))
		w := &lateReader{ResponseRecorder: httptest.NewRecorder(), pause: 10 * time.Minute}
		require.NotPanics(t, func() { s.ServeHTTP(w, readOf(t, "", prompb.ReadRequest_STREAMED_XOR_CHUNKS, "job", "a")) })
		require.Contains(t, w.Body.String(), "last")
	})
}

func TestASenderReadsItsOwnSeriesByItsExternalLabels(t *testing.T) {
	s := streamingServer(
		labels.FromStrings("is", "stored", "prometheus", "k8s"),
		labels.FromStrings("is", "of shard 2", "prometheus", "k8s", batch.OperatorShardLabel, "2"),
		labels.FromStrings("is", "another's", "prometheus", "edge"),
		labels.FromStrings("is", "kept 0", "prometheus", "kept", "prometheus_replica", "kept-0"),
		labels.FromStrings("is", "kept 1", "prometheus", "kept", "prometheus_replica", "kept-1"),
		labels.FromStrings("__replica__", "a", "is", "stream a", "prometheus", "k8s"),
	)
	read := func(parameters string, pairs ...string) (series []string) {
		w := httptest.NewRecorder()
		s.ServeHTTP(w, readOf(t, parameters, prompb.ReadRequest_SAMPLES, pairs...))
		plain, err := snappy.Decode(nil, w.Body.Bytes())
		require.NoError(t, err, w.Body.String())
		var reply prompb.ReadResponse
		require.NoError(t, reply.Unmarshal(plain))
		for _, ts := range reply.Results[0].Timeseries {
			lset := ts.ToLabels(new(labels.ScratchBuilder), nil)
			series = append(series, lset.Get("is")+lset.Get(batch.OperatorShardLabel))
		}
		return series
	}
	require.Equal(t, []string{"stored"}, read("", "is", "stored", "prometheus_replica", "k8s-0"))
	require.Equal(t, []string{"stored"}, read("", "is", "stored", "__replica__", "b"))
	require.Empty(t, read("", "is", "of shard 2", "prometheus_replica", "k8s-0"))
	require.Equal(t, []string{"of shard 2"}, read("", "prometheus", "k8s", "prometheus_replica", "k8s-shard-2-1"))
	require.Equal(t, []string{"kept 1"}, read("", "prometheus", "kept", "prometheus_replica", "kept-1"))
	require.Equal(t, []string{"stream a"}, read("dedup=false", "prometheus", "k8s", "__replica__", "a"))
}

func TestFederationTakesASelectorThatMayMatchEverything(t *testing.T) {
	s := streamingServer(labels.FromStrings("__name__", "with_job", "job", "a"), labels.FromStrings("__name__", "without_job"))
	federate := func(selectors ...string) string {
		w := do(s, http.MethodGet, "/federate?"+url.Values{"match[]": selectors}.Encode(), "")
		require.Equal(t, http.StatusOK, w.Code, w.Body.String())
		return w.Body.String()
	}
	all := federate(`{__name__=~".+"}`)
	require.Contains(t, all, "without_job")
	require.Equal(t, all, federate(`{job=~".*"}`))
	require.Equal(t, all, federate(`with_job`, `{__name__=~".*"}`))
	require.Equal(t, federate(`without_job`), federate(`{job!="a"}`))
	require.Empty(t, federate(`{}`))
	require.Empty(t, federate())
	require.Equal(t, http.StatusBadRequest, get(s, "series?"+url.Values{"match[]": {`{job=~".*"}`}}.Encode()).Code)
}
