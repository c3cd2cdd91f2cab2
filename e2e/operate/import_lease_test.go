package operate

import (
	"net/http"
	"net/http/httputil"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/backup/lease"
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
