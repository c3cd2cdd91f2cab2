package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/rpc"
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
				for i, step := range []int64{15 * second, 15 * second, 0, 20 * second, 0} {
					if i == 3 {
						g.JoinOnShards()
					}
					res := g.check(engine.Request{Query: query, Start: noon - 3*minute, End: noon, Step: step})
					if res != nil && step > 0 {
						require.Equal(t, tc.pushed, strings.Contains(res.Trace.Leaves[0].Expr, " by ("), query)
					}
				}
			}
		})
	}
}

// The gateway gets only the labels of the info side that the join looks at, and so must learn otherwise what is wrong with it.
func TestAJoinSeesWhatIsWrongInTheInfoLabelsThatItLeavesOut(t *testing.T) {
	for name, tc := range map[string]struct {
		more   string
		pushed bool
	}{
		"nothing":                          {`info{pod="c",version="1",uid="3"} 1x20`, true},
		"a pod that is made again":         {`info{pod="b",version="2",uid="9"} _x12 1x8`, true},
		"a pod twice":                      {`info{pod="a",version="1",uid="9"} 1x20`, false},
		"a pod twice that matches nothing": {"info{pod=\"c\",uid=\"8\"} 1x20\ninfo{pod=\"c\",uid=\"9\"} 1x20", false},
		"values that add up to one":        {"info{pod=\"c\",uid=\"8\"} 0.5x20\ninfo{pod=\"c\",uid=\"9\"} 0.5x20", false},
		"a zero":                           {`info{pod="b",version="2",uid="9"} _x12 0x8`, false},
		"no number":                        {`info{pod="b",version="2",uid="9"} _x12 NaN NaN NaN NaN NaN NaN NaN NaN NaN`, false},
		"a histogram":                      {`info{pod="b",version="2",uid="9"} _x12 {{count:1 sum:1 buckets:[1]}}x8`, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, small)
			w.now.Store(noon)
			const usual = `m{pod="a",code="200"} 0+1x20
				m{pod="b",code="200"} 0+7x20
				info{pod="a",version="1",uid="1"} 1x20
				info{pod="b",version="2",uid="2"} 1x9 stale
`
			for line := range strings.Lines(usual + tc.more) {
				w.load(noon-5*minute, strings.TrimSpace(line))
			}
			for _, req := range []engine.Request{{Start: noon, End: noon}, {Start: noon - 4*minute, End: noon, Step: 15 * second}} {
				req.Query = `sum by (version) (m * on (pod) group_left (version) info)`
				if res := w.gateway(engine.Config{}).check(req); res != nil {
					require.Equal(t, tc.pushed, strings.HasPrefix(res.Trace.Leaves[1].Expr, "sum by (pod, version)"))
				}
			}
		})
	}
}

func TestTiesOfATopkOverUnsortedLeavesGoByLabels(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	for i := range 40 {
		w.load(noon-5*minute, fmt.Sprintf(`m{pod="p%02d"} %dx20`, i, i%4))
		w.load(noon-5*minute, fmt.Sprintf(`n{pod="p%02d"} 1x20`, i))
	}
	g := w.gateway(engine.Config{})
	for query, want := range map[string]string{"topk(3, m + n)": "p03 p07 p11", "(bottomk(12, m + n))": "p00 p04 p08 p12 p16 p20 p24 p28 p32 p36 p01 p05"} {
		res, err := g.Query(t.Context(), engine.Request{Query: query, Start: noon, End: noon})
		require.NoError(t, err)
		var pods []string
		for _, s := range res.Value.(promql.Vector) {
			pods = append(pods, s.Metric.Get("pod"))
		}
		require.Equal(t, want, strings.Join(pods, " "))
	}
}

// churnWorld has pods that come, go, change version, pause or lack info, and one with no pod label at all.
func churnWorld(t *testing.T) *world {
	w := newWorld(t, small)
	w.now.Store(noon)
	for i, info := range [][]string{{"1x20"}, {"1x20"}, {"1x8 stale", "_x9 1x11"}, {"_x6 1x4 stale _x3 1x5"}, {}, {"", "1x20"}, {"1x20"}} {
		pod := fmt.Sprintf(`ns="n%d",pod=%q`, i%2, strings.Repeat("p", i))
		for k, code := range []string{"200", "404", "500"} {
			w.load(noon-5*minute, fmt.Sprintf(`m{%s,code=%q} 0+%dx%d stale`, strings.TrimSuffix(pod, `,pod=""`), code, 1+i*3+k, 20-i*k))
		}
		for version, values := range info {
			if values != "" {
				w.load(noon-5*minute, fmt.Sprintf(`info{%s,version="%d"} %s`, strings.TrimSuffix(pod, `,pod=""`), version, values))
			}
		}
	}
	return w
}

