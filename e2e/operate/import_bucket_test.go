package operate

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/backup"
	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/bucket/object/objecttest"
)

func uploadFolder(t *testing.T, dir, address string) {
	store, err := object.Open(t.Context(), address)
	require.NoError(t, err)
	require.NoError(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, e fs.DirEntry, err error) error {
		if err != nil || e.IsDir() {
			return err
		}
		content, err := os.ReadFile(filepath.Join(dir, name))
		require.NoError(t, err)
		return store.Put(t.Context(), name, bytes.NewReader(content))
	}))
}

func putFile(t *testing.T, path, content string) {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
}

// madeFrom adds a source to the meta.json of a block.
func madeFrom(t *testing.T, block, source string) {
	meta, err := os.ReadFile(filepath.Join(block, "meta.json"))
	require.NoError(t, err)
	putFile(t, filepath.Join(block, "meta.json"), strings.Replace(string(meta), `"sources":[`, `"sources":["`+filepath.Base(source)+`",`, 1))
}

// cuttingOff returns the address of a proxy that breaks off every third read of an object.
func cuttingOff(t *testing.T, server string) (address string, cuts *atomic.Int64) {
	var reads atomic.Int64
	cuts = new(atomic.Int64)
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		FlushInterval: -1,
		ErrorLog:      log.New(io.Discard, "", 0),
		Rewrite: func(r *httputil.ProxyRequest) { // The host stays, since it is signed.
			r.Out.URL.Scheme = "http"
			r.Out.URL.Host = server
		},
		ModifyResponse: func(r *http.Response) error {
			if r.StatusCode == http.StatusPartialContent && reads.Add(1)%3 == 0 {
				cuts.Add(1)
				r.Body = struct {
					io.Reader
					io.Closer
				}{io.MultiReader(io.LimitReader(r.Body, 1), iotest.ErrReader(io.ErrUnexpectedEOF)), r.Body}
			}
			return nil
		},
	})
	t.Cleanup(proxy.Close)
	return proxy.URL, cuts
}

func TestImportReadsWhatABucketHolds(t *testing.T) {
	rig.Parallel(t)
	s3, dir := objecttest.StartS3(t, rig.Ports()), t.TempDir()
	c, end := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	series := func(name string, from, to int64) promql.Series {
		return rig.Series(name, end-from, end-to, minute, one)
	}
	const site = `{"labels":{"site":"eu"}}`

	rich := variety(end-5*hour, end-4*hour)
	thanosBlock(t, dir, "{}", rich...)
	// A compactor has split one block, and merged two others that it has yet to mark.
	replaced := thanosBlock(t, dir, site, series(`m{i="0"}`, 3*hour, 2*hour), series(`m{i="1"}`, 3*hour, 2*hour), series(`m{i="deleted"}`, 3*hour, 2*hour))
	putFile(t, filepath.Join(replaced, "deletion-mark.json"), "{}")
	for i := range 2 {
		shard := fmt.Sprintf(`{"labels":{"site":"eu","__compactor_shard_id__":"%d_of_2"}}`, i+1)
		madeFrom(t, thanosBlock(t, dir, shard, series(fmt.Sprintf(`m{i="%d"}`, i), 3*hour, 2*hour)), replaced)
	}
	thanosBlock(t, dir, site, series(`m{i="0"}`, hour, 30*minute))
	thanosBlock(t, dir, site, series(`m{i="0"}`, 29*minute, 0))
	thanosBlock(t, dir, site, series(`m{i="0"}`, hour, 0))
	coarse := thanosBlock(t, dir, `{"labels":{"site":"eu"},"downsample":{"resolution":300000}}`, series(`m{i="coarse"}`, hour, 0))
	halfUploaded := thanosBlock(t, dir, site, series(`m{i="half"}`, hour, 0))
	require.NoError(t, os.Remove(filepath.Join(halfUploaded, "meta.json")))
	putFile(t, filepath.Join(dir, "debug", "metas", filepath.Base(coarse)+".json"), "{}")
	putFile(t, filepath.Join(dir, "bucket-index.json.gz"), "")
	uploadFolder(t, dir, s3.URL("thanos"))

	want := append(rich, series(`m{site="eu",i="0"}`, 3*hour, 2*hour), series(`m{site="eu",i="1"}`, 3*hour, 2*hour), series(`m{site="eu",i="0"}`, hour, 0))
	c.Acked.Add(want...)
	endpoint, cuts := cuttingOff(t, s3.HTTP)
	for place, address := range map[string]string{"s3://tidemark/thanos": "s3://tidemark/thanos/?endpoint=" + endpoint, dir: "file://" + dir} {
		loaded, stderr := load(c.Client, 1, "import", address, "--restart")
		require.Equal(t, count(want), loaded.Stored)
		require.Len(t, loaded.LeftOut, 3)
		require.Contains(t, stderr, place+"/"+filepath.Base(coarse)+" is downsampled")
		require.Contains(t, stderr, place+"/"+filepath.Base(halfUploaded)+" has no meta.json")
		require.Contains(t, stderr, place+"/"+filepath.Base(replaced)+" is marked for deletion")
		checkVariety(c.Client, end-5*hour, end-4*hour)
		require.Len(t, c.Check(rig.Query{Expr: `count_over_time(m{site="eu"}[4h])`, End: end}).Values(), 2)
	}
	require.Positive(t, cuts.Load())

	loaded, _ := load(c.Client, 0, "import", s3.URL("thanos/"+filepath.Base(replaced)), "--tenant", "other")
	require.EqualValues(t, 3*61, loaded.Stored, "one block, with nothing to replace it")
	for address, problem := range map[string]string{
		s3.URL("nothing"): "holds no Prometheus block", s3.URL(""): "--tenant-folders", s3.URL("thanos/" + filepath.Base(coarse)): "is downsampled",
		"s3://tidemark/thanos?colour=red&endpoint=" + endpoint: "no option", "gs://tidemark": "s3://BUCKET/PREFIX",
	} {
		out := c.Run("import", address)
		require.Equal(t, 2, out.Code, out.Err)
		require.Contains(t, out.Err, problem)
	}
}

