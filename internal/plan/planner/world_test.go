package planner_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/plan/planner"
	"harborline.example/tidemark/internal/plan/telemetry"
)

// summaryBytes is what the model node reports for every summary.
const summaryBytes = 100_000

// bytesPerGroup is about what the planner expects of a group of one series, for a panel.
const bytesPerGroup = 1450

// world joins real demand tables and a real planner to a model node, on the fake clock of synctest.
type world struct {
	*testing.T
	planner   *planner.Planner
	gateways  []*demand.Table
	plan      *plan.Plan
	fleet     plan.Fleet
	budget    int64
	bytes     map[string]int64 // by metric, where not summaryBytes
	noRoomFor string           // the metric that the node refuses
	foreseen  bool             // their estimates are about right
	warmUp    time.Duration
	upkeep    time.Duration // of each summary
	born      map[plan.ID]time.Time

	versions   []time.Time
	added      map[string]int // times, by expression
	maxInbound int            // bytes in one second
	turn       int
	notes      []byte        // in the log
	copies     demand.Copies // on the nodes
	unheard    bool          // the leader has had no report from them
	archive    planner.Archive
}

func run(t *testing.T, gateways int, body func(*world)) {
	bubble.Test(t, func(t *testing.T) {
		w := &world{T: t, plan: plan.Empty(), budget: 1 << 40, warmUp: 2 * time.Second, born: map[plan.ID]time.Time{}, added: map[string]int{}}
		w.fleet = plan.Fleet{
			Map:     &cluster.Map{Layout: placement.Layout{Shards: 1, Spread: 1}, Copies: 1, Shards: []cluster.Shard{{Warm: []cluster.ID{"n"}}}},
			Applied: map[cluster.ID]uint64{"n": 0},
		}
		w.newLeader()
		for range gateways {
			table := demand.New(demand.Config{Plan: func() *plan.Plan { return w.plan }})
			w.gateways = append(w.gateways, table)
			go table.Run(t.Context(), func(_ context.Context, l *leaf.Leaf) (demand.Size, error) {
				if l.Metric() == "huge" {
					return demand.Size{Series: 1_000_000, Groups: 100_000}, nil
				}
				return demand.Size{Series: 10_000, Groups: 1000}, nil
			})
		}
		body(w)
	})
}

func (w *world) newLeader() {
	w.planner = planner.New(planner.Config{Now: time.Now, Notes: w.notes, Archive: &w.archive, Logger: slog.New(slog.DiscardHandler)})
	w.unheard = true
	for _, g := range w.gateways {
		g.Recap()
	}
}

func seriesOf(l *leaf.Leaf) int64 {
	if len(l.Grouping) > 0 {
		return 10_000
	}
	return 10
}

func sumOf(metric string, pairs ...string) *leaf.Leaf {
	ms := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", metric)}
	for i := 0; i < len(pairs); i += 2 {
		ms = append(ms, labels.MustNewMatcher(labels.MatchEqual, pairs[i], pairs[i+1]))
	}
	return leaf.New(leaf.Leaf{Matchers: ms, Series: "rate(_[1m])", Reach: 60_000, DropName: true, Op: leaf.Sum})
}

// panel is the last hour at 15 s, aligned as Grafana does it.
func panel() leaf.Grid {
	end := time.Now().UnixMilli() / 15_000 * 15_000
	return leaf.Between(end-3600_000, end, 15_000)
}

// ask sends one request to the next gateway and reports whether a summary answered.
func (w *world) ask(l *leaf.Leaf, g leaf.Grid) bool { return w.askWithin(g, l, g) }

// askWithin is ask for a leaf whose times are not those of its request.
func (w *world) askWithin(root leaf.Grid, l *leaf.Leaf, g leaf.Grid) bool {
	return w.observe(demand.Observation{Leaf: l, Grid: g, Request: root})
}

