package engine_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/rpc"
)

// resettingPods has more raw samples than a gateway of 1 MiB holds. The pods of one wave reset together.
func resettingPods(t *testing.T) *world {
	w := newWorld(t, small)
	w.now.Store(noon)
	const before, after = `{{count:9 sum:9 buckets:[9]}}`, `{{count:1 sum:1 buckets:[1]}}`
	for pod := range 100 {
		w.load(noon-20*minute, fmt.Sprintf(`h{pod="%d",wave="%d"} %sx%d %sx20`, pod, pod%9, before, 60+pod%9, after))
		w.load(noon-20*minute, fmt.Sprintf(`steady{pod="%d"} %sx80`, pod, before))
		if pod > 0 {
			w.load(noon-20*minute, fmt.Sprintf(`gap{pod="%d"} %sx80`, pod, before))
		}
	}
	w.load(noon-20*minute, fmt.Sprintf(`gap{pod="0"} %sx30 _x28 %sx20`, before, after))
	return w
}

func TestALargeSumOfCountersHasTheWarningAboutResets(t *testing.T) {
	requireResetWarnings(resettingPods(t), map[string]bool{
		`histogram_count(sum(h))`:                                      true,
		`histogram_sum(sum(h)) / histogram_count(avg((-h offset 1m)))`: true,
		`histogram_count(sum without (pod, wave) (h @ end()))`:         false,
		`histogram_count(sum by (wave) (h))`:                           false,
		`histogram_count(sum by (wave) (sum_over_time(h[1m])))`:        true,
		`histogram_count(sum(last_over_time(h[1m])))`:                  true,
		`histogram_count(sum(gap))`:                                    true,
		`histogram_count(sum(steady))`:                                 false,
		`histogram_count(sum(steady) + sum(steady offset 1m))`:         false,
	})
}

func TestALargeSumOfSumsHasTheWarningAboutResets(t *testing.T) {
	w := resettingPods(t)
	w.load(noon-20*minute, `info{wave="1",team="a"} 1x80`)
	requireResetWarnings(w, map[string]bool{
		`histogram_count(sum(sum by (pod) (h)))`:                                        true,
		`histogram_count(avg(avg by (wave) (h)))`:                                       true,
		`histogram_count(sum by (wave) (sum by (wave, pod) (h)))`:                       false,
		`histogram_count(sum(h{wave="1"}) + sum(steady))`:                               false,
		`histogram_count(sum(steady) - (sum(h{wave="1"} @ end())))`:                     false,
		`histogram_count(sum by (wave) (h) + sum by (wave) (h))`:                        false,
		`histogram_count(sum(h) + sum(steady))`:                                         true,
		`histogram_count(sum(h + on (pod) steady))`:                                     false,
		`histogram_sum(sum(label_replace(h, "w", "$1", "wave", "(.*)")))`:               true,
		`histogram_sum(sum(sum by (wave) (h) * on (wave) group_left (team) info))`:      false,
		`histogram_sum(sum(sum by (wave) (h))) / histogram_fraction(0, 9, sum(steady))`: true,
	})
}

// The engine says nothing of the marks of a group at a step where that has no sum.
func TestALargeSumOfMixedKindsHasTheWarningAboutResets(t *testing.T) {
	w := resettingPods(t)
	w.load(noon-20*minute, `h{pod="float",wave="early"} 1x50 stale`)
	w.load(noon-20*minute, `h{pod="float",wave="always"} 1x80`)
	w.load(noon-20*minute, `twin{pod="0",wave="0"} {{count:9 sum:9 buckets:[9]}}x80`)
	requireResetWarnings(w, map[string]bool{
		`histogram_count(sum(h{wave!="always"}))`:                 true,
		`histogram_count(sum(h))`:                                 false,
		`histogram_count(sum({__name__=~"h|twin",pod!="float"}))`: true,
	})
}

