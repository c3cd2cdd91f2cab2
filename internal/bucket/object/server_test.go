package object_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/knownbug"
)

// serveBucket returns the URL of a bucket whose requests go to a handler.
func serveBucket(t *testing.T, handler http.HandlerFunc) string {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	t.Setenv("AWS_REGION", "us-east-1")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return "s3://tidemark?endpoint=" + server.URL
}

func TestAListingIsInOrderWhateverTheServerSends(t *testing.T) {
	s, err := object.Open(t.Context(), serveBucket(t, func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "<ListBucketResult>")
		for _, key := range []string{"f/2", "f/3", "f/1"} {
			fmt.Fprintf(w, "<Contents><Key>%s</Key><Size>1</Size><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>", key)
		}
		fmt.Fprint(w, "</ListBucketResult>")
	}))
	require.NoError(t, err)
	infos, err := s.List(t.Context(), "f/")
	require.NoError(t, err)
	require.Len(t, infos, 3)
	for i, info := range infos {
		require.Equal(t, fmt.Sprint("f/", i+1), info.Key)
	}
}

type unobserved struct{}

func (unobserved) Request(string, bool) {}
func (unobserved) Bytes(string, int)    {}

// A second stands for the minute. The link needs at least five.
func TestKnownASlowUploadIsCancelledWhileItsBytesMove(t *testing.T) {
	url := serveBucket(t, func(_ http.ResponseWriter, r *http.Request) {
		for t.Context().Err() == nil {
			if _, err := io.CopyN(io.Discard, r.Body, 16<<10); err != nil {
				return
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
	err := object.Watch(url, time.Second, unobserved{}).Put(t.Context(), "large", bytes.NewReader(make([]byte, 8<<20)))
	if err != nil {
		require.ErrorContains(t, err, "does not answer")
	}
	knownbug.Open(t, "slow-link-never-saves", err)
}