func (w *world) observe(o demand.Observation) bool {
	o.Series, o.Groups, o.Dashboard = 10, 1, "fleet"
	if n := w.bytes[o.Leaf.Metric()] / bytesPerGroup; w.foreseen && n > 0 {
		o.Series, o.Groups = n, n
	}
	for _, s := range w.plan.Candidates(o.Leaf, o.Grid, time.Now().UnixMilli()) {
		if o.Summary == 0 && time.Since(w.born[s.ID]) >= w.warmUp {
			o.Summary = s.ID
		}
	}
	w.turn++
	w.gateways[w.turn%len(w.gateways)].Record(o)
	return o.Summary != 0
}

// pass lets d go by in heartbeats of one second, calling each before every one.
func (w *world) pass(d time.Duration, each func(second int)) {
	for i := range int(d / time.Second) {
		if each != nil {
			each(i)
		}
		time.Sleep(time.Second)
		inbound := 0
		for i, g := range w.gateways {
			d := g.Digest()
			if b := d.Copy(fmt.Sprint("g", i)); b != nil {
				require.NoError(w, w.copies.Keep(b, time.Now()))
			}
			b := telemetry.Report{Demand: d}.Encode()
			inbound += len(b)
			g.Answer(w.planner.Observe(cluster.Member{ID: cluster.ID(fmt.Sprint("g", i)), Role: cluster.Gateway}, b))
		}
		w.maxInbound = max(w.maxInbound, inbound)
		for shard := range w.fleet.Map.Shards {
			w.reportNode(cluster.ShardID(shard))
		}
		if d, ok := w.planner.Round(time.Now(), w.plan, w.fleet); ok {
			w.commit(d)
		} else if time.Now().Unix()%5 == 0 {
			w.notes = w.planner.Notes(w.plan)
		}
	}
}

// reportNode sends the heartbeat of the one node that has a shard.
func (w *world) reportNode(shard cluster.ShardID) {
	rep := telemetry.Report{Budget: telemetry.Budget{Bytes: w.budget, Upkeep: time.Hour}}
	rep.Copies, w.unheard = w.copies.Recap(w.unheard, time.Now()), false
	var held []plan.Holding
	for _, s := range w.plan.All() {
		if w.fleet.Map.ShardsFor(s.Leaf.Matchers)[0] == shard {
			h := plan.Holding{ID: s.ID, Serving: time.Since(w.born[s.ID]) >= w.warmUp, Bytes: cmp.Or(w.bytes[s.Leaf.Metric()], summaryBytes), Series: seriesOf(s.Leaf), Groups: 1}
			h.Upkeep = w.upkeep
			h.OverBudget = s.Leaf.Metric() == w.noRoomFor
			if !h.OverBudget {
				rep.Used += h.Bytes
			}
			held = append(held, h)
		}
	}
	rep.NameChanged(held)
	planner.Tell(w, w.planner, w.fleet.Map.Shards[shard].Warm[0], rep, held)
}

func (w *world) commit(d plan.Delta) {
	d, err := plan.DecodeDelta(d.Encode())
	require.NoError(w, err)
	before := w.plan
	w.plan, err = w.plan.Apply(d)
	require.NoError(w, err)
	w.archive.Add(d, before, w.plan)
	for _, s := range w.fleet.Map.Shards {
		w.fleet.Applied[s.Warm[0]] = d.Version
	}
	w.versions = append(w.versions, time.Now())
	for _, c := range d.Changes {
		if c.Kind == plan.Add {
			w.born[c.ID] = time.Now()
			w.added[c.Leaf.String()]++
		}
	}
}

func (w *world) command(c planner.Command) []byte {
	req, err := json.Marshal(c)
	require.NoError(w, err)
	reply, err := w.planner.Ask(req, w.plan, w.fleet)
	require.NoError(w, err)
	w.pass(time.Second, nil)
	return reply
}

func (w *world) report() planner.Report {
	have := w.plan
	reply := w.command(planner.Command{Op: planner.OpReport, Version: have.Version / 2}) // so that some leaves travel
	rep, err := planner.ReadReport(reply, have)
	require.NoError(w, err)
	return rep
}

// every calls f each n seconds.
func every(n int, f func()) func(int) {
	return func(second int) {
		if second%n == 0 {
			f()
		}
	}
}
