package operate

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/backup"
	"harborline.example/tidemark/internal/suite"
)

// through returns a client whose requests first go to before, which passes on those that it does not answer.
func through(c rig.Client, before func(http.ResponseWriter, *http.Request) (answered bool)) rig.Client {
	target, err := url.Parse(c.URL)
	require.NoError(c.T, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !before(w, r) {
			proxy.ServeHTTP(w, r)
		}
	}))
	c.T.Cleanup(server.Close)
	c.URL = server.URL
	return c
}

// atRequest is a hook for through that runs a fault before the nth request.
func atRequest(requests *atomic.Int64, faults map[int64]func()) func(http.ResponseWriter, *http.Request) bool {
	return func(http.ResponseWriter, *http.Request) bool {
		if fault := faults[requests.Add(1)]; fault != nil {
			fault()
		}
		return false
	}
}

func describeMetric(c rig.Client) {
	body, err := (&prompb.WriteRequest{Metadata: []prompb.MetricMetadata{{MetricFamilyName: "requests_total", Type: prompb.MetricMetadata_COUNTER, Help: "Served."}}}).Marshal()
	require.NoError(c.T, err)
	r := c.Send(http.MethodPost, "/api/v1/write", string(snappy.Encode(nil, body)), "Content-Type", "application/x-protobuf", "Content-Encoding", "snappy")
	require.Equal(c.T, http.StatusNoContent, r.Code, r.Body)
}

// checkMetadata requires that of describeMetric and no other, but for some members of the reply's data that each end in a comma.
func checkMetadata(c rig.Client, others ...string) {
	require.JSONEq(c.T, `{"status":"success","data":{`+strings.Join(others, "")+`"requests_total":[{"type":"counter","unit":"","help":"Served."}]}}`, c.Get("/api/v1/metadata").Body)
}

func TestBackupUnderLoadWithMembersKilledRestoresIntoAnotherLayout(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	// The second gateway has so little memory that a shard takes many pages.
	from := rig.Start(t, rig.Options{Gateways: 2, Shards: 4, Spread: 4, Flags: map[string][]string{"gateway-2": {"--memory", "32MiB"}}})
	end := rig.Now(second)
	start := end - hour
	from.Write(variety(start, end)...)
	describeMetric(from.Client)
	for i := range 60 {
		from.Write(rig.Series(fmt.Sprintf(`bulk{i="%d"}`, i), start, end, second, func(n int) float64 { return float64(n * i) }))
	}

	// Writers add new and late samples throughout, each a millisecond further out than its last.
	var (
		writers sync.WaitGroup
		acked   [4]atomic.Int64
	)
	ctx, stop := context.WithCancel(t.Context())
	defer writers.Wait()
	defer stop()
	for w := range acked {
		writers.Go(func() {
			for n := int64(0); ctx.Err() == nil; n = acked[w].Load() {
				at := []int64{end + n, start - n}[w%2]
				if from.TryWrite(rig.Series(fmt.Sprintf(`live{w="%d"}`, w), at, at, 1, func(int) float64 { return float64(n) })).Code == http.StatusNoContent {
					acked[w].Add(1)
				}
			}
		})
	}
	var before [len(acked)]int64
	for w := range acked {
		rig.Until(t, "the writers are under way", func() bool { before[w] = acked[w].Load(); return before[w] >= 5 })
	}

	var requests atomic.Int64
	dir, gateway := filepath.Join(t.TempDir(), "backup"), from.Gateways[1]
	out := through(from.At(gateway.HTTP), atRequest(&requests, map[int64]func(){
		6:  from.Nodes[0].Kill,
		14: func() { gateway.Kill(); _ = gateway.Start() },
	})).Run("backup", dir)
	stop()
	require.Zero(t, out.Code, out.Err)
	require.Greater(t, requests.Load(), int64(20), "the faults must fall inside the backup")
	m, err := backup.Open(dir)
	require.NoError(t, err)
	samples, _ := m.Size()

	to := rig.Start(t, rig.Options{Nodes: 4, Shards: 32, Spread: 2})
	to.Acked = from.Acked
	requests.Store(0)
	for _, c := range []rig.Client{through(to.Client, atRequest(&requests, map[int64]func(){3: to.Nodes[1].Kill})), to.Client} {
		loaded, _ := load(c, 0, "restore", dir)
		require.Equal(t, backup.Loaded{Stored: samples, Floor: loaded.Floor}, loaded)
	}
	checkVariety(to.Client, start, end)
	checkMetadata(to.Client)
	require.Equal(t, 60*3601, checkSamples(to.Client, "bulk", start, end, second))
	for w, n := range before {
		first := []int64{end, start - n + 1}[w%2]
		require.EqualValues(t, n, checkSamples(to.Client, fmt.Sprintf(`live{w="%d"}`, w), first, first+n-1, 1))
	}
}

