package otlp

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
)

// A histogram of a sender with no id takes two rounds. The request fails after each number of entries in turn, and is sent again.
func TestAnOldVersionEndsWhereverTheFirstExportOfTheNewOneFails(t *testing.T) {
	for accepted, failed := 0, true; failed; accepted++ {
		t.Run(fmt.Sprint(accepted), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := newRig(t)
				send := func(readings ...reading) error { return writeAll(t, r.gateways[0], Format{}, encode(t, readings...)) }
				depth := func(version string, at float64) reading {
					return reading{with(withID), "lib@" + version, "depth", isGauge, nil, 0, at, at}
				}
				for at := 100.0; at <= 140; at += 20 {
					require.NoError(t, send(depth("1", at)))
				}

				export := []reading{depth("2", 145), {with("service.name=other"), "lib", "latency", isHistogram, []float64{1, 2}, 90, 145, 3}}
				left := accepted
				r.cluster.Refuses = func([]byte) bool {
					left--
					return left < 0
				}
				failed = send(export...) != nil
				time.Sleep(time.Minute)
				r.cluster.Wait()
				r.cluster.Refuses = nil
				if failed {
					require.NoError(t, send(export...))
				}

				require.NoError(t, send(depth("2", 165)))
				require.NoError(t, send(depth("2", 185)))
				require.Equal(t, []string{"2"}, r.shownAt("depth", 185))
			})
		})
	}
}
