package rpc

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var giant = Method{Name: "giant", Lane: Read}

// A narrows is a link that all replies to one process share. It queues without limit, and delivers in order of arrival.
type narrows struct {
	queue             chan func()
	queued, delivered atomic.Int64
	running           sync.WaitGroup
}

// newNarrows calls pace before it delivers each packet.
func newNarrows(t testing.TB, pace func(n *narrows, size int)) (n *narrows, through func(addr string) string) {
	n = &narrows{queue: make(chan func(), 1<<16)}
	go func() {
		for deliver := range n.queue {
			deliver()
		}
	}()
	t.Cleanup(func() { n.running.Wait(); close(n.queue) })
	return n, func(addr string) string {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		far, err := net.Dial("tcp", addr)
		require.NoError(t, err)
		t.Cleanup(func() { l.Close(); far.Close() })
		n.running.Go(func() {
			if near, err := l.Accept(); err == nil {
				n.running.Go(func() { _, _ = io.Copy(far, near); near.Close() })
				n.carry(near, far, pace)
			}
		})
		return l.Addr().String()
	}
}

func (n *narrows) carry(to, from net.Conn, pace func(*narrows, int)) {
	for buf := make([]byte, 64<<10); ; {
		size, err := from.Read(buf)
		if err != nil {
			return
		}
		packet := bytes.Clone(buf[:size])
		n.queued.Add(int64(size))
		n.queue <- func() {
			pace(n, size)
			n.queued.Add(-int64(size))
			n.delivered.Add(int64(size))
			_, _ = to.Write(packet)
		}
	}
}

func noise(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

func giantServer(t testing.TB, reply []byte) *Server {
	s, _ := pair(t, nil, nil)
	s.Handle(giant, func(context.Context, []byte) ([]byte, error) { return reply, nil })
	return s
}

// sendLargeReplies has each of several servers send a large reply over one link, and calls meanwhile until all have come.
func sendLargeReplies(t testing.TB, servers, size int, pace func(*narrows, int), meanwhile func(p *Pool, addr string)) {
	_, through := newNarrows(t, pace)
	p, want := NewPool(nil), noise(size)
	defer p.Close()
	var addrs []string
	done := make(chan result, servers)
	for range servers {
		addrs = append(addrs, through(giantServer(t, want).Addr()))
	}
	for _, addr := range addrs {
		go func() {
			reply, err := p.Call(t.Context(), addr, giant, nil)
			done <- result{reply, err}
		}()
	}
	for i := 0; len(done) < servers; i++ {
		meanwhile(p, addrs[i%servers])
	}
	for range servers {
		r := <-done
		require.NoError(t, r.err)
		require.True(t, bytes.Equal(want, r.reply))
	}
}

func TestLargeRepliesCannotFillTheLink(t *testing.T) {
	const servers, size = 12, 8<<20 + 1
	var deepest atomic.Int64
	began := time.Now()
	sendLargeReplies(t, servers, size, func(n *narrows, _ int) {
		deepest.Store(max(deepest.Load(), n.queued.Load()))
		time.Sleep(100 * time.Microsecond)
	}, func(p *Pool, addr string) {
		_, err := p.Call(t.Context(), addr, echo, nil)
		require.NoError(t, err)
	})
	t.Log("the deepest queue was", deepest.Load(), "bytes, in", time.Since(began))
	// If the test's process is starved, senders count as stalled. Even then each connection has its own bound.
	require.Less(t, deepest.Load(), int64((servers*linkPieces+1)*pieceSize))
}

// BenchmarkSmallCallAmongLargeReplies sends 24 replies of 32 MiB through about 2 Gbit/s.
func BenchmarkSmallCallAmongLargeReplies(b *testing.B) {
	var waits []time.Duration
	var free time.Time
	for b.Loop() {
		sendLargeReplies(b, 24, 32<<20, func(_ *narrows, size int) {
			if earliest := time.Now().Add(-2 * time.Millisecond); free.Before(earliest) {
				free = earliest
			}
			free = free.Add(time.Duration(4 * size))
			time.Sleep(time.Until(free))
		}, func(p *Pool, addr string) {
			began := time.Now()
			_, err := p.Call(b.Context(), addr, echo, nil)
			require.NoError(b, err)
			waits = append(waits, time.Since(began))
		})
	}
	b.ReportMetric(slices.Max(waits).Seconds()*1000, "worst-ms")
}
