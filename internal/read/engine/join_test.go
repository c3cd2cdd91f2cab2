package engine_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/engine"
)

func TestAggregatingUnderAJoinGivesPrometheusAnswer(t *testing.T) {
	for _, tc := range []struct {
		name, more string
		pushed     bool
	}{
		{"a pod with no info", `m{pod="c",code="200"} 0+3x20`, true},
		{"a new version", `info{pod="b",version="3"} _x12 1x8`, true},
		{"two versions at once", `info{pod="a",version="3"} _x12 1x8`, true},
		{"no number", `m{pod="a",code="404"} 1 NaN Inf -Inf 0+1x16`, true},
		{"info that is not one", "m{pod=\"c\",code=\"200\"} 0+3x20\ninfo{pod=\"c\",version=\"1\"} 1x10 -2x9", false},
		{"a label that is overwritten", `m{pod="a",code="200",path="/x",version="0"} 0+1x20`, false},
		{"another type", `m{pod="a",code="200",path="/x",__type__="counter"} 0+1x20`, false},
	} {
		t.Run(tc.name, func(t *testing.T) {
			w := newWorld(t, small)
			w.now.Store(noon)
			const usual = `m{pod="a",code="200",path="/x"} 0+1x20
				m{pod="a",code="200",path="/y"} 0+2x20
				m{pod="a",code="500",path="/x"} 9+5x20
				m{pod="b",code="200",path="/x"} 0+7x20
				info{pod="a",version="1"} 1x20
				info{pod="b",version="2"} 1x9 stale
`
			for line := range strings.Lines(usual + tc.more) {
				w.load(noon-5*minute, strings.TrimSpace(line))
			}
			for _, query := range []string{
				`sum by (version, code) (rate(m[1m]) * on (pod) group_left (version) max by (pod, version) (info))`,
				`max by (version) ((m * on (pod) group_left (version) info))`,
				`min((m > 8) * on (pod) group_left (version) (info offset 15s))`,
			} {
				g := w.gateway(engine.Config{})
				for _, step := range []int64{15 * second, 15 * second, 0} {
					res := g.check(engine.Request{Query: query, Start: noon - 3*minute, End: noon, Step: step})
					if res != nil && step > 0 {
						require.Equal(t, tc.pushed, strings.Contains(res.Trace.Leaves[0].Expr, " by ("), query)
					}
				}
			}
		})
	}
}
