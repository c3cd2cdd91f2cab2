package engine_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/rpc"
)

// narrow puts a metric on so few shards that loadMany gives each more values than it keeps exact.
var narrow = placement.Layout{Shards: 8, Spread: 2}

// loadMany writes two minutes of 12,000 constant series.
func (w *world) loadMany(metric string, value func(i int) float64) {
	for i := range 12_000 {
		s := promql.Series{Metric: labels.FromStrings("__name__", metric, "i", fmt.Sprint(i))}
		for t := noon - 2*minute; t <= noon; t += 15 * second {
			s.Floats = append(s.Floats, promql.FPoint{T: t, F: value(i)})
		}
		oracle.Write(w.shardOf(s.Metric), s)
		w.data[s.Metric.String()] = &s
	}
}

func TestRepeatingAQuantileInventsNoValue(t *testing.T) {
	w := newWorld(t, narrow)
	w.now.Store(noon)
	w.loadMany("ones", func(int) float64 { return 1 })
	w.loadMany("started", func(i int) float64 { return 1.79e9 + float64(i)*1.37 })
	g := w.gateway(engine.Config{})
	exactFromSummary := func(req engine.Request) {
		g.warm(req)
		res := g.check(req)
		require.Equal(t, engine.PathSummary, res.Trace.Path, req.Query)
		require.Zero(t, res.Trace.ErrorBound, req.Query)
	}
	panel := func(query string) engine.Request {
		return engine.Request{Query: query, Start: noon - 2*minute, End: noon, Step: 15 * second}
	}
	for _, query := range []string{`quantile(0.5, ones)`, `quantile(0, started)`, `quantile(1, started)`} {
		exactFromSummary(panel(query))
	}

	// The panel's sketch is at hand, but a rule with the same text gets a summary of its own.
	res, err := g.Query(t.Context(), panel(`quantile(0.3, started)`))
	require.NoError(t, err)
	require.Positive(t, res.Trace.ErrorBound)
	rule := engine.Request{Query: `quantile(0.3, started)`, End: noon}
	g.wantTrace(rule, engine.PathExact, false)
	exactFromSummary(rule)
}

func TestASketchOfALongWindowInAnOldPlanAnswersExactly(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	w.load(noon-10*60*minute, `g 99.95+0x2400`)
	g, req := w.gateway(engine.Config{}), engine.Request{Query: `quantile_over_time(0.5, g[9h])`, Start: noon - 2*minute, End: noon, Step: 15 * second}
	w.publish(w.nodes, func(p *plan.Plan, d *plan.Delta) {
		w.summarize(req, func(l *leaf.Leaf) *leaf.Leaf {
			old := *l
			old.Sketch = true
			return leaf.New(old)
		}, p, d)
	})
	g.awaitSummary(req)
	require.Zero(t, g.check(req).Trace.ErrorBound)
	g.awaitSummary(engine.Request{Query: req.Query, End: noon})
}

// tap is a gateway's pool, which shows each read before it is sent and counts the bytes of the replies.
type tap struct {
	*world
	sending func(*shardapi.Read)
	tally   atomic.Pointer[tally]
}

// A tally counts each shard's answer to a read once, since the number of hedges depends on the machine's load.
type tally struct {
	mu       sync.Mutex
	bytes    int
	answered map[string]bool
}

func (y *tally) add(r *shardapi.Request, resp *shardapi.Response, bytes int) {
	y.mu.Lock()
	defer y.mu.Unlock()
	all, known := 0, len(y.answered)
	for i, a := range resp.Answers {
		for _, shard := range a.Shards {
			if shard.Status == shardapi.OK {
				rd := r.Reads[i]
				rd.Shards, rd.Pins, rd.Age = []shardapi.Ask{{ID: shard.ID}}, nil, 0
				y.answered[string((&shardapi.Request{Reads: []shardapi.Read{rd}}).Append(nil))] = true
				all++
			}
		}
	}
	y.bytes += bytes * (len(y.answered) - known) / max(all, 1)
}

// bytesOf returns the size of the replies to the reads that a query sends.
func (p *tap) bytesOf(query func()) int {
	y := &tally{answered: map[string]bool{}}
	p.tally.Store(y)
	query()
	p.tally.Store(nil)
	y.mu.Lock()
	defer y.mu.Unlock()
	return y.bytes
}

func (p *tap) Start(addr string, m rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) func() {
	var r shardapi.Request
	must(p.tb, r.Decode(slices.Clone(req)))
	if p.sending != nil {
		p.sending(&r.Reads[0])
	}
	y := p.tally.Load()
	return p.world.Start(addr, m, req, offered, func(reply []byte, err error) {
		var resp shardapi.Response
		isAnswer := resp.Decode(reply) == nil
		if isAnswer && y != nil {
			y.add(&r, &resp, len(reply))
		}
		done(reply, err)
	})
}

func TestALargeQuantileLeavesMostValuesOnTheShards(t *testing.T) {
	const pods = 4000
	w, req := noisyWorld(t, pods), lastHour(`quantile(0.99, load) > 0`, noon)
	req.Step *= 4
	want, pool := w.expect(req), &tap{world: w}
	g := w.gateway(engine.Config{Pool: pool, NoCache: true})
	for _, path := range []string{engine.PathExact, engine.PathSummary} {
		if path == engine.PathSummary {
			g.warm(req)
		}
		bytes := pool.bytesOf(func() { require.Equal(t, path, g.checkAgainst(req, want).Trace.Path) })
		require.Positive(t, bytes, path)
		require.Less(t, bytes, 4*pods*61*7/4, path)
	}
}

func TestAQuantileHoldsWhatIsWrittenBetweenItsRounds(t *testing.T) {
	w, req := noisyWorld(t, 1000), lastHour(`quantile(0.9, load)`, noon)
	var once sync.Once
	pool := &tap{world: w, sending: func(rd *shardapi.Read) {
		if rd.Sieve == nil || rd.Sieve.Advises() {
			return
		}
		once.Do(func() { // The quantile leaves its band for five minutes, and other replicas must answer.
			for i := range 30_000 {
				w.write(labels.FromStrings("__name__", "load", "late", fmt.Sprint(i)), promql.FPoint{T: noon - 30*minute, F: float64(-i)})
			}
			w.nodes[0].noLease.Store(-1)
		})
	}}
	got, err := w.gateway(engine.Config{Pool: pool}).Query(t.Context(), req)
	require.NoError(t, differs(req.Query, got, err, w.expect(req)))
	require.NotZero(t, w.nodes[0].noLease.Load(), "no round had bands")
}
