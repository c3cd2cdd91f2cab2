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
	series []labels.Labels // one with batch.StreamLabel is a replica's stream, which only a selector of streams gets
}

func (*streaming) LookupWarnings(engine.Lookup) []string { return nil }

func (*streaming) Account() (func(int) error, func()) {
	return func(int) error { return nil }, func() {}
}

func (e *streaming) Stream(_ context.Context, s engine.Stream) error {
	for _, lset := range e.series {
		replica := lset.Get(batch.StreamLabel)
		if replica != "" {
			lset = labels.NewBuilder(lset).Del(batch.StreamLabel).Set("__replica__", replica).Labels()
		}
		selects := func(ms []*labels.Matcher) bool {
			return (replica == "" || batch.StreamsAs(ms) != "") && labels.Selector(ms).Matches(lset)
		}
		if !slices.ContainsFunc(s.Matchers, selects) {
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
