// Package widen moves metrics to other shards of a real cluster, under writes, queries and faults.
package widen

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

func TestMain(m *testing.M) { rig.Main(m) }

const (
	moving, staying = "work_total", "rest_total"

	podsPerTeam = 12
	roundPause  = 50 * time.Millisecond
)

// A team is the only writer of the series with its job, so it knows which samples an answer must have.
type team struct {
	job      string
	replicas []string // that each send all its samples, or none
	instance string   // of all its pods, as with kube-state-metrics, or empty for one each
	native   bool     // it sends native histograms
	newest   int64
	rounds   atomic.Int64
}

// scrape returns a sample for each pod, of the metric that moves and of one that stays. Every fourth scrape replaces one pod.
func (tm *team) scrape(n, at int64) (all []promql.Series) {
	for pod := n / 4; pod < n/4+podsPerTeam; pod++ {
		instance := tm.instance
		if instance == "" {
			instance = fmt.Sprint("i", pod)
		}
		v := float64(at%1e7) * float64(1+pod%7)
		for _, metric := range []string{moving, staying} {
			s := promql.Series{Metric: rig.Labels(fmt.Sprintf(`%s{job=%q,instance=%q,pod="p%d",zone="z%d"}`, metric, tm.job, instance, pod, pod%3))}
			if tm.native {
				s.Histograms = []promql.HPoint{{T: at, H: &histogram.FloatHistogram{Count: v, ZeroCount: v, ZeroThreshold: 1, Sum: v}}}
			} else {
				s.Floats = []promql.FPoint{{T: at, F: v}}
			}
			all = append(all, s)
		}
	}
	return all
}

func (tm *team) panel(metric string) rig.Query {
	const step = 2 * rig.Second
	end := rig.Now(step)
	expr := fmt.Sprintf(`sum by (zone) (count_over_time(%s{job=%q}[1m]))`, metric, tm.job)
	return rig.Query{Expr: expr, Start: end - 2*rig.Minute, End: end, Step: step}
}

// namelessPanel is the panel of the metric that moves. Its summary holds whatever a shard has, and so must be set aside while
// that includes a hidden copy.
func (tm *team) namelessPanel() rig.Query {
	q := tm.panel(moving)
	q.Expr = fmt.Sprintf(`sum by (zone) (count_over_time({job=%q,__name__!=%q}[1m]))`, tm.job, staying)
	return q
}

// everySample has no metric's name, so it also reaches the shards that have hidden copies.
func (tm *team) everySample() rig.Query {
	expr := fmt.Sprintf(`sum by (zone) (count_over_time({job=%q,__name__!=%q}[1d]))`, tm.job, staying)
	return rig.Query{Expr: expr, End: tm.newest, Exact: true}
}

// load is some teams that write and read through all gateways. The first wrong answer ends it.
type load struct {
	*rig.Cluster
	ctx   context.Context
	teams []*team
	turn  atomic.Int64
	// Unless there are faults, no request may fail and no panel may leave its summary.
	hasFaults bool
}

func startLoad(c *rig.Cluster, hasFaults bool) *load {
	ctx, stop := context.WithCancelCause(c.T.Context())
	l := &load{Cluster: c, ctx: ctx, hasFaults: hasFaults, teams: []*team{
		{job: "plain"}, {job: "pair", replicas: []string{"a", "b"}}, {job: "native", native: true}, {job: "huge", instance: "one"},
	}}
	var running sync.WaitGroup
	c.T.Cleanup(func() {
		stop(nil)
		running.Wait()
	})
	for _, tm := range l.teams {
		for ago := 6 * rig.Hour; ago > 0; ago -= rig.Hour {
			tm.newest = rig.Now(1) - ago
			rig.Until(c.T, "history is written", func() bool { return l.write(tm, tm.scrape(0, tm.newest)) == nil })
		}
		for _, metric := range []string{moving, staying} {
			c.Steer("pin", tm.panel(metric))
		}
		c.Steer("pin", tm.namelessPanel())
	}
	for _, tm := range l.teams {
		for _, g := range c.Gateways {
			c.At(g.HTTP).Await(engine.PathSummary, tm.panel(moving))
			c.At(g.HTTP).Await(engine.PathSummary, tm.panel(staying))
		}
		running.Go(func() {
			for pulse.Sleep(ctx, roundPause) {
				if err := l.round(tm); err != nil {
					stop(fmt.Errorf("at %s: %w", time.Now().Format(time.StampMilli), err))
				}
			}
		})
	}
	return l
}

