package otlp

import (
	"bytes"
	"fmt"
	"io"
	"sort"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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
	for f, body := range map[Format][]byte{{JSON: true}: text, {JSON: true, Gzip: true}: zip(text)} {
		synctest.Test(t, func(t *testing.T) {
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
	r.oneGateway()
	// The second library's name is in each of its series.
	for i, scope := range []string{"a", strings.Repeat("b", 2<<10)} {
		var readings []reading
		for pod := range points {
			readings = append(readings, reading{with(fmt.Sprint("service.instance.id=", pod)), scope, "h", isHistogram, []float64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, 1, float64(10 + i), 1})
		}
		r.send(readings...)
		require.Len(t, r.stored(), (i+1)*points*seriesOfEach)
	}
}

func TestARequestThatFitsStillDoesWhenItEndsItsFormerSeries(t *testing.T) {
	// write sends so many histograms, of resources that the upgrade renames if their attribute is an SDK's.
	write := func(attribute string, n int) error {
		readings, bounds := make([]reading, n), make([]float64, 100)
		for i := range bounds {
			bounds[i] = float64(i)
		}
		for i := range readings {
			readings[i] = reading{with(fmt.Sprint(scraped, attribute, "=go pod=", i)), "", "h", isHistogram, bounds, 1, 5, 1}
		}
		w := NewReceiver(routetest.New(3).Writer(t, route.Config{Memory: 1 << 20, Now: func() time.Time { return time.Unix(10, 0) }}))
		return writeAll(t, w, Format{}, encode(t, readings...))
	}
	most := sort.Search(512, func(n int) bool { return write("telemetrx_sdk_language", n+1) != nil })
	require.Equal(t, fault.KindLimit, fault.KindOf(write("telemetrx_sdk_language", most+1)))
	require.NoError(t, write("telemetry_sdk_language", most))
}
