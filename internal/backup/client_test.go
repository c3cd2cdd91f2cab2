package backup

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/backup/export"
	"harborline.example/tidemark/internal/backup/frame"
	"harborline.example/tidemark/internal/level"
)

func jobAgainst(t *testing.T, gateway http.HandlerFunc) *Job {
	server := httptest.NewServer(gateway)
	t.Cleanup(server.Close)
	return &Job{URL: server.URL, Client: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, Timeout: time.Hour}
}

func TestAFirstRequestIsRepeatedOnlyAFewTimesIfItsConnectionIsReset(t *testing.T) {
	var resets atomic.Int64
	j := jobAgainst(t, func(w http.ResponseWriter, _ *http.Request) {
		if resets.Add(-1) < 0 {
			assert.NoError(t, json.NewEncoder(w).Encode(export.Description{Parts: 1, Floor: 1, Level: level.Oldest}))
		} else if conn, _, err := http.NewResponseController(w).Hijack(); assert.NoError(t, err) {
			assert.NoError(t, conn.(*net.TCPConn).SetLinger(0))
			assert.NoError(t, conn.Close())
		}
	})
	beginAfter := func(n int64) error {
		resets.Store(n)
		_, err := j.newLoader(t.Context(), AllTime, 0)
		return err
	}
	require.ErrorContains(t, beginAfter(4), "cannot reach a gateway")
	require.NoError(t, beginAfter(1))
	require.NoError(t, beginAfter(4), "the next tenant's load knows that the URL is right")
}

func TestNotesAreWrittenUnderTheLoadsLease(t *testing.T) {
	var writes atomic.Int64
	j := jobAgainst(t, func(w http.ResponseWriter, r *http.Request) {
		writes.Add(1)
		assert.Equal(t, "h", r.URL.Query().Get("holder"), r.URL)
		w.Header().Set("X-Prometheus-Remote-Write-Samples-Written", "1")
		w.Header().Set("X-Prometheus-Remote-Write-Histograms-Written", "0")
	})
	l := &loader{Job: j, span: AllTime, path: writePath, holder: "h"}
	require.NoError(t, l.run(t.Context(), lanes, func(_ context.Context, sink sink) error {
		return sink.Add(&frame.Series{Labels: labels.FromStrings("__name__", "m"), T: []int64{1}, V: []float64{1}, Kind: frame.Guesses})
	}))
	require.EqualValues(t, lanes, writes.Load())
}
