package engine_test

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/memory/outlet"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/suite"
)

func TestDurationsWithFractionsOfAMillisecond(t *testing.T) {
	_, g := anHour(t, engine.Config{})
	for _, query := range []string{
		`rate(g[60.0005])`, `sum(increase(g[60.0005] offset 0.0005))`, `rate(g[0.0005])`, `delta(g[60.0005:15s])`, `deriv(g[5m:15.0005])`,
		`predict_linear(g[60.0005], time() % 60)`, `max_over_time(rate(g[60.0005])[5m:1m] offset 1.0005)`,
	} {
		req := engine.Request{Query: query, Start: noon, End: noon}
		got, err := g.Query(t.Context(), req)
		require.NoError(t, err, query)
		want := g.w.expect(req).Value.(promql.Vector)
		for _, s := range got.Value.(promql.Vector) {
			require.True(t, slices.ContainsFunc(want, func(w promql.Sample) bool { return w.F == s.F && labels.Equal(w.Metric, s.Metric) }), query)
		}
		g.check(lastHour(query, noon))
	}
	_, err := g.Query(t.Context(), engine.Request{Query: `max_over_time(g[1m:0.0005])`, End: noon})
	require.Equal(t, fault.KindLimit, fault.KindOf(err))
}

func TestTimesThatPrometheusEngineCannotHoldAreRefused(t *testing.T) {
	_, g := anHour(t, engine.Config{})
	for _, req := range []engine.Request{
		{Query: `quantile_over_time(time(), g[1h])`, Start: -2e15, End: noon, Step: 9e12},
		{Query: `predict_linear(g[1m], scalar(g))`, Start: 2.79e17, End: 2.8e17, Step: 9e12},
	} {
		_, err := g.Query(t.Context(), req)
		require.Equal(t, fault.KindInvalid, fault.KindOf(err), req.Query)
	}
}

func TestLabelsCannotGrowWithoutBound(t *testing.T) {
	_, g := anHour(t, engine.Config{Memory: 32 << 20})
	nest := func(operand string, depth int, call string) string {
		for range depth {
			operand = fmt.Sprintf(call, operand)
		}
		return operand
	}
	seed := `label_replace(g, "a", "xxxxx-xxxxx", "", "")`
	for _, large := range []string{
		nest(seed, 2, `label_replace(%s, "a", "`+strings.Repeat("$1", 700)+`", "a", "(.*)")`),
		`label_replace(` + nest(seed, 15, `label_join(%s, "a", "", "a", "a")`) + `, "b", "c", "a", "([a-z-]*x?){1000}[0-9]")`,
		nest(seed, 20, `label_join(%s, "a", "", "a", "a")`),
		nest(seed, 20, `label_replace(%s, "a", "$1$2", "a", "((.*))")`),
		nest(seed, 20, `label_replace(%s, "a", "$1${x}", "a", "(?P<x>.*)")`),
	} {
		for _, query := range []string{"count(" + large + ")", "count(last_over_time(" + large + "[1m:1m]))"} { // by columns, and by the engine
			_, err := g.Query(t.Context(), engine.Request{Query: query, End: noon})
			require.Equal(t, fault.KindLimit, fault.KindOf(err), "%.80s: %v", query, err)
		}
	}
	g.check(lastHour(nest(seed, 40, `label_replace(%s, "a", "${2}_$1", "a", "(.*)[-_](.*)")`), noon))
}

func TestCountValuesIsChargedForItsSeries(t *testing.T) {
	w, g := anHour(t, engine.Config{Memory: 32 << 20})
	for i := range 100 {
		var points []promql.FPoint
		for k := range int64(241) {
			points = append(points, promql.FPoint{T: noon - 60*minute + k*15*second, F: float64(i) + float64(k)/1000})
		}
		w.write(labels.FromStrings("__name__", "noisy", "i", fmt.Sprint(i)), points...)
	}
	g.check(lastHour(`count_values("v", floor(noisy))`, noon))
	require.Zero(t, g.total("engine_slices"))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	res, err := g.Query(t.Context(), lastHour(`count(count_values("v", noisy))`, noon))
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Positive(t, g.total("engine_slices"), "it took %d MiB at once", (after.TotalAlloc-before.TotalAlloc)>>20)
	points := res.Value.(promql.Matrix)[0].Floats
	require.Len(t, points, 241)
	for _, p := range points {
		require.EqualValues(t, 100, p.F)
	}
}

// stall makes a request whose client never reads. The channel is closed if it is cut off.
func stall(t *testing.T, ask func(context.Context) error) (cut chan struct{}) {
	cut, writing := make(chan struct{}), make(chan struct{})
	stop, cancel := context.WithCancel(t.Context())
	ctx, client := outlet.Begin(t.Context(), cancel)
	ctx, timeout := context.WithCancel(ctx)
	require.NoError(t, ask(ctx))
	timeout()
	go func() {
		client.Write(func() { close(writing); <-stop.Done() })
		close(cut)
		client.End()
	}()
	<-writing
	return cut
}

