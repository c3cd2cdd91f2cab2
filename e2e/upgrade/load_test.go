package upgrade

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/fleet"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

const (
	teams       = 4
	podsPerTeam = 24
	roundPause  = 50 * time.Millisecond
)

// load is some teams that write and read through all gateways. They retry nothing, and the first fault ends the load.
type load struct {
	*rig.Cluster
	ctx       context.Context
	drained   atomic.Pointer[fleet.Process] // the gateway that a load balancer has taken out
	finalized atomic.Bool                   // and every gateway has heard of it
	turn      atomic.Int64
	rounds    [teams]atomic.Int64
}

// A team is the only writer of its metric, so it knows which samples an answer must have.
type team struct {
	metric string
	newest int64
}

// scrape returns a sample for each pod. Every fourth scrape replaces one pod, so that both releases define series.
func (tm *team) scrape(n, at int64) (all []promql.Series) {
	tm.newest = max(at, tm.newest+1)
	for pod := n / 4; pod < n/4+podsPerTeam; pod++ {
		name := fmt.Sprintf(`%s{pod="p%d",zone="z%d"}`, tm.metric, pod, pod%3)
		all = append(all, rig.Series(name, tm.newest, tm.newest, 1, func(int) float64 { return float64(tm.newest%1e7) * float64(pod%7) }))
	}
	return all
}

func (tm *team) panel() rig.Query {
	const step = 2 * rig.Second
	end := rig.Now(step)
	return rig.Query{Expr: "sum by (zone) (rate(" + tm.metric + "[1m]))", Start: end - 2*rig.Minute, End: end, Step: step}
}

func (tm *team) everySample() rig.Query {
	return rig.Query{Expr: "sum by (zone) (count_over_time(" + tm.metric + "[1h]))", End: tm.newest, Exact: true}
}

func startLoad(c *rig.Cluster) *load {
	ctx, stop := context.WithCancelCause(c.T.Context())
	l := &load{Cluster: c, ctx: ctx}
	var running sync.WaitGroup
	c.T.Cleanup(func() {
		stop(nil)
		running.Wait()
	})
	for i := range teams {
		tm := &team{metric: fmt.Sprintf("team%d_total", i)}
		for ago := 3 * rig.Minute; ago > 0; ago -= 20 * rig.Second {
			c.Write(tm.scrape(0, rig.Now(1)-ago)...)
		}
		c.Pin(tm.panel())
		for _, g := range c.Gateways {
			c.At(g.HTTP).Await(engine.PathSummary, tm.panel())
		}
		running.Go(func() {
			for pulse.Sleep(ctx, roundPause) {
				if err := l.round(tm, l.rounds[i].Load()); err != nil {
					stop(fmt.Errorf("at %s: %w", time.Now().Format(time.StampMilli), err))
				}
				l.rounds[i].Add(1)
			}
		})
	}
	return l
}

func (l *load) round(tm *team, n int64) error {
	if r := l.gateway().TryWrite(tm.scrape(n, rig.Now(1))...); r.Code != http.StatusNoContent {
		return fmt.Errorf("a write got %d: %s", r.Code, r.Body)
	}
	panel := l.gateway().Ask(tm.panel())
	if err := l.Acked.Verify(panel); err != nil {
		return err
	}
	if panel.Path != engine.PathSummary {
		return fmt.Errorf("a panel left its summary: %+v", panel.Trace)
	}
	if err := l.Acked.Verify(l.gateway().Ask(tm.everySample())); err != nil {
		return err
	}
	return l.export(tm)
}

// export allows for a refusal until the upgrade is finalized.
func (l *load) export(tm *team) error {
	isDue := l.finalized.Load()
	a := l.gateway().Export(tm.metric, rig.Second, tm.newest)
	isOld := a.Code == http.StatusNotFound || (a.Code == http.StatusBadRequest && strings.Contains(a.Body, "upgrade finalize"))
	if isOld && !isDue {
		return nil
	}
	return l.Acked.VerifyExport(a)
}

func (l *load) gateway() rig.Client {
	for {
		g := l.Gateways[l.turn.Add(1)%int64(len(l.Gateways))]
		if g != l.drained.Load() {
			return l.At(g.HTTP)
		}
	}
}

// requireProgress waits until every team has made some more rounds with no fault.
func (l *load) requireProgress() {
	l.T.Helper()
	var wanted [teams]int64
	for i := range teams {
		wanted[i] = l.rounds[i].Load() + 10
	}
	for i := range teams {
		rig.Until(l.T, "the load goes on", func() bool { return l.ctx.Err() != nil || l.rounds[i].Load() >= wanted[i] })
	}
	require.NoError(l.T, context.Cause(l.ctx))
}
