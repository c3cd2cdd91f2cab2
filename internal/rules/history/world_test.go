package history

import (
	"cmp"
	"context"
	"maps"
	"math"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/contain"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/ruleset"
)

const (
	minute = int64(60_000)
	hour   = 60 * minute
	now    = 500_000 * hour

	streamLabel = "__stream__"
)

// world is a store in memory, whose queries run in Prometheus' engine, and some rules that were loaded just now.
type world struct {
	t      *testing.T
	groups []*ruleset.Group
	floor  int64
	memory int64

	mu     sync.Mutex
	series map[string]promql.Series
	// interrupt, if set, returns the part of a write that is stored, and the write's error.
	interrupt    func([]promql.Series) ([]promql.Series, error)
	largestWrite int    // in samples
	replicas     *world // what dedup=false shows, if a pair has written
}

func newWorld(t *testing.T, file string) *world {
	w := &world{t: t, memory: 256 << 20, series: map[string]promql.Series{}}
	w.groups = w.compile("test", file)
	return w
}

func groupOf(rules string) string { return "groups: [{name: g, rules: [" + rules + "]}]" }

// compile gives the groups of each namespace other times.
func (w *world) compile(namespace, file string) (groups []*ruleset.Group) {
	specs, err := ruleset.ParseFile([]byte(file))
	require.NoError(w.t, err, file)
	for _, spec := range specs {
		groups = append(groups, ruleset.Compile(ruleset.Namespace{Name: namespace}, spec, now))
	}
	return groups
}

func (w *world) clone() *world {
	return &world{t: w.t, groups: w.groups, series: maps.Clone(w.series)}
}

// send stores a sample every 30 s in [from, to).
func (w *world) send(series string, from, to int64, valueAt func(t int64) float64) {
	metric, err := parser.NewParser(parser.Options{}).ParseMetric(series)
	require.NoError(w.t, err)
	s := promql.Series{Metric: metric}
	for t := from; t < to; t += minute / 2 {
		s.Floats = append(s.Floats, promql.FPoint{T: t, F: valueAt(t)})
	}
	_, err = w.Write(w.t.Context(), "", []promql.Series{s})
	require.NoError(w.t, err)
}

func steady(v float64) func(int64) float64 { return func(int64) float64 { return v } }

// onePerSecond is a counter.
func onePerSecond(t int64) float64 { return float64(t-now+100*hour) / 1000 }

// Write keeps the first value of each time.
func (w *world) Write(_ context.Context, _ string, all []promql.Series) (rejected []int, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.interrupt != nil {
		all, err = w.interrupt(all)
	}
	w.largestWrite = max(w.largestWrite, pointsIn(promql.Matrix(all)))
	for i, s := range all {
		key := s.Metric.String()
		stored := slices.Clone(w.series[key].Floats)
		for _, p := range s.Floats {
			at, found := slices.BinarySearchFunc(stored, p.T, byTime)
			if !found {
				stored = slices.Insert(stored, at, p)
			} else if math.Float64bits(stored[at].F) != math.Float64bits(p.F) {
				rejected = append(rejected, i)
				err = cmp.Or(err, fault.Invalid("%s: %w", key, eval.ErrConflict))
			}
		}
		w.series[key] = promql.Series{Metric: s.Metric, Floats: stored}
	}
	return rejected, err
}

func byTime(p promql.FPoint, t int64) int { return cmp.Compare(p.T, t) }

func (w *world) query(ctx context.Context, q eval.Query) (parser.Value, error) {
	if q.EveryReplica && w.replicas != nil {
		return w.replicas.query(ctx, q)
	}
	w.mu.Lock()
	all := slices.Collect(maps.Values(w.series))
	w.mu.Unlock()
	for i, s := range all {
		first, _ := slices.BinarySearchFunc(s.Floats, w.floor, byTime)
		all[i].Floats = s.Floats[first:]
		if q.Visible != nil {
			all[i] = q.Visible.Of(all[i])
		}
	}
	grid := leaf.Grid{Start: q.Start, Step: q.Step, N: int((q.End-q.Start)/max(q.Step, 1)) + 1}
	answer, err := oracle.Query(all, q.Text, grid, ruleset.Lookback)
	if q.Step > 0 {
		return answer.Matrix, err
	}
	expr, _ := parser.NewParser(parser.Options{}).ParseExpr(q.Text)
	if window, ok := expr.(*parser.MatrixSelector); ok {
		return selectWindow(all, window, q.End), nil
	}
	var vector promql.Vector
	for _, s := range answer.Matrix {
		vector = append(vector, promql.Sample{Metric: s.Metric, T: q.End, F: s.Floats[0].F})
	}
	return vector, err
}

func selectWindow(all []promql.Series, window *parser.MatrixSelector, end int64) (found promql.Matrix) {
	matchers := labels.Selector(window.VectorSelector.(*parser.VectorSelector).LabelMatchers)
	for _, s := range all {
		s.Floats = slices.DeleteFunc(slices.Clone(s.Floats), func(p promql.FPoint) bool {
			return p.T <= end-window.Range.Milliseconds() || p.T > end || value.IsStaleNaN(p.F)
		})
		if matchers.Matches(s.Metric) && len(s.Floats) > 0 {
			found = append(found, s)
		}
	}
	return found
}

