package engine_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/shared/page"
	"harborline.example/tidemark/internal/tenant"
)

// littleMemory makes pages of 16 KiB.
const littleMemory = 4 << 20

var forms = []page.Form{page.Chunks, page.Samples, page.Latest}

// A point is a sample in a shape that compares well, even if it is a NaN.
type point struct {
	t     int64
	value string
}

func pointOf(t int64, f float64, h *histogram.FloatHistogram) point {
	if h != nil {
		return point{t, fmt.Sprint(h.CounterResetHint == histogram.GaugeType, h)}
	}
	return point{t, fmt.Sprint(value.IsStaleNaN(f), f)}
}

func decodePoints(t *testing.T, form page.Form, data []byte) (points []point) {
	switch form {
	case page.Latest:
		at, f, h, err := page.DecodeLatest(data)
		must(t, err)
		points = append(points, pointOf(at, f, h))
	case page.Samples:
		var s prompb.TimeSeries
		must(t, s.Unmarshal(data))
		for _, p := range s.Samples {
			points = append(points, pointOf(p.Timestamp, p.Value, nil))
		}
		for _, p := range s.Histograms {
			points = append(points, pointOf(p.Timestamp, 0, p.ToFloatHistogram()))
		}
		sortPoints(points)
	case page.Chunks:
		var s prompb.ChunkedSeries
		must(t, s.Unmarshal(data))
		for _, c := range s.Chunks {
			chunk, err := chunkenc.FromData(chunkenc.Encoding(c.Type), c.Data)
			must(t, err)
			first, it := len(points), chunk.Iterator(nil)
			for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
				if kind == chunkenc.ValFloat {
					at, f := it.At()
					points = append(points, pointOf(at, f, nil))
				} else {
					at, h := it.AtFloatHistogram(nil)
					points = append(points, pointOf(at, 0, h))
				}
			}
			must(t, it.Err())
			require.Equal(t, []int64{points[first].t, points[len(points)-1].t}, []int64{c.MinTimeMs, c.MaxTimeMs})
		}
	}
	return points
}

func sortPoints(points []point) {
	slices.SortStableFunc(points, func(a, b point) int { return int(a.t - b.t) })
}

// written returns what a stream should have.
func (w *world) written(l engine.Lookup, form page.Form) map[string][]point {
	all := map[string][]point{}
	for name, s := range w.data {
		selects := func(ms []*labels.Matcher) bool { return labels.Selector(ms).Matches(s.Metric) }
		if !slices.ContainsFunc(l.Matchers, selects) {
			continue
		}
		var points []point
		for _, p := range s.Floats {
			points = append(points, pointOf(p.T, p.F, nil))
		}
		for _, p := range s.Histograms {
			points = append(points, pointOf(p.T, 0, p.H))
		}
		sortPoints(points)
		points = slices.DeleteFunc(points, func(p point) bool { return p.t < l.Start || p.t > l.End })
		if form == page.Latest && len(points) > 0 {
			points = slices.DeleteFunc(points[len(points)-1:], func(p point) bool { return p.value == "true NaN" })
		}
		if len(points) > 0 {
			all[name] = points
		}
	}
	return all
}

// streamed also requires that the series come in order, and each once.
func (g *gateway) streamed(ctx context.Context, t *testing.T, l engine.Lookup, form page.Form) (all map[string][]point, largestPage int64) {
	all = map[string][]point{}
	var order []labels.Labels
	must(t, g.Stream(ctx, engine.Stream{Lookup: l, Form: form, Send: func(series []page.Series) error {
		var bytes int64
		for _, s := range series {
			order = append(order, s.Labels)
			all[s.Labels.String()] = decodePoints(t, form, s.Data)
			bytes += s.Bytes()
		}
		largestPage = max(largestPage, bytes)
		return nil
	}}))
	require.Len(t, order, len(all))
	if form == page.Latest {
		require.True(t, slices.IsSortedFunc(order, page.CompareNames))
	} else {
		require.True(t, slices.IsSortedFunc(order, labels.Compare))
	}
	require.Equal(t, []int64{0, 0, 0}, g.Held())
	return all, largestPage
}

func lookupOf(t *testing.T, start, end int64, selectors ...string) engine.Lookup {
	matchers, err := parser.NewParser(parser.Options{}).ParseMetricSelectors(selectors)
	must(t, err)
	return engine.Lookup{Matchers: matchers, Start: start, End: end}
}

