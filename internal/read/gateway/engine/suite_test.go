package engine_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/oracle"
)

// TestPrometheusSuite runs Prometheus' own PromQL tests through the store, the nodes, the splitter and the merger.
//
// Each query also runs in Prometheus' engine over its TSDB, with default features, and our answer must equal that one,
// annotations included. It must then meet the suite's expectation too, unless whySkip gives a reason for that single
// query.
func TestPrometheusSuite(t *testing.T) {
	s := &suiteEngine{
		plain:    stock(promqltest.TestParserOpts),
		featured: promqltest.NewTestEngine(t, false, 0, promqltest.DefaultMaxSamplesPerQuery),
		demand:   demand.New(demand.Config{}),
		skipped:  map[string]int{},
	}
	t.Run("files", func(t *testing.T) {
		promqltest.RunBuiltinTestsWithStorage(inParallel{t}, s, func(tb testing.TB) storage.Storage {
			return &twinStorage{Storage: promqltest.NewBuiltinTestStorage(tb), w: newWorld(tb, placement.Layout{Shards: 4, Spread: 4})}
		})
	})
	for why, n := range s.skipped {
		t.Logf("%d of %d queries: %s", n, s.queries.Load(), why)
		if n > int(s.queries.Load())/30 {
			t.Error("that is too many")
		}
	}
}

type inParallel struct{ *testing.T }

func (p inParallel) Run(name string, test func(*testing.T)) bool {
	return p.T.Run(name, func(t *testing.T) {
		t.Parallel()
		test(t)
	})
}

// twinStorage writes to a TSDB and to our shards.
type twinStorage struct {
	storage.Storage
	w *world
	g *gateway
}

func (s *twinStorage) AppenderV2(ctx context.Context) storage.AppenderV2 {
	return &twinAppender{s.Storage.AppenderV2(ctx), s.w}
}

func (s *twinStorage) Close() error {
	s.w.close()
	return s.Storage.Close()
}

type twinAppender struct {
	storage.AppenderV2
	w *world
}

func (a *twinAppender) Append(ref storage.SeriesRef, ls labels.Labels, st, t int64, v float64, h *histogram.Histogram, fh *histogram.FloatHistogram, opts storage.AOptions) (storage.SeriesRef, error) {
	stored := ls.WithoutEmpty()
	if h != nil || fh != nil {
		a.w.shardOf(stored).AppendHistogram(stored, t, h, fh)
	} else {
		a.w.shardOf(stored).Append(stored, t, v)
	}
	return a.AppenderV2.Append(ref, ls, st, t, v, h, fh, opts)
}

type suiteEngine struct {
	plain    *promql.Engine
	featured *promql.Engine // what the suite was written for
	demand   *demand.Table  // one for all gateways, since it is large
	queries  atomic.Int64

	mu      sync.Mutex
	skipped map[string]int // by reason
}

func (s *suiteEngine) NewInstantQuery(_ context.Context, q storage.Queryable, _ promql.QueryOpts, text string, ts time.Time) (promql.Query, error) {
	return finished{result: s.run(q.(*twinStorage), engine.Request{Query: text, End: ts.UnixMilli()})}, nil
}

func (s *suiteEngine) NewRangeQuery(_ context.Context, q storage.Queryable, _ promql.QueryOpts, text string, start, end time.Time, step time.Duration) (promql.Query, error) {
	req := engine.Request{Query: text, Start: start.UnixMilli(), End: end.UnixMilli(), Step: step.Milliseconds()}
	return finished{result: s.run(q.(*twinStorage), req)}, nil
}

func (s *suiteEngine) run(data *twinStorage, req engine.Request) *promql.Result {
	s.queries.Add(1)
	if data.g == nil {
		data.g = data.w.gateway(engine.Config{Syntax: promqltest.TestParserOpts, Demand: s.demand})
	}
	got, err := data.g.Query(context.Background(), req)
	plain, featured := execute(s.plain, data, req), execute(s.featured, data, req)
	why := whySkip(req.Query, got, plain, featured)
	if diff := differs(req.Query, got, err, plain); diff != nil {
		return &promql.Result{Err: fmt.Errorf("we differ from Prometheus: %w", diff)}
	}
	if why != "" {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.skipped[why]++
		data.w.tb.Logf("%s: %s", req.Query, why)
		return featured
	}
	if err != nil {
		return &promql.Result{Err: err}
	}
	res := &promql.Result{Value: got.Value}
	for _, text := range got.Warnings {
		res.Warnings.Add(note{text, annotations.PromQLWarning})
	}
	for _, text := range got.Infos {
		res.Warnings.Add(note{text, annotations.PromQLInfo})
	}
	return res
}

// whySkip returns why the suite's expectation cannot hold for our answer, or "".
func whySkip(query string, got *engine.Result, plain, featured *promql.Result) string {
	if differs(query, &engine.Result{Value: plain.Value, Infos: oracle.Texts(plain.Warnings, query)}, plain.Err, featured) != nil {
		return "it expects delayed name removal or start timestamps, which are off by default"
	}
	if got == nil || plain.Err != nil {
		return ""
	}
	if knownResets(got.Value) != knownResets(plain.Value) {
		return "it expects a histogram's reset hint, which depends on the TSDB's chunks and is in no HTTP answer"
	}
	return ""
}

func knownResets(v parser.Value) (n int) {
	for _, s := range answerOf(v, nil).Matrix {
		for _, p := range s.Histograms {
			if p.H.CounterResetHint == histogram.NotCounterReset {
				n++
			}
		}
	}
	return n
}

type note struct {
	text string
	kind error
}

func (n note) Error() string        { return n.text }
func (n note) Is(target error) bool { return errors.Is(n.kind, target) }

// finished is a query that has already run.
type finished struct {
	promql.Query
	result *promql.Result
}

func (f finished) Exec(context.Context) *promql.Result { return f.result }
func (finished) Close()                                {}
