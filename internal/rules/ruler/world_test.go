package ruler

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster/clock"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/notify"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/block"
	"harborline.example/tidemark/internal/tenant/drop"
)

var errDown = fault.Refused("no node answers")

// world is the nodes and the Alertmanager of some gateways, on the clock of synctest. Its queries run in Prometheus' engine.
type world struct {
	t               *testing.T
	memory          int64             // of the gateways that start
	resultsAreLarge bool              // for those too
	stateBytes      int               // likewise, if set
	externalLabels  map[string]string // of the gateways that start

	mu        sync.Mutex
	registers register.Table
	series    map[string]promql.Series
	sent      []sentAlert
	queries   []eval.Query
	gateways  map[string]*gateway
	level     level.Level
	drops     *drop.Rules
	changeLog
	faults
}

type faults struct {
	uncommitted                                           bool // the registers' last put
	nodesDown, registersDown, disksFull, alertmanagerDown bool
	streamsAreLarge                                       bool   // so that only a pass that runs alone can read them
	otherShardDown                                        bool   // one that holds nothing of the rules
	refused, slow                                         string // queries with this text are refused, or take 40 s a step
	refusedRange                                          string // range queries with just this text are refused
	tooLarge                                              string // queries with this text fail for good
	downFrom                                              string // the nodes go down just before a query with this text

	putTakes        time.Duration // of the registers
	writeWaitsSince time.Time     // a sender's, which no probe has noticed yet
}

type sentAlert struct {
	notify.Alert
	at time.Time
}

func (a sentAlert) resolved() bool { return !a.EndsAt.After(a.at) }

// gateway is one process, and the Cluster of its Ruler.
type gateway struct {
	*world
	ruler *Ruler
	alive context.Context
	kill  func()

	cut     bool          // from the other members, but not from Alertmanager
	blind   bool          // it reaches only the shard of the registers
	holding bool          // senders use it
	mute    bool          // it cannot reach Alertmanager
	resume  chan struct{} // if it is paused

	nextWrite func([]promql.Series) // runs in place of one write, which then fails
}

func newWorld(t *testing.T, gateways ...string) *world {
	w := &world{t: t, level: level.Newest, series: map[string]promql.Series{}, gateways: map[string]*gateway{}}
	for _, id := range gateways {
		w.start(id, 0, nil)
	}
	return w
}

func (w *world) start(id string, clockError time.Duration, disk []byte) *gateway {
	g := &gateway{world: w}
	keeper := &clock.Keeper{Guess: func() time.Time { return time.Now().Add(clockError) }, Ask: g.askClocks}
	g.ruler = New(Config{
		Self: id, Cluster: g, Repairs: g, Memory: cmp.Or(w.memory, 8<<30), Evaluator: eval.Evaluator{Query: g.query, Drops: w.dropRules, ExternalURL: &url.URL{}, ExternalLabels: w.externalLabels, MaxResultBytes: ResultsShare(w.memory)},
		Alertmanagers: []*url.URL{{Scheme: "http", Host: "alertmanager.invalid"}}, Client: &http.Client{Transport: g},
		Clock: keeper, Logger: slog.New(slog.DiscardHandler),
	})
	if w.resultsAreLarge {
		g.ruler.decidedSeries = 0
		g.ruler.partBytes = 400
	}
	g.ruler.stateBytes = cmp.Or(w.stateBytes, maxStateBytes)
	if disk != nil {
		require.NoError(w.t, g.ruler.Mirror().Load(disk))
	}
	var running sync.WaitGroup
	var cancel func()
	g.alive, cancel = context.WithCancel(w.t.Context())
	g.kill = func() {
		cancel()
		running.Wait()
	}
	w.t.Cleanup(g.kill)
	w.locked(func() { w.gateways[id] = g })
	running.Go(func() { keeper.Run(g.alive) })
	running.Go(func() { g.ruler.Run(g.alive) })
	return g
}