// requireResetWarnings also compares each whole answer with Prometheus'.
func requireResetWarnings(w *world, queries map[string]bool) {
	t, g := w.tb, w.gateway(engine.Config{Memory: 1 << 20})
	for query, warns := range queries {
		for _, step := range []int64{15 * second, 4 * minute, 330 * second} {
			res := g.check(engine.Request{Query: query, Start: noon - 10*minute, End: noon, Step: step})
			if step == 15*second {
				require.True(t, res.Lenient(), query)
				require.Equal(t, warns, strings.Contains(strings.Join(res.Warnings, ""), "conflicting counter resets"), query)
			}
		}
	}
	require.Equal(t, []int64{0, 0, 0}, g.Held())
}

func TestASumOfLongSeriesHasTheWarningAboutResets(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	const start = noon - 120*minute
	w.load(start, fmt.Sprintf(`once{pod="0"} %sx239 %sx240`, wideHistogram(9), wideHistogram(1)))
	w.load(start, fmt.Sprintf(`gap{pod="0"} %sx199 _x80 %sx200`, wideHistogram(9), wideHistogram(1)))
	w.load(start, fmt.Sprintf(`both{pod="0"} %sx239 %sx240`, wideHistogram(9), wideHistogram(1)))
	w.load(start, fmt.Sprintf(`both{pod="0",more="labels"} %sx239 %sx240`, wideHistogram(9), wideHistogram(1)))
	w.load(start, fmt.Sprintf(`once{pod="1"} %sx480`, wideHistogram(9)))
	w.load(start, fmt.Sprintf(`gap{pod="1"} %sx480`, wideHistogram(9)))
	g := w.gateway(engine.Config{Memory: 1 << 20})
	for query, warns := range map[string]bool{
		`histogram_count(sum(once))`:                       true,
		`histogram_count(sum(gap))`:                        true,
		`histogram_count(sum(both))`:                       false,
		`histogram_count(sum(sum by (pod) (once)))`:        true,
		`histogram_count(sum(sum by (more) (both)))`:       false,
		`histogram_count(sum_over_time(once[10m]))`:        true,
		`histogram_count(sum_over_time(once[2h] @ end()))`: true,
	} {
		for _, step := range []int64{5 * minute, 7 * minute, 30 * minute} {
			res := g.check(engine.Request{Query: query, Start: start, End: noon, Step: step})
			if step == 5*minute {
				require.True(t, res.Lenient(), query)
				require.Equal(t, warns, len(res.Warnings) > 0, query)
			}
		}
	}
	require.Equal(t, []int64{0, 0, 0}, g.Held())
}

func TestNoNodeSendsMoreSamplesToMarkThanTheQueryMayHold(t *testing.T) {
	const memory = 1 << 20
	w := newWorld(t, small)
	w.now.Store(noon)
	for pod := range 100 {
		w.load(noon-20*minute, fmt.Sprintf(`h{pod="%d"} %sx%d %sx20`, pod, wideHistogram(9), 60+pod%9, wideHistogram(1)))
	}
	e := engine.New(engine.Config{Source: w, Now: w.Now, Memory: memory, Pool: callFunc(func(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error) {
		reply, err := w.Call(ctx, addr, m, req)
		if m == shardapi.SamplesMethod && len(reply) > memory/4 {
			t.Errorf("a reply has %d bytes", len(reply))
		}
		return reply, err
	})})
	req := engine.Request{Query: `histogram_count(sum(sum by (pod) (h)))`, Start: noon - 10*minute, End: noon, Step: 15 * second}
	got, err := e.Query(t.Context(), req)
	require.NoError(t, differs(req.Query, got, err, w.expect(req)))
	require.NotEmpty(t, got.Warnings)
}

func wideHistogram(each int) string {
	return fmt.Sprintf(`{{count:%d sum:9 buckets:[%s]}}`, 40*each, strings.TrimSpace(strings.Repeat(fmt.Sprint(each, " "), 40)))
}
