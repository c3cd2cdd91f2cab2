package remotewrite

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/golang/snappy"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// The twin is a cluster at level 2, whose gateway builds the labels of each new spelling. Few names and values make many
// spellings of one series, and many that nearly are.
func TestKeysNameTheSeriesThatLabelsDo(t *testing.T) {
	r := suite.Rand(t)
	pick := func(list ...string) string { return list[r.IntN(len(list))] }
	old := placement.Layout{Shards: 64, Spread: 24, Bundled: true}
	for _, layout := range []placement.Layout{placement.Default(), old} {
		bubble.Test(t, func(t *testing.T) {
			var rigs []rig
			for _, c := range []*routetest.Cluster{routetest.NewWithLayout(3, layout).UseKeys(), routetest.NewWithLayout(3, layout)} {
				c.Map().Reached = level.Grown
				cfg := route.Config{ReplicaLabels: []string{"replica"}}
				rigs = append(rigs, rig{c, New(c.Writer(t, cfg))})
				t.Cleanup(c.Wait)
			}
			for step := range 1500 {
				var points []point
				for i := range 1 + r.IntN(6) {
					p := point{labels: []string{"__name__", pick("m", "m", "m", "n_bucket", "__tenant__/a/m", "")}, t: int64(10*step + i), v: r.Float64()}
					for range r.IntN(4) {
						name := pick("job", "instance", "pod", "x", "namespace", "pid", "__replica__", "replica", "prometheus_replica", "prometheus_shard", "__tidemark_replica__", "__name__")
						p.labels = append(p.labels, name, pick("a", "a", "a", "", "p-shard-1-0", strings.Repeat("b", 130)))
					}
					points = append(points, p)
				}
				version := []Version{V1, V2}[r.IntN(2)]
				from := route.Origin{Replica: pick("", "", "a"), KeepLabel: r.IntN(4) == 0}
				ctx := tenant.With(context.Background(), tenant.Scope(pick(string(tenant.Default.Scope()), "a")))
				// An unknown field keeps the series from the message's end, where they take the portable way.
				body := snappy.Encode(nil, appendField(encode(version, points...), 15<<3|delimited, make([]byte, r.IntN(3)*200)))
				var outcomes []string
				for _, rig := range rigs {
					written, err := rig.WriteFrom(ctx, Format{Version: version}, bytes.NewReader(body), from)
					outcomes = append(outcomes, fmt.Sprint(written, err))
				}
				require.Equal(t, outcomes[1], outcomes[0])
			}
			samples, series := rigs[0].Samples(), map[string]bool{}
			require.Equal(t, rigs[1].Samples(), samples)
			for s := range samples {
				series[s.Series] = true
			}
			// Only a request that has a new series twice defines it twice.
			require.InEpsilon(t, len(series), rigs[0].Counts().Defines, 0.03)
		})
	}
}
