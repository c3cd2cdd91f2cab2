package usage

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/client"
)

func TestMembersAreMeasuredByTheirMetrics(t *testing.T) {
	// Each reading is a start time, CPU seconds and resident bytes. The watch ends once the first has been asked for.
	for name, c := range map[string]struct {
		readings [2][3]int
		cpu      float64
	}{
		"steady":    {[2][3]int{{1000, 50, 700}, {1000, 58, 600}}, 8},
		"restarted": {[2][3]int{{1000, 50, 700}, {1200, 3, 100}}, 3},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			var asked atomic.Int64
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				stop()
				r := c.readings[asked.Add(1)-1]
				fmt.Fprintf(w, "process_start_time_seconds %d\nprocess_cpu_seconds_total %d\nprocess_resident_memory_bytes %d\n", r[0], r[1], r[2])
			}))
			defer server.Close()
			refusing := httptest.NewServer(http.NotFoundHandler())
			defer refusing.Close()

			processes, err := WatchRemote(ctx, client.Config{QueryURLs: []string{server.URL}}, []client.Member{
				{ID: "node-1", Role: "node", HTTP: server.Listener.Addr().String()},
				{ID: "node-2", Role: "node", HTTP: refusing.Listener.Addr().String()},
			})
			require.ErrorContains(t, err, "the use of node-2 is unknown")
			require.Len(t, processes, 1)
			require.Equal(t, c.cpu, processes[0].CPUSeconds)
			require.EqualValues(t, 700, processes[0].PeakRSS)
		})
	}
}
