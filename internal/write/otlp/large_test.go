package otlp

import (
	"bytes"
	"fmt"
	"io"
	"sort"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

func TestALargeRequestWaitsForItsTurn(t *testing.T) {
	points := make([]string, 10_000)
	for i := range points {
		points[i] = at(5, fmt.Sprintf("pod=shop-%d", i))
	}
	text, _ := io.ReadAll(request("service.name=api", gauge("s", points...)))
	for f, body := range map[Format][]byte{{JSON: true}: text, {JSON: true, Encoding: "gzip"}: zip(text)} {
		bubble.Test(t, func(t *testing.T) {
			c := routetest.New(3)
			w := NewReceiver(c.Writer(t, route.Config{Memory: 8 << 20, Now: func() time.Time { return time.Unix(10, 0) }}))
			other, err := w.writer.Begin(t.Context(), 4<<20)
			require.NoError(t, err)
			time.AfterFunc(time.Second, other.Release)
			require.NoError(t, writeAll(t, w, f, bytes.NewReader(body)))
			require.Len(t, c.Samples(), len(points))
		})
	}
}

func TestARequestThatFitsStillDoesWhenItIsSetApart(t *testing.T) {
	const points, seriesOfEach = 300, 13
	r := newRig(t)
	r.gateways[0] = NewReceiver(r.cluster.Writer(t, route.Config{Memory: 1 << 20, Now: func() time.Time { return time.Unix(1e6, 0) }}))
	r.gateways[1] = r.gateways[0]
	for i := range 2 {
		var readings []reading
		for pod := range points {
			readings = append(readings, reading{with(fmt.Sprint("service.name=", pod)), "", "h", isHistogram, []float64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, float64(1 + i), 100, 1})
		}
		r.send(readings...)
		require.Len(t, r.stored(), (i+1)*points*seriesOfEach)
	}
}

func TestARequestThatFitsStillDoesWhenItEndsItsFormerSeries(t *testing.T) {
	// write sends n histograms to a gateway of some age. Only a young one asks for the ends of former series.
	write := func(age time.Duration, n int) error {
		readings, bounds := make([]reading, n), make([]float64, 100)
		for i := range bounds {
			bounds[i] = float64(i)
		}
		for i := range readings {
			readings[i] = reading{with(fmt.Sprint(received, "host.name=", i)), "lib", "h", isHistogram, bounds, 1, 1e6, 1}
		}
		var now atomic.Int64
		now.Store(1e6 - int64(age.Seconds()))
		w := NewReceiver(routetest.New(3).Writer(t, route.Config{Memory: 1 << 20, Now: func() time.Time { return time.Unix(now.Load(), 0) }}))
		now.Store(1e6)
		return writeAll(t, w, Format{}, encode(t, readings...))
	}
	most := sort.Search(512, func(n int) bool { return write(time.Hour, n+1) != nil })
	require.Equal(t, fault.KindLimit, fault.KindOf(write(time.Hour, most+1)))
	require.NoError(t, write(0, most))
}
