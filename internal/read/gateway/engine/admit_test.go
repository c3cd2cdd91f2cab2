package engine_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/sched"
)

// pressed returns a gateway whose nodes say that a class has a backlog of a minute, while that is set.
func pressed(w *world, backlog *[sched.Queries]atomic.Bool) *engine.Engine {
	return engine.New(engine.Config{Source: w, Now: w.Now, Pool: callFunc(func(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error) {
		reply, err := w.Call(ctx, addr, m, req)
		var resp shardapi.Response
		if err != nil || m != shardapi.ReadMethod || resp.Decode(reply) != nil {
			return reply, err
		}
		for class := range backlog {
			if backlog[class].Load() {
				resp.Pressure[class] = sched.Pressure{Backlog: time.Minute, Stretch: 1e6}
			}
		}
		return resp.Append(nil), nil
	})})
}

// untilRefused asks new queries until the gateway has heard from every replica.
func untilRefused(t *testing.T, e *engine.Engine, rule bool) {
	for i := 0; ; i++ {
		require.Less(t, i, 50)
		req := lastHour(fmt.Sprintf(`max(g{pod!="%d"})`, i), noon)
		req.Rule = rule
		if _, err := e.Query(t.Context(), req); err != nil {
			require.Equal(t, fault.KindRefused, fault.KindOf(err))
			require.ErrorContains(t, err, "nodes that hold this data are overloaded")
			return
		}
	}
}

func TestAFloodCostsOnlyFreshQueries(t *testing.T) {
	w, _ := hotWorld(t)
	var backlog [sched.Queries]atomic.Bool
	e := pressed(w, &backlog)
	ask := func(query, dashboard string, rule bool) error {
		req := lastHour(query, noon)
		req.Dashboard, req.Rule = dashboard, rule
		_, err := e.Query(t.Context(), req)
		return err
	}
	require.NoError(t, ask(`min(g)`, "old", false))
	w.now.Add(10 * second)
	require.NoError(t, ask(`min(g)`, "old", false))

	backlog[sched.Fresh].Store(true)
	untilRefused(t, e, false)
	require.Error(t, ask(`avg(g)`, "new", false))
	require.NoError(t, ask(`min(g)`, "old", false))
	require.NoError(t, ask(`count(g)`, "old", false), "a new text of an established dashboard")
	require.NoError(t, ask(`stddev(g)`, "", true), "a rule")
	require.NoError(t, ask(`1`, "new", false), "it needs none of those nodes")
}

func TestAQueryThatAPlanChangeDisplacedIsNeverRefused(t *testing.T) {
	w, _ := hotWorld(t)
	var backlog [sched.Queries]atomic.Bool
	e := pressed(w, &backlog)
	panel := lastHour(`sum by (code) (g{pod="p.1"})`, noon)
	before, err := e.Query(t.Context(), panel)
	require.NoError(t, err)
	require.Equal(t, engine.PathSummary, before.Trace.Path)

	for class := range backlog {
		backlog[class].Store(true)
	}
	untilRefused(t, e, false)
	_, err = e.Query(t.Context(), panel)
	require.Equal(t, fault.KindRefused, fault.KindOf(err), "while it has its summary, it is refused like any other")

	w.plan.Store(plan.Empty())
	for range 2 {
		after, err := e.Query(t.Context(), panel)
		require.NoError(t, err)
		require.Equal(t, engine.PathExact, after.Trace.Path)
		require.Equal(t, before.Value.String(), after.Value.String())
		untilRefused(t, e, false)
	}
}

func TestAFloodThatPausesStaysFresh(t *testing.T) {
	w, _ := hotWorld(t)
	var backlog [sched.Queries]atomic.Bool
	e := pressed(w, &backlog)
	flood := func() error {
		req := lastHour(`avg(g)`, noon)
		req.Dashboard = "flood"
		_, err := e.Query(t.Context(), req)
		return err
	}
	backlog[sched.Fresh].Store(true)
	untilRefused(t, e, false)
	require.Error(t, flood())
	backlog[sched.Fresh].Store(false)
	w.now.Add(6 * second)
	require.Eventually(t, func() bool { return flood() == nil }, time.Minute, 10*time.Millisecond)
	for range 50 { // so that it hears from every replica
		w.now.Add(second / 10)
		_ = flood()
	}
	backlog[sched.Fresh].Store(true)
	untilRefused(t, e, false)
	require.Error(t, flood(), "it ranks with the dashboards that were open before it")
}
