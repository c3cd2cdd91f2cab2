package operate

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/backup"
	"harborline.example/tidemark/internal/backup/lease"
	"harborline.example/tidemark/internal/write/route"
)

const lostLease = "the load has lost its lease"

// impatient returns a client that does not repeat a write whose lease is gone, as the command would for 30 minutes.
// The command waits only a second for a lease's release, so the client completes that before any later request.
func impatient(c rig.Client) rig.Client {
	var releasing sync.Mutex
	return watched(c, func(r *http.Request) {
		releasing.Lock()
		defer releasing.Unlock()
		if r.URL.Path != lease.Path+"/release" {
			return
		}
		reply, err := http.Post(c.URL+r.URL.RequestURI(), "text/plain", nil)
		if assert.NoError(c.T, err) {
			assert.NoError(c.T, reply.Body.Close())
		}
	}, func(r *http.Response) {
		if r.StatusCode != http.StatusServiceUnavailable {
			return
		}
		text, err := httputil.DumpResponse(r, true)
		if err == nil && strings.Contains(string(text), lostLease) {
			r.StatusCode = http.StatusGone
		}
	})
}

// A Prometheus got a replica's name between its two blocks.
func TestANamedReplicaImportsAfterAnUnnamedOne(t *testing.T) {
	rig.Parallel(t)
	c, end, bucket := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute), t.TempDir()
	thanosBlock(t, bucket, `{"labels":{"cluster":"eu"}}`, unnamedScrapes(end-10*minute, second))
	thanosBlock(t, bucket, `{"labels":{"cluster":"eu","prometheus_replica":"a"}}`, unnamedScrapes(end, second))

	out := impatient(c.Client).Run("import", bucket)
	require.Zero(t, out.Code, out.Err)
	requireCounts(c.Client, end, 20, 10, 10)
}

// Every write of several series is answered as one that was too slow for its ticket.
func TestAnImportHalvesWritesThatAreTooSlow(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	var imported []promql.Series
	for i := range 32 {
		imported = append(imported, rig.Series(fmt.Sprintf(`m{i="%d"}`, i), end-10*minute+second, end, minute, one))
	}
	var refused atomic.Int64
	slow := watched(c.Client, func(*http.Request) {}, func(r *http.Response) {
		samples, _ := strconv.Atoi(r.Header.Get("X-Prometheus-Remote-Write-Samples-Written"))
		if samples > 10 {
			refused.Add(1)
			r.StatusCode = http.StatusServiceUnavailable
			r.Body = io.NopCloser(strings.NewReader(route.ErrSlowLoad.Error() + "; retry after 1s\n"))
		}
	})
	loaded, _ := load(slow, 0, "import", writeBlock(t, t.TempDir(), imported, nil))
	require.Positive(t, refused.Load())
	require.EqualValues(t, 320, loaded.Stored)
	require.Equal(t, []float64{320}, c.Ask(rig.Query{Expr: "sum(count_over_time(m[1h]))", End: end}).Values())
}

// The import gives up on a write that may still be in a gateway. Another load must not choose its stream before that write's end.
func TestALoadThatAbandonsAWriteKeepsItsLease(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	var hasReleased atomic.Bool
	unanswered := watched(c.Client, func(r *http.Request) {
		if r.URL.Path == lease.Path+"/release" {
			hasReleased.Store(true)
		}
	}, func(r *http.Response) {
		if r.Request.URL.Path == "/api/v1/write" {
			r.StatusCode = http.StatusGatewayTimeout
		}
	})
	job := &backup.Job{URL: unanswered.URL, Client: http.DefaultClient, Timeout: time.Second}
	_, err := job.Import(t.Context(), []string{unnamedBlock(t, end, second)}, nil, backup.AllTime)
	require.ErrorContains(t, err, "504")
	require.False(t, hasReleased.Load())
}
