package object_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/fleet"
	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/bucket/object/objecttest"
)

func TestEveryStoreKeepsTheContract(t *testing.T) {
	open := func(t *testing.T, url string) object.Store {
		s, err := object.Open(t.Context(), url)
		require.NoError(t, err)
		return s
	}
	t.Run("memory", func(t *testing.T) { checkContract(t, objecttest.NewMemory(time.Now)) })
	t.Run("folder", func(t *testing.T) { checkContract(t, open(t, "file://"+t.TempDir()+"/not/yet")) })
	t.Run("s3", func(t *testing.T) { checkContract(t, open(t, objecttest.StartS3(t, new(fleet.Ports)).URL("a/b"))) })
}

func checkContract(t *testing.T, s object.Store) {
	ctx := t.Context()
	keys := func(folder string) (keys []string) {
		infos, err := s.List(ctx, folder)
		require.NoError(t, err)
		for _, info := range infos {
			require.WithinDuration(t, time.Now(), info.Modified, time.Hour)
			keys = append(keys, fmt.Sprint(info.Key, " ", info.Size))
		}
		return keys
	}
	require.Empty(t, keys("x/"))
	_, err := object.Read(ctx, s, "x/large")
	require.ErrorIs(t, err, fs.ErrNotExist)

	large := bytes.Repeat([]byte("0123456789"), 2_000_000) // several parts on S3
	require.NoError(t, s.Put(ctx, "x/large", bytes.NewReader(large)))
	require.NoError(t, s.Put(ctx, "x/deep/small", strings.NewReader("abc")))
	require.NoError(t, s.Put(ctx, "xy/other", strings.NewReader("abc")))
	require.Error(t, s.Put(ctx, "x/torn", io.MultiReader(strings.NewReader("abc"), iotest.ErrReader(errors.New("broken")))))
	require.Equal(t, []string{"x/deep/small 3", "x/large 20000000"}, keys("x/"))

	whole, err := object.Read(ctx, s, "x/large")
	require.NoError(t, err)
	require.True(t, bytes.Equal(large, whole))
	for offset, want := range map[int64]string{19_000_003: "3456", 19_999_998: "89", 20_000_005: ""} {
		r, err := s.Get(ctx, "x/large", offset, 4)
		require.NoError(t, err)
		part, err := io.ReadAll(r)
		require.NoError(t, errors.Join(err, r.Close()))
		require.Equal(t, want, string(part))
	}

	require.NoError(t, s.Delete(ctx, "x/large"))
	require.NoError(t, s.Delete(ctx, "x/large"))
	require.Equal(t, []string{"x/deep/small 3"}, keys("x/"))

	var races sync.WaitGroup
	for i := range 20 {
		races.Go(func() {
			t.Run("rivals", func(t *testing.T) { checkOneRivalWins(t, s, fmt.Sprint("race/", i)) })
		})
	}
	races.Wait()
}

func checkOneRivalWins(t *testing.T, s object.Store, key string) {
	var rivals sync.WaitGroup
	errs := make([]error, 3)
	for i := range errs {
		rivals.Go(func() { errs[i] = s.Create(t.Context(), key, []byte{byte(i)}) })
	}
	rivals.Wait()
	winner, err := object.Read(t.Context(), s, key)
	require.NoError(t, err)
	for i, err := range errs {
		if i == int(winner[0]) {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, fs.ErrExist)
		}
	}
}

func TestURLs(t *testing.T) {
	for text, want := range map[string]string{
		"s3://b":                         "s3://b",
		"s3://b//p/?endpoint=http://h:1": "s3://b/p?endpoint=http://h:1",
		"file:///mnt/x/../y/":            "file:///mnt/y",
	} {
		got, err := object.CleanURL(text)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
	for _, text := range []string{
		"", "/mnt", "gs://b", "s3://", "s3://host:9000/b", "file://mnt/x", "file:///", "file:///x?a=b", "s3://b?endpont=x", "s3://b?endpoint=host:1",
		"s3://key:hunter2@b", "s3://key:hunter2/x@b", "s3://b?endpoint=http://key:hunter2@h", "s3://b?secret=hunter2",
	} {
		_, err := object.CleanURL(text)
		require.Error(t, err, text)
		require.NotContains(t, err.Error(), "hunter2")
	}
	require.True(t, object.SamePlace("s3://b/p/?region=x", "s3://b/p"))
	require.False(t, object.SamePlace("s3://b/p", "s3://b/q"))
	require.False(t, object.SamePlace("s3://b/p", "s3://b/p?endpoint=http://h"))
}

func TestAFolderThatCannotBeReadDoesNotLookEmpty(t *testing.T) {
	loop := t.TempDir() + "/loop"
	require.NoError(t, os.Symlink(loop, loop))
	s, err := object.Open(t.Context(), "file://"+loop)
	require.NoError(t, err)
	_, err = s.List(t.Context(), "x/")
	require.ErrorIs(t, err, syscall.ELOOP)
}

type failures struct{ atomic.Int64 }

func (f *failures) Request(_ string, failed bool) {
	if failed {
		f.Add(1)
	}
}

func (*failures) Bytes(string, int) {}

func TestARequestThatStallsFails(t *testing.T) {
	objecttest.Isolate(t)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	defer server.Close()
	var failed failures
	s := object.Watch("s3://b?endpoint="+server.URL, 50*time.Millisecond, &failed)
	_, err := object.Read(t.Context(), s, "x")
	require.ErrorContains(t, err, "does not answer")
	require.EqualValues(t, 1, failed.Load())
}