func (w *world) locked(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

func (w *world) inflict(f faults, length time.Duration) {
	w.locked(func() { w.faults = f })
	time.Sleep(length)
}

func (w *world) heal(length time.Duration) { w.inflict(faults{}, length) }

// load gives a query_offset of 0s to each group that has none, since most tests count seconds from an event.
func (g *gateway) load(file string) {
	groups, err := ruleset.ParseFile([]byte(file))
	require.NoError(g.t, err)
	for i := range groups {
		groups[i].QueryOffset = cmp.Or(groups[i].QueryOffset, new(model.Duration))
	}
	g.loadGroups(groups)
}

func (g *gateway) loadAsWritten(file string) {
	groups, err := ruleset.ParseFile([]byte(file))
	require.NoError(g.t, err)
	g.loadGroups(groups)
}

func (g *gateway) loadGroups(groups []ruleset.GroupSpec) {
	require.NoError(g.t, g.ruler.Edit(g.alive, ruleset.Namespace{Name: "test"}, func([]ruleset.GroupSpec) ([]ruleset.GroupSpec, error) { return groups, nil }))
}

// rule returns the first rule of a name, and its state.
func (g *gateway) rule(name string) (*ruleset.Rule, RuleState) {
	groups, err := g.ruler.Status(g.alive, "")
	require.NoError(g.t, err)
	for _, group := range groups {
		for _, r := range group.Rules {
			if r.Name == name {
				return r, group.State.Of(r)
			}
		}
	}
	panic("no rule " + name)
}

func (g *gateway) state(rule string) RuleState {
	_, state := g.rule(rule)
	return state
}

// samples returns those of one series, without stale markers.
func (w *world) samples(series string) (points []promql.FPoint) {
	w.locked(func() { points = slices.Clone(w.series[series].Floats) })
	return slices.DeleteFunc(points, func(p promql.FPoint) bool { return value.IsStaleNaN(p.F) })
}

func (w *world) notices(alert string) (found []sentAlert) {
	w.locked(func() { found = slices.Clone(w.sent) })
	return slices.DeleteFunc(found, func(a sentAlert) bool { return a.Labels.Get("alertname") != alert })
}

func nameOf(series labels.Labels) string {
	return series.Get("__name__") + labels.NewBuilder(series).Del("__name__").Labels().String()
}

// store keeps the first value of each time.
func (w *world) store(all ...promql.Series) (rejected []int, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, s := range all {
		key := nameOf(s.Metric)
		stored := slices.Clone(w.series[key].Floats)
		for _, p := range s.Floats {
			at, found := slices.BinarySearchFunc(stored, p, func(a, b promql.FPoint) int { return cmp.Compare(a.T, b.T) })
			if !found {
				stored = slices.Insert(stored, at, p)
				w.noteWrite(s.Metric, p.T)
			} else if math.Float64bits(stored[at].F) != math.Float64bits(p.F) && w.revisions[sampleKey{key, p.T}] == 0 {
				rejected = append(rejected, i)
				err = fault.Invalid("%s: %w", key, eval.ErrConflict)
			}
		}
		w.series[key] = promql.Series{Metric: s.Metric, Floats: stored}
	}
	return rejected, err
}

// awake waits out a pause, and returns the faults that the gateway has then.
func (g *gateway) awake() (f faults, cut bool) {
	var resume chan struct{}
	g.locked(func() { resume = g.resume })
	if resume != nil {
		select {
		case <-resume:
		case <-g.alive.Done():
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.faults, g.cut || g.alive.Err() != nil
}

// call has the nodes do some work. Either the request or the reply may be lost.
func (g *gateway) call(work func(faults) error) error {
	const oneWay = 20 * time.Millisecond
	time.Sleep(oneWay)
	f, cut := g.awake()
	if cut || f.nodesDown {
		return errDown
	}
	err := work(f)
	time.Sleep(oneWay)
	if _, cut := g.awake(); cut {
		return errDown
	}
	return err
}

func (g *gateway) onRegisters(work func()) error {
	return g.call(func(f faults) error {
		if f.registersDown {
			return errDown
		}
		g.locked(work)
		return nil
	})
}

func (g *gateway) Changes(_ context.Context, since uint64) (c register.Changes, _ error) {
	err := g.onRegisters(func() {
		c = g.registers.Since(since)
		c.InDoubt = g.uncommitted
	})
	return c, err
}

func (g *gateway) Put(puts []register.Put, _ time.Time) (lost []int, _ error) {
	f, _ := g.awake()
	if f.disksFull {
		return nil, errDown
	}
	time.Sleep(f.putTakes)
	err := g.onRegisters(func() {
		for i, p := range puts {
			if !g.registers.Apply(p) {
				lost = append(lost, i)
			}
		}
	})
	return lost, err
}

func (g *gateway) Write(_ context.Context, _ string, all []promql.Series) (rejected []int, _ error) {
	err := g.call(func(f faults) (err error) {
		if f.disksFull {
			return errDown
		}
		var instead func([]promql.Series)
		g.locked(func() { instead, g.nextWrite = g.nextWrite, nil })
		if instead != nil {
			instead(all)
			return errDown
		}
		rejected, err = g.storeWithinQuota(all)
		return err
	})
	return rejected, err
}

func (g *gateway) ProbeWrites(time.Time) error {
	if f, _ := g.awake(); f.otherShardDown && g.ruler.cfg.Self == "a" { // Senders use only that gateway.
		return errDown
	}
	if g.Hampered(g.alive) {
		return errDown
	}
	return nil
}

func (g *gateway) ProbeAllShards(time.Time) error {
	return g.call(func(f faults) error {
		if f.otherShardDown || f.registersDown || g.Hampered(g.alive) {
			return errDown
		}
		return nil
	})
}

func (g *gateway) query(ctx context.Context, q eval.Query) (result parser.Value, _ error) {
	grid := leaf.Grid{Start: q.Start, Step: q.Step, N: int((q.End-q.Start)/max(q.Step, 1)) + 1}
	g.locked(func() { g.nodesDown = g.nodesDown || (g.downFrom != "" && strings.Contains(q.Text, g.downFrom)) })
	g.locked(func() { g.queries = append(g.queries, q) })
	err := g.call(func(f faults) (err error) {
		if g.Hampered(ctx) || (f.refused != "" && strings.Contains(q.Text, f.refused)) {
			return errDown
		}
		if f.refusedRange == q.Text && q.Step > 0 {
			return errDown
		}
		if g.blocks(q.Text) {
			return block.ErrBlocked
		}
		if f.tooLarge != "" && strings.Contains(q.Text, f.tooLarge) {
			return fault.Invalid("too many series")
		}
		if f.slow == q.Text && !pulse.Sleep(ctx, time.Duration(grid.N)*40*time.Second) {
			return ctx.Err()
		}
		result, err = g.evaluateVisible(q, grid)
		var after func()
		if q.Background {
			g.locked(func() { after, g.afterRepairQuery = g.afterRepairQuery, nil })
		}
		if after != nil {
			after()
		}
		return err
	})
	return result, err
}

func (w *world) evaluate(text string, grid leaf.Grid) (parser.Value, error) {
	return w.evaluateVisible(eval.Query{Text: text}, grid)
}

func (w *world) evaluateVisible(q eval.Query, grid leaf.Grid) (parser.Value, error) {
	text := q.Text
	var all []promql.Series
	w.locked(func() { all = slices.Collect(maps.Values(w.series)) })
	if adding, ok := q.Visible.(interface {
		Added([]*labels.Matcher) []labels.Labels
	}); ok {
		for _, series := range adding.Added(nil) {
			if !slices.ContainsFunc(all, func(s promql.Series) bool { return labels.Equal(s.Metric, series) }) {
				all = append(all, promql.Series{Metric: series})
			}
		}
	}
	for i := 0; i < len(all) && q.Visible != nil; i++ {
		all[i] = q.Visible.Of(all[i])
	}
	all = slices.DeleteFunc(all, func(s promql.Series) bool { // only for speed
		return !strings.Contains(text, "{") && !strings.Contains(text, s.Metric.Get("__name__"))
	})
	answer, err := oracle.Query(all, text, grid, 5*60_000)
	if grid.Step > 0 {
		return answer.Matrix, err
	}
	var vector promql.Vector
	for _, s := range answer.Matrix {
		vector = append(vector, promql.Sample{Metric: s.Metric, T: grid.Start, F: s.Floats[0].F})
	}
	return vector, err
}

func (g *gateway) Membership() (m Membership) {
	_, cut := g.awake()
	m.Controller = !cut
	g.mu.Lock()
	defer g.mu.Unlock()
	for id, other := range g.gateways {
		if id != g.ruler.cfg.Self {
			m.Peers = append(m.Peers, id)
		}
		if other.alive.Err() == nil || cut {
			m.LiveGateways++
		}
	}
	return m
}

func (g *gateway) Ask(_ context.Context, id string, req PeerRequest) (PeerReply, error) {
	_, cut := g.awake()
	g.mu.Lock()
	other := g.gateways[id]
	silent := other.cut || other.resume != nil || other.alive.Err() != nil
	g.mu.Unlock()
	if cut || silent {
		return PeerReply{}, errDown
	}
	return other.ruler.Answer(req), nil
}

func (g *gateway) Hampered(context.Context) (blind bool) {
	g.locked(func() { blind = g.blind })
	return blind
}

func (g *gateway) HoldsSenders() (holding bool) {
	g.locked(func() { holding = g.holding })
	return holding
}

func (g *gateway) Senders() (report SenderReport) {
	g.mu.Lock()
	defer g.mu.Unlock()
	report.Any = g.holding
	if !g.writeWaitsSince.IsZero() && g.ruler.cfg.Self == "a" {
		report.Waited = time.Since(g.writeWaitsSince)
	}
	return report
}

func (w *world) dropRules(tenant.ID) (rules *drop.Rules) {
	w.locked(func() { rules = w.drops })
	return rules
}

func (w *world) Level() (l level.Level) {
	w.locked(func() { l = w.level })
	return l
}

func (g *gateway) askClocks(context.Context, bool) []clock.Reading {
	if g.call(func(faults) error { return nil }) != nil {
		return nil
	}
	return []clock.Reading{{Time: time.Now()}}
}

func (g *gateway) RoundTrip(r *http.Request) (*http.Response, error) {
	var alerts []notify.Alert
	if err := json.NewDecoder(r.Body).Decode(&alerts); err != nil {
		return nil, err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	stopped := g.resume != nil || g.alive.Err() != nil
	if g.alertmanagerDown || g.mute || stopped {
		return nil, errDown
	}
	for _, a := range alerts {
		g.sent = append(g.sent, sentAlert{a, time.Now()})
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}
