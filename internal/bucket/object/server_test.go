package object_test

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/bucket/object/objecttest"
	"harborline.example/tidemark/internal/suite"
)

// serveBucket returns the URL of a bucket whose requests go to a handler.
func serveBucket(t *testing.T, handler http.HandlerFunc) string {
	objecttest.Isolate(t)
	t.Setenv("AWS_MAX_ATTEMPTS", "1")
	server := httptest.NewUnstartedServer(handler)
	server.Config.ConnState = func(conn net.Conn, _ http.ConnState) {
		_ = conn.(*net.TCPConn).SetReadBuffer(256 << 10) // so that the handler sets the pace
	}
	server.Start()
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

// Five seconds stand for the minute. The link needs at least eight.
func TestASlowUploadGoesOnWhileItsBytesMove(t *testing.T) {
	suite.Large(t)
	const size, chunk, duration = 15 << 20, 16 << 10, 8 * time.Second
	var received atomic.Int64
	url := serveBucket(t, func(_ http.ResponseWriter, r *http.Request) {
		for began := time.Now(); ; {
			n, err := io.CopyN(io.Discard, r.Body, chunk)
			due := began.Add(duration * time.Duration(received.Add(n)) / size)
			if err != nil {
				return
			}
			time.Sleep(time.Until(due))
		}
	})
	require.NoError(t, object.Watch(url, 5*time.Second, unobserved{}).Put(t.Context(), "large", bytes.NewReader(make([]byte, size))))
	require.EqualValues(t, size, received.Load())
}

func TestNoRequestSucceedsByARedirectToAnotherPage(t *testing.T) {
	suite.Large(t)
	for _, code := range []int{301, 302, 303, 307, 308} {
		s, err := object.Open(t.Context(), serveBucket(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/login" {
				http.Redirect(w, r, "/login", code)
				return
			}
			fmt.Fprint(w, "<html><body>Please log in</body></html>")
		}))
		require.NoError(t, err)
		_, err = s.List(t.Context(), "f/")
		require.Error(t, err, code)
		_, err = object.Read(t.Context(), s, "f/1")
		require.Error(t, err, code)
		require.NotErrorIs(t, err, fs.ErrNotExist, code)
		require.Error(t, s.Put(t.Context(), "f/1", bytes.NewReader([]byte{1})), code)
		require.Error(t, s.Create(t.Context(), "f/1", []byte{1}), code)
		require.Error(t, s.Delete(t.Context(), "f/1"), code)
	}
}

func TestAnArchivedObjectIsRefusedAndNotMissing(t *testing.T) {
	s, err := object.Open(t.Context(), serveBucket(t, func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "<Error><Code>InvalidObjectState</Code></Error>", http.StatusForbidden)
	}))
	require.NoError(t, err)
	_, err = object.Read(t.Context(), s, "f/1")
	require.ErrorIs(t, err, fs.ErrPermission)
	require.NotErrorIs(t, err, fs.ErrNotExist)
}

func TestACreateThatConflictsIsRepeatedUntilItsOutcomeIsKnown(t *testing.T) {
	for _, exists := range []bool{false, true} {
		var tries atomic.Int32
		s, err := object.Open(t.Context(), serveBucket(t, func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			switch {
			case !bytes.Contains(body, []byte("manifest")) || r.Header.Get("If-None-Match") != "*":
				http.Error(w, "<Error><Code>BadRequest</Code></Error>", http.StatusBadRequest)
			case tries.Add(1) <= 4:
				http.Error(w, "<Error><Code>ConditionalRequestConflict</Code></Error>", http.StatusConflict)
			case exists:
				http.Error(w, "<Error><Code>PreconditionFailed</Code></Error>", http.StatusPreconditionFailed)
			}
		}))
		require.NoError(t, err)
		err = s.Create(t.Context(), "f/1", []byte("manifest"))
		if exists {
			require.ErrorIs(t, err, fs.ErrExist)
		} else {
			require.NoError(t, err)
		}
		require.EqualValues(t, 5, tries.Load())
	}
}
