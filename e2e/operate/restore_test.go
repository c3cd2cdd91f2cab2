package operate

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/klauspost/compress/snappy"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/write/route"
)

// backupOfShortSeries returns a backup of so many series of one sample, and the cluster that has them.
func backupOfShortSeries(t *testing.T, series int) (*rig.Cluster, string) {
	c, at := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "8"), rig.Now(second)-24*hour
	var all []promql.Series
	for i := range series {
		all = append(all, rig.Series(fmt.Sprintf(`m%d{i="%d"}`, i%50, i), at, at, 1, func(int) float64 { return 1 }))
	}
	c.Write(all...)
	dir := filepath.Join(t.TempDir(), "backup")
	require.Zero(t, c.Run("backup", dir).Code)
	return c, dir
}

func TestEveryDamagedFileIsNamed(t *testing.T) {
	rig.Parallel(t)
	_, dir := backupOfShortSeries(t, 100)
	parts, err := filepath.Glob(filepath.Join(dir, "*.part"))
	require.NoError(t, err)
	require.Len(t, parts, 8)
	for _, part := range parts {
		require.NoError(t, os.Remove(part))
	}
	out := rig.Run(t, "restore", "--check", dir)
	for _, part := range parts {
		require.Contains(t, out.Err, part)
	}
}

// At the series limit, a request that has more series than there is room for can never succeed: sending it again keeps
// those that are stored from retiring. The proxy stands for such a node.
func TestARestoreGetsThroughLessRoomThanOneRequestNeeds(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	const series, capacity = 2000, 40
	c, dir := backupOfShortSeries(t, series)
	var (
		mu      sync.Mutex
		refused = map[string]int{}
	)
	loaded, _ := load(through(c.Client, func(w http.ResponseWriter, r *http.Request) bool {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(strings.NewReader(string(body)))
		var req writev2.Request
		if plain, err := snappy.Decode(nil, body); err != nil || req.Unmarshal(plain) != nil || len(req.Timeseries) <= capacity {
			return false
		}
		mu.Lock()
		defer mu.Unlock()
		refused[string(body)]++
		if refused[string(body)] > 3 {
			http.Error(w, "this request will never fit", http.StatusGone)
		} else {
			http.Error(w, route.ErrSeriesLimit.Error()+": wait", http.StatusServiceUnavailable)
		}
		return true
	}), 0, "restore", dir)
	require.EqualValues(t, series, loaded.Stored)
	require.NotEmpty(t, refused)
}

func TestThePartsAreRestoredThoughTheManifestIsLost(t *testing.T) {
	rig.Parallel(t)
	c, dir := backupOfShortSeries(t, 100)
	manifest := filepath.Join(dir, "manifest")
	for _, lose := range []func() error{func() error { return os.Truncate(manifest, 20) }, func() error { return os.Remove(manifest) }} {
		require.NoError(t, lose())
		loaded, stderr := load(c.Client, 1, "restore", dir)
		require.EqualValues(t, 100, loaded.Stored)
		require.Contains(t, stderr, manifest)
		require.Equal(t, 1, rig.Run(t, "restore", "--check", dir).Code)
	}
}