func TestBackupResumesAndNeverPassesForWholeWhenItIsNot(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Nodes: 1, Flags: map[string][]string{"controller": {"--nodes", "1"}}})
	end := rig.Now(second)
	data := variety(end-hour, end)
	c.Write(data...)
	dir := filepath.Join(t.TempDir(), "backup")
	fails := func(out rig.Output, text string) {
		t.Helper()
		require.NotZero(t, out.Code)
		require.Contains(t, out.Err, text)
	}

	fails(through(c.Client, func(w http.ResponseWriter, r *http.Request) bool {
		last := filepath.Base(r.URL.Path) == "15"
		if last {
			w.WriteHeader(http.StatusGone)
		}
		return last
	}).Run("backup", dir), "the same command resumes it")
	fails(c.Run("restore", dir), "is unfinished")
	kept, err := filepath.Glob(filepath.Join(dir, "*.part"))
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(kept), 8)
	require.NoError(t, os.WriteFile(kept[0], []byte("damaged meanwhile"), 0o600))
	other := rig.Start(t, rig.Options{Nodes: 1, Flags: map[string][]string{"controller": {"--nodes", "1"}}})
	fails(other.Run("backup", dir), "of another cluster")

	var requests atomic.Int64
	require.Zero(t, through(c.Client, atRequest(&requests, nil)).Run("backup", dir).Code)
	require.EqualValues(t, 3+16-len(kept)+1, requests.Load(), "besides the descriptions at both ends and the rules, only the missing parts and the damaged one are fetched")
	require.Zero(t, rig.Run(t, "restore", "--check", dir).Code)
	fails(c.Run("backup", dir), "already holds a finished backup")
	fails(c.Run("backup", filepath.Dir(dir)), "is not empty")

	m, err := backup.Open(dir)
	require.NoError(t, err)
	victim := 0
	for m.Parts[victim].Samples == 0 {
		victim++
	}
	path := filepath.Join(dir, fmt.Sprintf("%05d.part", victim))
	whole, err := os.ReadFile(path)
	require.NoError(t, err)
	flipped := bytes.Clone(whole)
	flipped[len(flipped)/2] ^= 1
	for _, damaged := range [][]byte{flipped, whole[:len(whole)-1], {}} {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		fails(rig.Run(t, "restore", "--check", dir), path)
		loaded, stderr := load(other.Client, 1, "restore", dir)
		require.Contains(t, stderr, path)
		require.Equal(t, count(data)-m.Parts[victim].Samples, loaded.Stored, "the other parts are restored")
	}
	require.NoError(t, os.WriteFile(path, whole, 0o600))
	load(other.Client, 0, "restore", dir)
	other.Acked = c.Acked
	checkVariety(other.Client, end-hour, end)
}

func TestRestoreNeedsTheAdminTokenAndAccountsForEverySample(t *testing.T) {
	rig.Parallel(t)
	from, now := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(second)
	one := func(int) float64 { return 1 }
	expired, kept := rig.Series("m", now-9*hour, now-8*hour, minute, one), rig.Series("m", now-hour, now, minute, one)
	from.Write(expired, kept)
	dir := filepath.Join(t.TempDir(), "backup")
	require.Zero(t, from.Run("backup", dir).Code)

	to := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4", "--retention", "4h", "--admin-token", "admin", "--read-token", "read", "--write-token", "write")
	for _, to.Token = range []string{"", "read", "write"} {
		require.Equal(t, 2, to.Run("restore", dir).Code)
		require.Equal(t, 2, to.Run("backup", t.TempDir()).Code)
		require.Contains(t, []int{http.StatusUnauthorized, http.StatusForbidden}, to.Get("/api/v1/admin/backup/0").Code)
	}
	to.Token = "admin"
	refused := to.Run("restore", dir)
	require.Equal(t, 2, refused.Code)
	require.Contains(t, refused.Err, "nothing was written: 61 of 122 samples")
	require.Contains(t, refused.Err, "--retention 2d")
	require.Empty(t, to.Ask(rig.Query{Expr: "m", End: now}).Values())
	to.Write(rig.Series("m", now, now, 1, func(int) float64 { return 2 }))
	_, since, _ := strings.Cut(strings.TrimSpace(refused.Err), "--from ")
	loaded, stderr := load(to.Client, 1, "restore", dir, "--from", since)
	require.Equal(t, []int64{60, 61, 0, 1}, []int64{loaded.Stored, loaded.Skipped, loaded.Expired, loaded.Rejected})
	require.Contains(t, stderr, "another value is stored")
	require.Contains(t, to.Run("restore", dir, "--from", since).Out, "Left out 61 samples before --from")
	to.Acked.Add(kept)
	require.Equal(t, 61, checkSamples(to.Client, "m", now-3*hour, now, minute))
}

func TestManyShortSeriesPassThroughTheSmallestGateway(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	small := rig.Options{Nodes: 1, Shards: 1, Spread: 1, Gateways: 2, Flags: map[string][]string{"controller": {"--nodes", "1"}, "gateway-2": {"--memory", "32MiB"}}}
	from, to, now := rig.Start(t, small), rig.Start(t, small), rig.Now(second)
	var all []promql.Series
	for i := range 30_000 { // one instant that is larger than a page
		all = append(all, rig.Series(fmt.Sprintf(`wide{a="%d",b="%d",long="%0200d"}`, i%200, i/200, 0), now, now, 1, func(int) float64 { return float64(i) }))
	}
	from.Write(all...)
	dir := filepath.Join(t.TempDir(), "backup")
	out := from.At(from.Gateways[1].HTTP).Run("backup", dir)
	require.Zero(t, out.Code, out.Err)
	loaded, _ := load(to.At(to.Gateways[1].HTTP), 0, "restore", dir)
	require.EqualValues(t, len(all), loaded.Stored)
	to.Acked = from.Acked
	require.Len(t, to.Check(rig.Query{Expr: "sum by (a) (wide)", End: now}).Matrix, 200)
}