func TestAClientThatStopsReadingHoldsUpNobodyForLong(t *testing.T) {
	w, g := anHour(t, engine.Config{Memory: 8 << 20})
	for i := range 2000 {
		w.load(noon, fmt.Sprintf(`wide{i="%d", path="%s"} 1`, i, strings.Repeat("x", 500)))
	}
	query := func(req engine.Request) func(context.Context) error {
		return func(ctx context.Context) error {
			req.Streamed = true
			_, err := g.Query(ctx, req)
			return err
		}
	}
	large := query(engine.Request{Query: "wide", End: noon})
	first := stall(t, large)
	stall(t, query(lastHour("g", noon))) // A smaller answer passes.
	select {
	case <-first:
		t.Fatal("it was cut off although nobody needed its room")
	default:
	}
	stall(t, large)
	select {
	case <-first:
	default:
		t.Fatal("two answers hold more than there is room for")
	}
}

func TestClientsThatStopReadingOrdinaryAnswersAreCutOffToo(t *testing.T) {
	suite.Large(t)
	w, g := anHour(t, engine.Config{Memory: 64 << 20})
	w.load(noon-60*minute, "one 1+1x240")
	long := `label_replace(vector(1), "le", "` + strings.Repeat("x", 50_000) + `", "", "")`
	for _, req := range []engine.Request{
		{Query: "one", Start: noon - 60*minute, End: noon, Step: second},
		{Query: "histogram_quantile(0.5, " + long + ")", End: noon},         // It has only a warning.
		{Query: `none{a="` + strings.Repeat("x", 50_000) + `"}`, End: noon}, // It has only its trace.
	} {
		req.Streamed = true
		var cut []chan struct{}
		for range 45 { // They would hold over 11 MiB.
			cut = append(cut, stall(t, func(ctx context.Context) error {
				_, err := g.Query(ctx, req)
				return err
			}))
		}
		select {
		case <-cut[0]:
		case <-time.After(10 * time.Second):
			t.Fatalf("nothing bounds the answers to %.30s", req.Query)
		}
	}
}

func TestLabelsAreChargedForEachSeriesThatCountValuesMakes(t *testing.T) {
	_, g := anHour(t, engine.Config{Memory: 32 << 20})
	labelled := `label_replace(count_values("v", vector(time())), "a", "` + strings.Repeat("x", 100_000) + `", "", "")`
	_, err := g.Query(t.Context(), engine.Request{Query: "count(count_over_time(" + labelled + "[5m:1s]))", End: noon})
	require.Equal(t, fault.KindLimit, fault.KindOf(err), "%v", err)
	g.check(lastHour("count("+labelled+")", noon))
	require.Positive(t, g.total("engine_slices"))
}

func TestALookUpIsChargedUntilItsClientHasIt(t *testing.T) {
	_, g := anHour(t, engine.Config{})
	ctx, client := outlet.Begin(t.Context(), func() {})
	_, err := g.Series(ctx, engine.Lookup{End: noon})
	require.NoError(t, err)
	require.Positive(t, g.Held()[0])
	client.End()
	require.Eventually(t, func() bool { return g.Held()[0] == 0 }, time.Minute, time.Millisecond)
}

func TestTheEnginesOwnPointsAreCharged(t *testing.T) {
	_, g := anHour(t, engine.Config{Memory: 32 << 20})
	g.Occupy(16<<20 - 256<<10)
	g.check(engine.Request{Query: `max_over_time(vector(time())[1d:1s])`, Start: noon, End: noon})
	require.Equal(t, 1, g.total("engine_queued_queries"))
	g.check(lastHour("g"+strings.Repeat(" + g", 100), noon))
	require.Equal(t, 2, g.total("engine_queued_queries"))
}

func TestTheNamesOfMadeLabelsAreCharged(t *testing.T) {
	w, g := anHour(t, engine.Config{Memory: 32 << 20})
	for i := range 1000 {
		w.write(labels.FromStrings("__name__", "x", "i", fmt.Sprint(i)), promql.FPoint{T: noon, F: float64(i)})
	}
	info, stored := map[string]string{"__name__": "wide"}, []string(nil)
	for i := range 60 {
		stored = append(stored, fmt.Sprint(strings.Repeat("z", 1000), i))
		info[stored[i]] = "1"
	}
	w.write(labels.FromMap(info), promql.FPoint{T: noon - 4*minute, F: 1})
	name := strings.Repeat("z", 100_000)
	for _, large := range []string{
		`label_replace(x, "` + name + `", "y", "", "")`,
		`label_join(x, "` + name + `", "", "i")`,
		`count_values("` + name + `", x)`,
		`x + on () group_left (` + strings.Join(stored, ",") + `) wide`,
	} {
		for _, query := range []string{large, "last_over_time((" + large + ")[1m:1m])"} { // by columns, and by the engine
			_, err := g.Query(t.Context(), engine.Request{Query: query, End: noon})
			assert.Equal(t, fault.KindLimit, fault.KindOf(err), "%.40s: %v", query, err)
		}
	}
	// Each value makes a series with all of its group's labels.
	_, err := g.Query(t.Context(), engine.Request{Query: `count_values without () ("v", wide * time())`, Start: noon - 100*second, End: noon, Step: 100})
	require.Equal(t, fault.KindLimit, fault.KindOf(err), "%v", err)
}
