package fan_test

import (
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/shared/fan"
)

// spin works for about 10 µs for each item.
func spin(lo, hi int) (x uint64) {
	for i := range uint64(hi-lo) * 10_000 {
		x = x*x + i
	}
	return x
}

// echo returns a connection to a goroutine that sends back each byte.
func echo(b *testing.B) net.Conn {
	l, err := new(net.ListenConfig).Listen(b.Context(), "tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer l.Close()
	near, err := new(net.Dialer).DialContext(b.Context(), "tcp", l.Addr().String())
	require.NoError(b, err)
	far, err := l.Accept()
	require.NoError(b, err)
	b.Cleanup(func() { near.Close() })
	go func() {
		defer far.Close()
		for buf := []byte{0}; ; _, _ = far.Write(buf) {
			if _, err := far.Read(buf); err != nil {
				return
			}
		}
	}()
	return near
}

// BenchmarkSmallQueryBesideLargeOnes times a round trip, which has two wake-ups by the network as a small query does.
func BenchmarkSmallQueryBesideLargeOnes(b *testing.B) {
	for _, large := range []int{1, 2, 5, 20} {
		b.Run(fmt.Sprint(large), func(b *testing.B) {
			var (
				loops   sync.WaitGroup
				stop    atomic.Bool
				items   atomic.Int64
				waits   []time.Duration
				conn, x = echo(b), []byte{0}
			)
			for range large {
				loops.Go(func() {
					for !stop.Load() {
						fan.Map(20_000, 10_000, func(lo, hi int) uint64 { items.Add(int64(hi - lo)); return spin(lo, hi) })
					}
				})
			}
			for b.Loop() {
				time.Sleep(time.Millisecond)
				began := time.Now()
				_, _ = conn.Write(x)
				_, err := conn.Read(x)
				require.NoError(b, err)
				waits = append(waits, time.Since(began))
			}
			b.ReportMetric(float64(items.Load())/b.Elapsed().Seconds()/1000, "large-items/ms")
			stop.Store(true)
			loops.Wait()
			slices.Sort(waits)
			b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}