// unevenSeries differ widely in length. Some label sets are prefixes of others, and some begin before the name.
func unevenSeries(rng *rand.Rand) (all []promql.Series) {
	for i := range 240 {
		b := labels.NewBuilder(labels.FromStrings("__name__", fmt.Sprint("m", i%3)))
		if i >= 3 {
			b.Set("pod", fmt.Sprint(i/6)).Set("job", fmt.Sprint("j", i%4)).Set([]string{"Zone", "__a__", "zone", "zone"}[rng.IntN(4)], "z")
		}
		s := promql.Series{Metric: b.Labels()}
		for age := int64(1) << rng.IntN(9); age > 0; age-- {
			f := []float64{rng.Float64(), rng.Float64(), 1, math.NaN(), math.Float64frombits(value.StaleNaN)}[rng.IntN(5)]
			s.Floats = append(s.Floats, promql.FPoint{T: noon - age*second - rng.Int64N(second), F: f})
		}
		all = append(all, s)
	}
	return all
}

func TestAStreamHasItsTenantsSamplesInOrderWhateverThePages(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 6))
	w, seenBy := tenantWorldOf(t, func() []promql.Series { return unevenSeries(rng) })
	lookups := []engine.Lookup{
		lookupOf(t, math.MinInt64, math.MaxInt64, `{__name__=~".+"}`),
		lookupOf(t, noon-100*second, noon-3*second, `m1`, `{job="j1"}`, `{__name__=~"m1|m2", Zone="z"}`),
		lookupOf(t, 0, noon, `{__tenant_id__="a"}`),
		lookupOf(t, 0, noon, `{job!="j0"}`),
		lookupOf(t, 0, noon, `{"__tenant__/a/m1"}`),
	}
	for _, memory := range []int64{littleMemory, engine.DefaultMemory} {
		g := w.gateway(engine.Config{Tenants: tenant.Of, Memory: memory})
		for _, names := range tenantScopes {
			ctx := tenant.With(t.Context(), tenant.ScopeOf(names, "main"))
			for _, l := range lookups {
				for _, form := range forms {
					got, _ := g.streamed(ctx, t, l, form)
					require.Equal(t, seenBy(names...).written(l, form), got, "%v %v %v", names, l, form)
				}
			}
		}
	}
}

func TestAStreamHidesWhatIsPastEachTenantsRetention(t *testing.T) {
	rng := rand.New(rand.NewPCG(7, 8))
	w, seenBy := tenantWorldOf(t, func() []promql.Series { return unevenSeries(rng) })
	floors := map[tenant.ID]int64{"a": noon - minute, tenant.Default: noon - 2*minute}
	g := w.gateway(engine.Config{Tenants: tenant.Of, Memory: littleMemory, Floor: func(id tenant.ID) int64 { return floors[id] }})
	names := []string{"a", "b.c", "main"}
	want := map[string][]point{}
	for _, name := range names {
		own := lookupOf(t, floors[tenant.Named(name, "main")], noon, fmt.Sprintf(`m0{__tenant_id__=%q}`, name))
		maps.Copy(want, seenBy(names...).written(own, page.Chunks))
	}
	got, _ := g.streamed(tenant.With(t.Context(), tenant.ScopeOf(names, "main")), t, lookupOf(t, 0, noon, `m0`), page.Chunks)
	require.Equal(t, want, got)
}

func (w *world) writeRandom(rng *rand.Rand, samples int64, pairs ...string) {
	points := make([]promql.FPoint, samples)
	for i := range samples {
		points[i] = promql.FPoint{T: noon - (samples-i)*10, F: rng.Float64()}
	}
	w.write(labels.FromStrings(pairs...), points...)
}

func TestAStreamMayBeLargerThanTheGatewaysMemory(t *testing.T) {
	w, rng := newWorld(t, small), rand.New(rand.NewPCG(9, 10))
	for i := range 1200 {
		w.writeRandom(rng, 500, "__name__", "g", "i", fmt.Sprint(i))
	}
	l := lookupOf(t, 0, noon, `g`)
	got, largestPage := w.gateway(engine.Config{Memory: littleMemory}).streamed(t.Context(), t, l, page.Chunks)
	require.Equal(t, w.written(l, page.Chunks), got)
	require.Less(t, largestPage, int64(littleMemory/64))
}

