package running_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/inspect/running"
	"harborline.example/tidemark/internal/read/gateway/timing"
	"harborline.example/tidemark/internal/tenant"
)

func TestStopEndsOnlyTheQueryNamed(t *testing.T) {
	table, other := running.NewTable("g", time.Now), running.NewTable("h", time.Now)
	first, _ := table.Begin(t.Context(), running.Query{Text: "first"})
	second, entry := table.Begin(t.Context(), running.Query{Text: "second"})
	other.Begin(t.Context(), running.Query{})
	listed := table.List(tenant.All).Running

	_, ok := other.Stop(tenant.All, listed[0].ID)
	require.False(t, ok)
	_, ok = table.Stop(tenant.All, listed[0].ID)
	require.True(t, ok)
	require.ErrorIs(t, context.Cause(first), running.ErrStopped)

	entry.Evaluated("exact", 1, 1)
	_, ok = table.Stop(tenant.All, listed[1].ID)
	require.False(t, ok)
	require.NoError(t, second.Err())
}

// run is a query that spends its time in one stage, while the nodes report some work.
type run struct {
	text        string
	stage       timing.Stage
	took, nodes time.Duration
	err         error
}

func (r run) in(ctx context.Context, table *running.Table) {
	ctx, entry := table.Begin(timing.Start(ctx), running.Query{Text: r.text})
	time.Sleep(r.took)
	timing.Of(ctx).Lap(r.stage)
	timing.Of(ctx).AddWork(r.nodes)
	if r.err == nil {
		entry.Evaluated("exact", 1, 1)
	}
	entry.End(r.err)
}

func TestTheCostliestOutlastAFloodAndThenExpire(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		table := running.NewTable("g", time.Now)
		run{text: "cheap", stage: timing.Evaluate, took: time.Millisecond}.in(t.Context(), table)
		require.Zero(t, table.List(tenant.All))
		run{text: "heavy", stage: timing.Evaluate, took: 3 * time.Second}.in(t.Context(), table)
		run{text: "heavy", stage: timing.Evaluate, took: 2 * time.Second}.in(t.Context(), table)
		for i := range 1000 {
			run{text: fmt.Sprint(i), stage: timing.Evaluate, took: 200 * time.Millisecond}.in(t.Context(), table)
		}
		require.Len(t, table.List(tenant.All).Recent, running.MaxListed)
		top := running.Merge([]running.List{table.List(tenant.All), table.List(tenant.All)}, running.ByWork, 1).Recent[0]
		require.Equal(t, []any{"heavy", int64(4), 10.0, 10.0, 2.0}, []any{top.Text, top.Runs, top.TotalWorkSeconds, top.TotalSeconds, top.Seconds})
		time.Sleep(running.Remember + time.Second)
		require.Zero(t, table.List(tenant.All))
	})
}

func TestQueriesRankByWorkAndNotByWaiting(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		table := running.NewTable("g", time.Now)
		for _, r := range []run{
			{text: "queued", stage: timing.Queue, took: 20 * time.Second, nodes: 2 * time.Millisecond},
			{text: "wide", stage: timing.NodeWork, took: 50 * time.Millisecond, nodes: 4 * time.Second},
			{text: "slow link", stage: timing.Network, took: 9 * time.Second, nodes: time.Millisecond},
			{text: "stopped", stage: timing.Network, took: 3 * time.Second, err: running.ErrStopped},
			{text: "refused", stage: timing.Network, took: 10 * time.Second, err: fault.Refused("no copy answers")},
		} {
			r.in(t.Context(), table)
		}
		ranked := func(order running.Order, limit int) (texts []string) {
			for _, c := range running.Merge([]running.List{table.List(tenant.All)}, order, limit).Recent {
				texts = append(texts, c.Text)
			}
			return texts
		}
		require.Equal(t, []string{"wide", "stopped", "queued", "slow link", "refused"}, ranked(running.ByWork, 5))
		require.Equal(t, []string{"queued", "refused"}, ranked(running.ByTime, 2))
		require.Equal(t, []string{"refused", "stopped"}, ranked(running.ByLast, 2))
	})
}

func BenchmarkCheapQuery(b *testing.B) {
	table := running.NewTable("g", time.Now)
	b.ReportAllocs()
	b.RunParallel(func(pb *testing.PB) {
		parent, cancel := context.WithCancel(context.Background())
		defer cancel()
		for pb.Next() {
			_, entry := table.Begin(parent, running.Query{Text: "up"})
			entry.Evaluated("summary", 1, 1)
			entry.End(nil)
		}
	})
}

func TestSeveralTenantsSeeTheQueriesOfEach(t *testing.T) {
	table := running.NewTable("g", time.Now)
	for _, scope := range []tenant.Scope{"", "a", "b", "a|b", "a|c", "c", tenant.All} {
		table.Begin(tenant.With(t.Context(), scope), running.Query{Text: string(scope)})
	}
	var texts []string
	for _, q := range table.List("a|b").Running {
		texts = append(texts, q.Text)
		_, stopped := table.Stop("a|b", q.ID)
		require.True(t, stopped)
	}
	require.ElementsMatch(t, []string{"a", "b", "a|b"}, texts)
	require.Len(t, table.List("a").Running, 1)
}