func TestImportWritesNothingIfAFileIsShorterThanItsMetaSays(t *testing.T) {
	rig.Parallel(t)
	c, end, dir := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute), t.TempDir()
	thanosBlock(t, dir, "{}", rig.Series("m", end-hour, end-hour, 1, one))
	short := thanosBlock(t, dir, `{"files":[{"rel_path":"chunks/000001","size_bytes":5000},{"rel_path":"meta.json"}]}`, rig.Series("m", end, end, 1, one))
	out := c.Run("import", dir)
	require.Equal(t, 1, out.Code)
	require.Contains(t, out.Err, short+": its file chunks/000001 has")
	require.Empty(t, c.Ask(rig.Query{Expr: "count_over_time(m[2h])", End: end}).Values())
}

func TestImportGivesEachTenantItsFolder(t *testing.T) {
	rig.Parallel(t)
	c, end, dir := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute), t.TempDir()
	for i, name := range []string{"a", "b", "damaged", "gone", "left"} {
		block := thanosBlock(t, filepath.Join(dir, name), `{"labels":{"__org_id__":"`+name+`"}}`, rig.Series("m", end-int64(i)*minute, end, minute, one))
		if name == "damaged" {
			putFile(t, filepath.Join(block, "index"), "no index")
		}
	}
	putFile(t, filepath.Join(dir, "gone", "markers", "tenant-deletion-mark.json"), "{}")
	putFile(t, filepath.Join(dir, "__markers__", "left", "tenant-deletion-mark.json"), "{}")
	putFile(t, filepath.Join(dir, "__mimir_cluster", "mimir_cluster_seed.json"), "{}")
	counts := func(tenant string) []float64 {
		return c.Of(tenant).Ask(rig.Query{Expr: "count_over_time(m[1h])", End: end}).Values()
	}
	require.Contains(t, c.Run("import", dir).Err, "5 of its folders do, such as a")
	require.Equal(t, 2, c.Run("import", dir, "--tenant-folders", "--tenant", "a").Code)

	loaded, stderr := load(c.Client, 1, "import", dir, "--tenant-folders")
	require.Contains(t, stderr, "tenant damaged: ")
	const why = "is of a tenant that is marked for deletion"
	require.Equal(t, []backup.LeftOut{{Name: filepath.Join(dir, "gone"), Why: why}, {Name: filepath.Join(dir, "left"), Why: why}}, loaded.LeftOut)
	require.Equal(t, [][]float64{{1}, {2}}, [][]float64{counts("a"), counts("b")})
	require.Empty(t, counts("gone"))
	require.Empty(t, counts("left"))

	require.NoError(t, os.RemoveAll(filepath.Join(dir, "damaged")))
	for _, resumed := range []int64{3, 0} {
		loaded, _ = load(c.Client, 0, "import", dir, "--tenant-folders")
		require.Equal(t, []int64{3, resumed}, []int64{loaded.Stored, loaded.Resumed})
	}
}
