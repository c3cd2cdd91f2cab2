package otlp

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/store/storetest"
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

// With no instance, a series' versions share a shard only by chance. So each case is sent for many metrics.
func TestAnOldVersionEndsAtTheSameTimeOnWhicheverShardItsSuccessorIs(t *testing.T) {
	const metrics = 12
	export := func(r *rig, version string, start, at float64) {
		var readings []reading
		for i := range metrics {
			readings = append(readings, reading{with("service.name=api"), "lib@" + version, fmt.Sprintf("m%dx", i), isSum, nil, start, at, at})
		}
		r.send(readings...)
	}
	for name, history := range map[string]func(*rig){
		"its marker is deleted with the successor's first point": func(r *rig) {
			for _, at := range []float64{1140, 1155, 1170} {
				export(r, "2", 1139, at)
			}
			all := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "job", "api")}
			deletion := batch.Deletion{MinT: 1100_000, MaxT: 1145_000, Selectors: [][]*labels.Matcher{all}}
			r.each(func(sh *storetest.Shard) { sh.Entry(deletion.Append(nil)) })
			export(r, "2", 1139, 1185)
		},
		"the old version's export comes last": func(r *rig) {
			r.each(func(sh *storetest.Shard) { sh.RetireAll() })
			export(r, "2", 1139, 1155)
			export(r, "2", 1139, 1170)
			export(r, "1", 999, 1015)
			export(r, "2", 1139, 1185)
			export(r, "2", 1139, 1200)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			for _, gateway := range r.gateways {
				gateway.History = r.history
			}
			export(r, "1", 999, 1000)
			history(r)
			for i := range metrics {
				metric := fmt.Sprintf("m%dx", i)
				require.Equal(t, []string{"1"}, r.shownAt(metric, 1154), metric)
				require.Equal(t, []string{"2"}, r.shownAt(metric, 1155), metric)
			}
		})
	}
}