func TestShardsJoinAsPrometheusDoes(t *testing.T) {
	const info = ` * on (ns, pod) group_left (version) info`
	for query, onShards := range map[string]bool{
		`sum by (version, code) (rate(m[1m])` + info + `)`:                                               true,
		`count by (ns) (m` + info + ` offset 30s)`:                                                       true,
		`group(m offset 1m` + info + `)`:                                                                 true,
		`max by (c) (label_replace(m` + info + `, "c", "$1", "version", "(.*)"))`:                        true,
		`sum(m{code="500"}` + info + `) / sum(m` + info + `)`:                                            true,
		`max_over_time(min by (version) (m` + info + `)[2m:20s])`:                                        true,
		`sum by (code) (m * on (pod) group_left () max by (pod) (info))`:                                 true,
		`sum by (version) ((m` + info + `) and on (ns) m > 100)`:                                         true,
		`sum by (version) ((m` + info + `) and on (ns, pod) m > 100)`:                                    false,
		`sum by (ns, pod) (m` + info + `)`:                                                               false,
		`sum(m` + info + `) + on () group_right () info`:                                                 true,
		`sum(m * on (pod) group_left () max by (pod) (info)) + on () group_right () max by (pod) (info)`: false,
		`sum(m` + info + ` @ 1700006400)`:                                                                false,
		`sum by (ns) (m` + info + `) / on () group_left () sum(m{code="200"}` + info + `)`:               false,
		`sum by (version) (m * on (ns) group_left (version) info)` /* several pods a match */ :           false,
	} {
		w := churnWorld(t)
		g := w.gateway(engine.Config{})
		g.JoinOnShards()
		for _, req := range []engine.Request{{Start: noon - 4*minute, Step: 15 * second}, {Start: noon - 4*minute, Step: 30 * second}, {}} {
			req.Query, req.End = query, noon
			before := g.total("engine_shard_joins")
			res := g.check(req)
			require.Equal(t, onShards, g.total("engine_shard_joins") > before, query)
			if onShards {
				require.NotEmpty(t, res.Value, query)
				g.warm(req)
				require.Equal(t, engine.PathSummary, w.gateway(engine.Config{}).check(req).Trace.Path)
			}
		}
	}
}

// A node's groups take 6 MB, so it spills them.
func TestAJoinOnTheShardsNeedsLittleMemory(t *testing.T) {
	g := noisyWorld(t, 1200).gateway(engine.Config{Memory: 4 * 8 << 20})
	require.NotNil(t, g.check(lastHour(`sum by (version, method) (load * on (pod) group_left (version) build_info)`, noon)))
	require.Equal(t, 1, g.total("engine_shard_joins"))
	require.Zero(t, g.total("engine_queued_queries"))
}

func TestASmallJoinTakesOneRound(t *testing.T) {
	g := churnWorld(t).gateway(engine.Config{})
	for range 3 {
		g.check(lastHour(`sum by (version) (m * on (pod) group_left (version) info)`, noon))
	}
	require.Equal(t, 1, g.total("engine_shard_joins"), "only while its size is unknown")
}

func TestAJoinThatMergesNoGroupsTakesOneRound(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	for pod := range 8000 {
		w.load(noon, fmt.Sprintf(`m{pod="%d"} 2`, pod))
		w.load(noon, fmt.Sprintf(`info{pod="%d",node="%[1]d",version="%d"} 1`, pod, pod%3))
	}
	for label, onShards := range map[string]int{"node": 1, "version": 3} {
		g := w.gateway(engine.Config{})
		for i := range 3 {
			g.check(engine.Request{Query: fmt.Sprintf(`sum by (%s) (m * on (pod) group_left (%[1]s) info) + %d`, label, i), End: noon})
		}
		require.Equal(t, onShards, g.total("engine_shard_joins"), label)
	}
}

// The info side comes from a summary of version 1, and then the other side from a node that is still at version 0.
func TestBothRoundsOfAJoinHaveOneVersion(t *testing.T) {
	w := churnWorld(t)
	m := &secondRound{world: w}
	m.gateway = w.gateway(engine.Config{Pool: m})
	m.JoinOnShards()
	m.warm(lastHour(`info`, noon))
	res := m.check(lastHour(`sum by (version) (m * on (pod) group_left (version) info)`, noon))
	require.Equal(t, 1, m.total("engine_shard_joins"))
	require.Equal(t, engine.PathExact, res.Trace.Path)
	require.Zero(t, res.Trace.PlanVersion)
}

type secondRound struct {
	*gateway
	*world
}

func (s *secondRound) Start(addr string, m rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) func() {
	if s.total("engine_shard_joins") > 0 {
		for _, n := range s.nodes {
			n.applied.Store(plan.Empty())
		}
	}
	return s.world.Start(addr, m, req, offered, done)
}
