// Package bucket tests the continuous backup and the restore from it, from outside.
package bucket

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bucket"
)

const second, minute, hour = rig.Second, rig.Minute, rig.Hour

func TestMain(m *testing.M) { rig.Main(m) }

// folder is a bucket on disk.
type folder string

func newFolder(t *testing.T) folder { return folder(filepath.Join(t.TempDir(), "bucket")) }

func (f folder) url() string { return "file://" + string(f) }

func (f folder) glob(t *testing.T, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(string(f), pattern))
	require.NoError(t, err)
	return paths
}

// saving returns the flags of a cluster with a bucket.
func saving(url string, nodeFlags ...string) map[string][]string {
	return map[string][]string{"controller": {"--bucket", url}, "node": nodeFlags}
}

// gauges returns 40 series of a metric with a sample every 15 s, whose value follows from its series and time.
func gauges(metric string, start, end int64) (all []promql.Series) {
	for i := range 40 {
		name := fmt.Sprintf(`%s{job="j%d", instance="i%d"}`, metric, i%5, i)
		all = append(all, rig.Series(name, start, end, 15*second, func(n int) float64 { return float64((start/15000+int64(n))%977*int64(i+1)) / 3 }))
	}
	return all
}

// checkMetric requires exactly the recorded samples of gauges, both from the gateway's cache and without it.
func checkMetric(c rig.Client, metric string, start, end int64) {
	c.T.Helper()
	for _, expr := range []string{metric, "timestamp(" + metric + ")", "sum(count_over_time(" + metric + "[1m]))"} {
		q := rig.Query{Expr: expr, Start: start, End: end, Step: 15 * second}
		c.Check(q)
		c.Check(q.Exactly())
	}
}

func succeed(c rig.Client, args ...string) rig.Output {
	c.T.Helper()
	out := c.Run(args...)
	require.Zero(c.T, out.Code, out.Err)
	return out
}

func fail(c rig.Client, code int, text string, args ...string) {
	c.T.Helper()
	out := c.Run(args...)
	require.Equal(c.T, code, out.Code, out.Err)
	require.Contains(c.T, out.Err, text)
}

func syncBucket(c rig.Client) (st bucket.Status) {
	c.T.Helper()
	require.NoError(c.T, json.Unmarshal([]byte(succeed(c, "bucket", "sync", "--json").Out), &st))
	return st
}

func status(c rig.Client) bucket.Status {
	return rig.Decode[bucket.Status](c.T, c.Get("/api/v1/bucket"))
}

// destroy kills every member and deletes its folder.
func destroy(c *rig.Cluster) {
	for _, p := range c.All() {
		p.Kill()
	}
	for _, p := range c.All() {
		require.NoError(c.T, os.RemoveAll(p.Dir))
	}
}

// restore loads a bucket into a cluster, whose answers must from then on be those over a record.
func restore(c *rig.Cluster, url string, acked *rig.Record) {
	c.T.Helper()
	succeed(c.Client, "restore", url)
	c.Acked = acked
}
