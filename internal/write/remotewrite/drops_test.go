package remotewrite

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/golang/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/drop"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// drops is a route.Drops that gives all tenants the same rules.
type drops struct {
	rules *drop.Rules
	stale error
}

func (d *drops) DropRules(tenant.ID) *drop.Rules { return d.rules }

func (d *drops) ConfirmDrops(context.Context, tenant.ID, *drop.Rules) error { return d.stale }

func (d *drops) set(selectors ...string) {
	var all []*drop.Rule
	for _, selector := range selectors {
		all = append(all, must(drop.Parse(selector)))
	}
	d.rules = drop.NewRules(all)
}

func rigWithDrops(tb testing.TB, c *routetest.Cluster) (rig, *drops) {
	d := &drops{}
	return rig{c, New(c.Writer(tb, route.Config{Drops: d}))}, d
}

// The rules come once all series are known, and go again.
func TestADropRuleDoesWhatLeavingItsSeriesOutWould(t *testing.T) {
	isDropped := func(p point) bool {
		name, id := p.labels[1], p.labels[3]
		return (name == "m0" && id != "") || name == "m1" || (name == "m2" && id == "2")
	}
	for _, c := range []struct {
		name    string
		v       Version
		cluster *routetest.Cluster
	}{{"1.0", V1, routetest.New(3).UseKeys()}, {"2.0", V2, routetest.New(3).UseKeys()}, {"by the gateway's table", V1, routetest.New(3)}} {
		t.Run(c.name, func(t *testing.T) {
			random, v := suite.Rand(t), c.v
			dropping, d := rigWithDrops(t, c.cluster)
			twin := newRig(t)
			dropped := 0
			for at := range int64(30) {
				hasRules := 10 <= at && at < 20
				if at == 10 {
					d.set(`m0{id!=""}`, `{__name__=~"m1.*"}`, `m2{id="2"}`)
				}
				var points []point
				for _, n := range random.Perm(32)[:random.IntN(32)] {
					values := []any{float64(n), tsdbutil.GenerateTestHistogram(int64(n)), []string{"trace_id", "1"}}
					lset := []string{"__name__", fmt.Sprint("m", n%4), "id", []string{"", "1", "2", "3"}[n/4%4], "__replica__", []string{"", "a"}[n/16]}
					points = append(points, point{lset, at, values[random.IntN(3)]})
				}
				kept := slices.DeleteFunc(slices.Clone(points), func(p point) bool { return hasRules && isDropped(p) })
				for _, p := range points {
					if _, isExemplar := p.v.([]string); hasRules && isDropped(p) && !isExemplar {
						dropped++
					}
				}
				require.Equal(t, must(twin.send(v, encode(v, kept...))), must(dropping.send(v, encode(v, points...))), "written at %d", at)
				if at == 19 {
					counted := 0
					for _, rule := range d.rules.All {
						counted += int(rule.Tally().Samples)
					}
					require.Equal(t, dropped, counted)
					require.Positive(t, counted)
					d.rules = nil
				}
			}
			require.Equal(t, twin.Samples(), dropping.Samples())
			require.ElementsMatch(t, twin.Exemplars(), dropping.Exemplars())
		})
	}
}

func TestARuleThatMayHaveBeenRemovedDiscardsNothing(t *testing.T) {
	r, d := rigWithDrops(t, routetest.New(3).UseKeys())
	d.set("unwanted")
	d.stale = fault.Refused("stale")
	other := point{[]string{"__name__", "other"}, 1, 1.0}
	_, err := r.send(V1, encode(V1, other, point{[]string{"__name__", "unwanted"}, 1, 1.0}))
	require.ErrorIs(t, err, d.stale)
	require.Zero(t, d.rules.All[0].Tally().Samples)
	require.Equal(t, 1, must(r.send(V1, encode(V1, other))).Floats)
}

// To match them all would take many minutes.
func TestSlowRulesStopAtAWritesDeadline(t *testing.T) {
	for _, selector := range []string{"m{a=~`(?:[xy]*[xy]*[xy]*){900}[zw]`}", "{__name__=~`(?:[mx]*[mx]*[mx]*){900}[zw]`}"} {
		c, d := routetest.New(3).UseKeys(), &drops{}
		d.set(selector)
		var points []point
		for i := range 300 {
			long := strings.Repeat("x", 12_000+i)
			points = append(points, point{[]string{"__name__", map[byte]string{'m': "m", '{': long}[selector[0]], "a", long}, 1, 1.0})
		}
		r := rig{c, New(c.Writer(t, route.Config{Drops: d, Timeout: 200 * time.Millisecond}))}
		_, err := r.send(V1, encode(V1, points...))
		require.Equal(t, fault.KindRefused, fault.KindOf(err), err)
		require.Empty(t, c.Samples())
	}
}

func TestARulesResultIsNeverDropped(t *testing.T) {
	c, d := routetest.New(3).UseKeys(), &drops{}
	d.set(`{job="test"}`)
	result := promql.Series{Metric: labels.FromStrings("__name__", "ALERTS", "job", "test"), Floats: []promql.FPoint{{T: 1, F: 1}}}
	_, err := c.Writer(t, route.Config{Drops: d}).WriteSeries(t.Context(), []promql.Series{result})
	require.NoError(t, err)
	require.Len(t, c.Samples(), 1)
}

// BenchmarkDrops is BenchmarkWrite for a tenant whose rules match none of the series.
func BenchmarkDrops(b *testing.B) {
	bodies := scrapes(V1, 500)
	for _, c := range []struct{ name, selector string }{
		{"no rule", ""},
		{"another metric", `http_server_xyz_requests_total{user_id!=""}`},
		{"a pattern of metrics", `{__name__=~"runaway_.+_total"}`},
		{"no metric", `{user_id!=""}`},
	} {
		b.Run(c.name, func(b *testing.B) {
			r, d := rigWithDrops(b, routetest.New(3).UseKeys())
			if c.selector != "" {
				d.set(c.selector)
			}
			benchmarkOn(b, r, V1, bodies, 64)
		})
	}
}

func TestAWriteThatIsStoredInPiecesCountsEachDroppedSampleOnce(t *testing.T) {
	c, d := routetest.New(3), &drops{}
	d.set("unwanted")
	r := rig{c, New(c.Writer(t, route.Config{Memory: 8 << 20, Drops: d}))}
	points := append(hugeBatch(sameText), point{[]string{"__name__", "unwanted"}, 1, 1.0})
	requireAllStored(t, r, V2, snappy.Encode(nil, encode(V2, points...)), 2000)
	require.EqualValues(t, 1, d.rules.All[0].Tally().Samples)
}
