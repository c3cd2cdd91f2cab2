package running_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/inspect/running"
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

func TestTheCostliestOutlastAFloodAndThenExpire(t *testing.T) {
	now := time.Unix(1_700_000_000, 0)
	table := running.NewTable("g", func() time.Time { return now })
	run := func(text string, took time.Duration) {
		_, entry := table.Begin(t.Context(), running.Query{Text: text})
		now = now.Add(took)
		entry.End(nil)
	}
	run("cheap", time.Millisecond)
	require.Zero(t, table.List(tenant.All))
	run("heavy", 3*time.Second)
	run("heavy", 2*time.Second)
	for i := range 1000 {
		run(fmt.Sprint(i), 200*time.Millisecond)
	}
	require.Len(t, table.List(tenant.All).Recent, running.MaxListed)
	top := running.Merge([]running.List{table.List(tenant.All), table.List(tenant.All)}, 1).Recent[0]
	require.Equal(t, []any{"heavy", int64(4), 10.0, 2.0}, []any{top.Text, top.Runs, top.TotalSeconds, top.Seconds})
	now = now.Add(running.Remember + time.Second)
	require.Zero(t, table.List(tenant.All))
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