func (l *load) round(tm *team) error {
	n := tm.rounds.Load()
	tm.newest = max(rig.Now(1), tm.newest+1)
	series := tm.scrape(n, tm.newest)
	if n%5 == 0 && tm.replicas == nil { // A late sample, at a time that a copy may have passed.
		series = append(series, tm.scrape(0, tm.newest-3*rig.Hour)[0])
	}
	if err := l.write(tm, series); err != nil {
		return err
	}
	panels := []rig.Query{tm.panel(moving), tm.panel(staying)}
	for i, q := range append(panels, tm.namelessPanel(), tm.everySample()) {
		a := l.gateway().Ask(q)
		if l.mayRetry(a.Reply) {
			return nil
		}
		if err := l.Acked.Verify(a); err != nil {
			return err
		}
		if !l.hasFaults && i < len(panels) && a.Path != engine.PathSummary {
			return fmt.Errorf("%s left its summary: %+v", q.Expr, a.Trace)
		}
	}
	tm.rounds.Add(1)
	return nil
}

func (l *load) mayRetry(r rig.Reply) bool {
	return l.hasFaults && (r.Code == 0 || r.Code == http.StatusServiceUnavailable)
}

// write returns once the series are acknowledged, so no sample's fate is unknown.
func (l *load) write(tm *team, series []promql.Series) error {
	replicas := tm.replicas
	if replicas == nil {
		replicas = []string{""}
	}
	for _, replica := range replicas {
		sent := slices.Clone(series)
		for i := range sent {
			sent[i].Metric = labels.NewBuilder(sent[i].Metric).Set("__replica__", replica).Labels()
		}
		for {
			sender := l.gateway()
			sender.Acked = new(rig.Record)
			r := sender.TryWrite(sent...)
			if r.Code == http.StatusNoContent {
				break
			}
			if !l.mayRetry(r) || !pulse.Sleep(l.ctx, roundPause) {
				return fmt.Errorf("a write got %d: %s", r.Code, r.Body)
			}
		}
	}
	l.Acked.Add(series...)
	return nil
}

func (l *load) gateway() rig.Client {
	return l.At(l.Gateways[l.turn.Add(1)%int64(len(l.Gateways))].HTTP)
}

// requireProgress waits until every team has had some more rounds of right answers.
func (l *load) requireProgress() {
	l.T.Helper()
	var wanted []int64
	for _, tm := range l.teams {
		wanted = append(wanted, tm.rounds.Load()+3)
	}
	for i, tm := range l.teams {
		rig.Until(l.T, "the load goes on", func() bool { return l.ctx.Err() != nil || tm.rounds.Load() >= wanted[i] })
	}
	require.NoError(l.T, context.Cause(l.ctx))
}

// gridOf returns the zero value for a metric that has not moved.
func gridOf(c *rig.Cluster, metric string) controlapi.WidenedMetric {
	for _, w := range c.Status().Widened {
		if w.Metric == metric {
			return w
		}
	}
	return controlapi.WidenedMetric{}
}

// widen moves a metric to so many shards, and returns its grid.
func widen(c *rig.Cluster, metric string, shards int) controlapi.WidenedMetric {
	c.T.Helper()
	out := c.Run("widen", metric, "--shards", strconv.Itoa(shards))
	require.Zero(c.T, out.Code, out.Err)
	grid := gridOf(c, metric)
	require.Len(c.T, grid.Shards, shards)
	return grid
}

// total adds up a metric of the nodes.
func total(c *rig.Cluster, name string) (sum float64) {
	for _, p := range c.Nodes {
		sum += c.At(p.HTTP).Metric(name)
	}
	return sum
}