// at returns the result of an instant query, by series.
func (w *world) at(text string, t int64) map[string]float64 {
	result, err := w.query(w.t.Context(), eval.Query{Text: text, Start: t, End: t})
	require.NoError(w.t, err, text)
	values := map[string]float64{}
	for _, s := range result.(promql.Vector) {
		values[s.Metric.String()] = s.F
	}
	return values
}

func (w *world) sum(text string, t int64) float64 { return w.at("sum("+text+")", t)["{}"] }

// record is the slow twin of a backfill. It evaluates some groups in (from, to] as Prometheus does, one rule at one time after the other.
func (w *world) record(groups []*ruleset.Group, from, to int64) {
	next := map[*ruleset.Group]int64{}
	for _, g := range groups {
		next[g] = gridOf(g).After(from)
	}
	open := map[*ruleset.Group][]promql.Series{}
	for {
		g := slices.MinFunc(groups, func(a, b *ruleset.Group) int { return cmp.Compare(next[a], next[b]) })
		if next[g] > to {
			return
		}
		if next[g] > to-g.Offset {
			next[g] = latest
			continue
		}
		var written []promql.Series
		for i, r := range g.Rules {
			written = append(written, w.recordOnce(r, next[g])...)
			if slices.ContainsFunc(g.Rules[i+1:], func(later *ruleset.Rule) bool { return later.Name == r.Name }) {
				continue
			}
			var ended eval.Output
			for _, s := range open[g] {
				if s.Metric.Get("__name__") == r.Name {
					ended.MarkStale(s.Metric, next[g])
				}
			}
			_, _ = w.Write(w.t.Context(), "", ended.Stale) // The series that go on reject theirs.
		}
		open[g] = written
		next[g] += g.Grid.Interval
	}
}

func (w *world) recordOnce(r *ruleset.Rule, t int64) (written []promql.Series) {
	result, err := w.query(w.t.Context(), eval.Query{Text: r.Query, Start: t, End: t})
	require.NoError(w.t, err, r.Query)
	for _, s := range result.(promql.Vector) {
		b := labels.NewBuilder(s.Metric).Set("__name__", r.Name)
		r.Labels.Range(func(l labels.Label) { b.Set(l.Name, l.Value) })
		written = append(written, promql.Series{Metric: b.Labels(), Floats: []promql.FPoint{{T: t, F: s.F}}})
	}
	_, _ = w.Write(w.t.Context(), "", written) // Of two twins the first wins.
	return written
}

// recordElsewhere stores what a Prometheus with those rules sends. cluster is its external label, if it is not empty.
func (w *world) recordElsewhere(file, cluster string, from, to int64) {
	prometheus := w.clone()
	prometheus.record(w.compile("prometheus", file), from, to)
	for key, s := range prometheus.series {
		if _, isInput := w.series[key]; !isInput {
			s.Metric = labels.NewBuilder(s.Metric).Set("cluster", cluster).Labels()
			w.series[s.Metric.String()] = s
		}
	}
}

func (w *world) past() *Past {
	return New(Config{
		Evaluator: eval.Evaluator{Query: w.query, ExternalURL: &url.URL{}}, Writer: w, Memory: w.memory,
		Floor: func(string) int64 { return w.floor }, Now: func() time.Time { return time.UnixMilli(now) },
		Contain: contain.NewGuard().With(nil), StreamLabel: streamLabel,
	})
}

// tryBackfill runs beside a live evaluation that begins just after it, and finds nothing.
func (w *world) tryBackfill(length int64) (Backfilled, error) {
	done := now - hour
	return w.past().Backfill(w.t.Context(), w.groups, ruleset.Namespace{Name: "test"}, now-length, func(context.Context) (func(*ruleset.Rule) Progress, error) {
		done += hour
		progress := Progress{Done: done, Started: done > now}
		return func(*ruleset.Rule) Progress { return progress }, nil
	})
}

// backfill requires that no rule fails, and returns the last rule's part for each metric.
func (w *world) backfill(length int64) map[string]Fill {
	filled, err := w.tryBackfill(length)
	require.NoError(w.t, err)
	fills := map[string]Fill{}
	for _, fill := range filled.Rules {
		require.Empty(w.t, fill.Error, fill.Rule)
		require.Zero(w.t, fill.Rejected, fill.Rule)
		fills[fill.Rule] = fill
	}
	return fills
}

// requireAsLive backfills, and compares each rule's series at each of its times with live evaluation.
func (w *world) requireAsLive(lengths ...int64) {
	longest := slices.Max(lengths)
	live := w.clone()
	live.record(w.groups, now-longest-2*hour, now)
	for _, length := range lengths {
		for _, fill := range w.backfill(length) {
			require.Empty(w.t, fill.LeftOut, fill.Rule)
		}
	}
	for _, g := range w.groups {
		for _, r := range g.Rules {
			w.requireSame(live, r, Stretch{From: now - longest + 1, To: now - g.Offset})
		}
	}
}

func (w *world) requireSame(live *world, r *ruleset.Rule, s Stretch) {
	grid := gridOf(r.Group)
	for t := grid.After(s.From - 1); t <= s.To; t += grid.Interval {
		require.Equal(w.t, live.at(r.Name, t), w.at(r.Name, t), "%s, %d ms ago", r.Name, now-t)
	}
}
