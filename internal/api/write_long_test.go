package api

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang/snappy"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// longSeries take over a minute to store at a slowSite.
const longSeries = 4500

// slowSite is a gateway whose nodes take three seconds for each call. It is a net.Listener, for a fake clock.
type slowSite struct {
	*routetest.Cluster
	calls atomic.Int64
	conns chan net.Conn
}

func newSlowSite(t *testing.T) *slowSite {
	site := &slowSite{Cluster: routetest.New(3), conns: make(chan net.Conn)}
	site.Before = func(ctx context.Context, _ string) error {
		site.calls.Add(1)
		select {
		case <-time.After(3 * time.Second):
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	s, _ := newServer(Config{Writer: site.Writer(t, route.Config{Memory: 8 << 20})})
	server := s.HTTPServer()
	go func() { _ = server.Serve(site) }()
	t.Cleanup(func() {
		_ = server.Close()
		time.Sleep(time.Second) // A connection with an unread body lingers.
	})
	return site
}

func (s *slowSite) Accept() (net.Conn, error) {
	if c, ok := <-s.conns; ok {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (s *slowSite) Close() error { close(s.conns); return nil }
func (*slowSite) Addr() net.Addr { return &net.TCPAddr{} }

// post sends the first bytes of a body.
func (s *slowSite) post(message string, body []byte, first int) net.Conn {
	client, server := net.Pipe()
	s.conns <- server
	head := fmt.Sprintf("POST /api/v1/write HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/x-protobuf;proto=%s\r\nContent-Length: %d\r\n\r\n", message, len(body))
	go func() { _, _ = io.Copy(client, io.MultiReader(strings.NewReader(head), bytes.NewReader(body[:first]))) }()
	return client
}

func replyOn(t *testing.T, c net.Conn) (status int, text string) {
	reply, err := http.ReadResponse(bufio.NewReader(c), nil)
	require.NoError(t, err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	require.NoError(t, err)
	return reply.StatusCode, string(body)
}

// longBodies returns the same oversized write in both versions, by the name of its message.
func longBodies(t *testing.T) map[string][]byte {
	var v1 prompb.WriteRequest
	v2 := writev2.Request{Symbols: []string{"", "__name__"}}
	for i := range uint32(longSeries) {
		name := strings.Repeat(fmt.Sprintf("m%07d", i), 2000)
		v1.Timeseries = append(v1.Timeseries, prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: name}}, Samples: []prompb.Sample{{Timestamp: 1}}})
		v2.Symbols = append(v2.Symbols, name)
		v2.Timeseries = append(v2.Timeseries, writev2.TimeSeries{LabelsRefs: []uint32{1, i + 2}, Samples: []writev2.Sample{{Timestamp: 1}}})
	}
	b1, err := v1.Marshal()
	require.NoError(t, err)
	b2, err := v2.Marshal()
	require.NoError(t, err)
	unknownField := append([]byte{9<<3 | 2, 0x80, 0x80, 0x40}, make([]byte, 1<<20)...) // which no walk needs to read
	return map[string][]byte{v1Message: snappy.Encode(nil, b1), v2Message: snappy.Encode(nil, append(b2, unknownField...))}
}

const v1Message, v2Message = "prometheus.WriteRequest", "io.prometheus.write.v2.Request"

func TestAnOversizedWriteMayTakeAsLongAsItsSenderWaits(t *testing.T) {
	for message, body := range longBodies(t) {
		bubble.Test(t, func(t *testing.T) {
			site, began := newSlowSite(t), time.Now()
			status, text := replyOn(t, site.post(message, body, len(body)))
			require.Equal(t, http.StatusBadRequest, status, text)
			require.Contains(t, text, "Its samples are stored all the same")
			require.Len(t, site.Samples(), longSeries)
			require.Greater(t, time.Since(began), time.Minute, "the case is too short to show anything")
		})
	}
}

func TestAnOversizedWriteEndsWhenItsSenderGoes(t *testing.T) {
	bodies := longBodies(t)
	for message, body := range bodies {
		bubble.Test(t, func(t *testing.T) {
			site := newSlowSite(t)
			conn := site.post(message, body, len(body))
			time.Sleep(10 * time.Second)
			require.NoError(t, conn.Close())
			time.Sleep(time.Hour)
			require.Positive(t, site.calls.Load())
			require.Less(t, len(site.Samples()), longSeries/2, message)
		})
	}
	bubble.Test(t, func(t *testing.T) {
		status, text := replyOn(t, newSlowSite(t).post(v1Message, bodies[v1Message], len(bodies[v1Message])/2))
		require.Equal(t, http.StatusServiceUnavailable, status, text)
		require.Contains(t, text, "reading the body")
	})
}

const refsSeries = 2 * longSeries

// refsBody is a small 2.0 write, whose refs make it oversized.
func refsBody(t *testing.T) []byte {
	req := writev2.Request{Symbols: []string{"", "__name__", strings.Repeat("m", 16_000), "i"}}
	for i := range uint32(refsSeries) {
		req.Symbols = append(req.Symbols, fmt.Sprint(i))
		req.Timeseries = append(req.Timeseries, writev2.TimeSeries{LabelsRefs: []uint32{1, 2, 3, i + 4}, Samples: []writev2.Sample{{Timestamp: 1}}})
	}
	b, err := req.Marshal()
	require.NoError(t, err)
	return b
}

func TestAnOversizedWriteThatHasComeWholeHasNoReadDeadline(t *testing.T) {
	suite.Large(t)
	body := snappy.Encode(nil, refsBody(t))
	bubble.Test(t, func(t *testing.T) {
		site, began := newSlowSite(t), time.Now()
		status, text := replyOn(t, site.post(v2Message, body, len(body)))
		require.Equal(t, http.StatusBadRequest, status, text)
		require.Len(t, site.Samples(), refsSeries)
		require.Greater(t, time.Since(began), time.Minute, "the case is too short to show anything")
	})
}

// The last field does not compress, so no buffer has it by the time that the series are known.
func TestAHangUpIsNoticedBehindALongLastField(t *testing.T) {
	noise := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	body := snappy.Encode(nil, protowire.AppendBytes(protowire.AppendTag(refsBody(t), 9, protowire.BytesType), noise))
	bubble.Test(t, func(t *testing.T) {
		site := newSlowSite(t)
		conn := site.post(v2Message, body, len(body))
		time.Sleep(10 * time.Second)
		require.NoError(t, conn.Close())
		time.Sleep(time.Hour)
		require.Positive(t, site.calls.Load())
		require.Less(t, len(site.Samples()), refsSeries/2)
	})
}