func TestASeriesLongerThanAPageComesWholeOrIsRefused(t *testing.T) {
	w, rng := newWorld(t, small), rand.New(rand.NewPCG(11, 12))
	for i, samples := range []int64{3, 15_000, 9000, 3} {
		w.writeRandom(rng, samples, "__name__", "g", "i", fmt.Sprint(i))
	}
	mixed := labels.FromStrings("__name__", "g", "i", "mixed")
	shapes := []func(int64) *histogram.FloatHistogram{
		tsdbutil.GenerateTestFloatHistogram, tsdbutil.GenerateTestGaugeFloatHistogram, tsdbutil.GenerateTestCustomBucketsFloatHistogram,
	}
	for i := range int64(1500) {
		at := noon - (1500-i)*10
		if i%211 == 0 {
			w.write(mixed, promql.FPoint{T: at, F: float64(i)})
		} else {
			w.writeBoth(mixed, nil, []promql.HPoint{{T: at, H: shapes[i/170%3](i % 130)}})
		}
	}
	g, l := w.gateway(engine.Config{Memory: littleMemory}), lookupOf(t, math.MinInt64, math.MaxInt64, `g`)
	for _, form := range forms {
		got, _ := g.streamed(t.Context(), t, l, form)
		require.Equal(t, w.written(l, form), got)
	}

	w.writeRandom(rng, 100_000, "__name__", "huge")
	err := g.Stream(t.Context(), engine.Stream{Lookup: lookupOf(t, 0, noon, `huge`), Send: func([]page.Series) error { return nil }})
	require.Equal(t, fault.KindLimit, fault.KindOf(err), err)
	require.Equal(t, []int64{0, 0, 0}, g.Held())
}

func TestAStreamOutlivesAReplicaAndFailsWithAShardOrItsClient(t *testing.T) {
	w, rng := newWorld(t, small), rand.New(rand.NewPCG(13, 14))
	for i := range 200 {
		w.writeRandom(rng, 100, "__name__", "g", "i", fmt.Sprint(i))
	}
	g := w.gateway(engine.Config{Memory: littleMemory, Timeout: 2 * time.Second})
	streamWhile := func(fail func() error) (series int, err error) {
		err = g.Stream(t.Context(), engine.Stream{Lookup: lookupOf(t, 0, noon, `g`), Send: func(some []page.Series) error {
			series += len(some)
			return fail()
		}})
		require.Equal(t, []int64{0, 0, 0}, g.Held())
		return series, err
	}
	losing := func(nodes []*node) func() error {
		return func() error {
			for _, n := range nodes {
				n.noLease.Store(-1)
			}
			return nil
		}
	}
	gone := errors.New("the client has gone")
	_, err := streamWhile(func() error { return gone })
	require.ErrorIs(t, err, gone)

	series, err := streamWhile(losing(w.nodes[:2]))
	require.NoError(t, err)
	require.Equal(t, 200, series)

	series, err = streamWhile(losing(w.nodes))
	require.Equal(t, fault.KindRefused, fault.KindOf(err), err)
	require.Positive(t, series)
}

func TestAStreamFollowsAMetricThatMovesBetweenPages(t *testing.T) {
	f := newMovingFleet(t, 1)
	g, l := f.gateway(engine.Config{Pool: f, Memory: littleMemory}), lookupOf(t, 0, math.MaxInt64, `requests_total`)
	for calls := 1; calls < 8; calls++ {
		f.moveIn = calls
		got, _ := g.streamed(t.Context(), t, l, page.Samples)
		require.Equal(t, f.written(l, page.Samples), got)
		require.Negative(t, f.moveIn)
	}
	require.Positive(t, g.gathered("redirects"))
}

func TestAStreamWaitsForTheUpgradeAndForTheRetentions(t *testing.T) {
	w := newWorld(t, small)
	w.write(labels.FromStrings("__name__", "g"), promql.FPoint{T: noon, F: 1})
	sent := func([]page.Series) error { return errors.New("a page was sent") }
	stream := engine.Stream{Lookup: lookupOf(t, 0, noon, `g`), Send: sent}
	unknown := fault.Refused("the retentions are not known")
	for _, await := range []func(context.Context) (func() error, error){
		func(context.Context) (func() error, error) { return nil, unknown },
		func(context.Context) (func() error, error) { return func() error { return unknown }, nil },
	} {
		g := w.gateway(engine.Config{Floor: func(tenant.ID) int64 { return 0 }, AwaitFloors: await})
		require.ErrorIs(t, g.Stream(t.Context(), stream), unknown)
	}

	old := *w.m
	old.Reached = level.Oldest
	w.grown.Store(&old)
	require.ErrorContains(t, w.gateway(engine.Config{}).Stream(t.Context(), stream), "tidemark upgrade finalize")
}
