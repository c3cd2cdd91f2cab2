package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/halfpush"
)

// A summary drains for a minute before a version deletes it, so this test mostly waits, and takes no seat.
func TestHalfPush(t *testing.T) {
	t.Parallel()
	for name, cfg := range map[string]halfpush.Config{
		"DefaultSpread":    {Nodes: 5, Reach: 3, Controllers: 1, Shards: 1024, Spread: 32},
		"OnEveryShard":     {Nodes: 5, Reach: 2, Controllers: 1, Shards: 16, Spread: 16},
		"ThreeControllers": {Nodes: 3, Reach: 1, Controllers: 3, Shards: 16, Spread: 16},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg.Program, cfg.Dir, cfg.Ports, cfg.Hold, cfg.Progress = rig.Program(), t.TempDir(), rig.Ports(), 6*time.Second, t.Output()
			result, err := halfpush.Run(t.Context(), cfg)
			require.NoError(t, err)
			require.Len(t, result.Pushes, 2)
			for _, push := range result.Pushes {
				require.NotEmpty(t, push.Answers)
				if cfg.Controllers == 1 {
					require.Equal(t, []int{cfg.Reach, cfg.Reach}, []int{push.Reached, push.Held})
					require.Zero(t, push.Answers[fmt.Sprintf("added/summary/v%d", result.Pushes[0].Version-1)], "a summary answered under a version without it")
				}
			}
		})
	}
	t.Run("BesideALeafThatIsBehind", summaryBesideALeafThatIsBehind)
}

// A node without a version has none of its summaries to offer, so only a second leaf can hold a query's version below its summary's.
func summaryBesideALeafThatIsBehind(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Nodes: 5, Shards: 64, Spread: 1, Flags: map[string][]string{"controller": {"--test-halt-at", "add", "--test-halt-nodes", "2"}}})
	var sums []string
	for i := range 32 {
		c.Write(tick(fmt.Sprint("added_", i), rig.Now(1))...)
		sums = append(sums, fmt.Sprintf("sum(added_%d)", i))
	}
	c.Post("/api/v1/admin/plan/pin", rig.Query{Expr: strings.Join(sums, " + ")}.Form()) // The controller may die before it replies.
	rig.Until(t, "the controller dies", c.Controllers[0].Exited)

	var alone rig.Answer
	rig.Until(t, "a summary answers from the nodes that have the version", func() bool {
		return slices.ContainsFunc(sums, func(sum string) bool { alone = c.Check(rig.Query{Expr: sum}); return alone.Path == summary })
	})
	behind := 0
	for range 20 {
		if a := c.Check(rig.Query{Expr: alone.Query.Expr + ` + count({i="0"})`}); a.PlanVersion < alone.PlanVersion {
			require.Equal(t, exact, a.Path, "a summary answered under a version without it")
			behind++
		}
	}
	require.Positive(t, behind, "no shard was read from a node that is behind")
}

func TestYoungSummary(t *testing.T) {
	for name, tc := range map[string]struct {
		backfill int64
		cached   bool
	}{"BackfillOff": {0, false}, "BackfillPausedMidway": {30 * minute, false}, "WarmCache": {5 * minute, true}} {
		t.Run(name, func(t *testing.T) {
			rig.Parallel(t)
			c := rig.Start(t, rig.Options{Flags: map[string][]string{"node": {"--test-backfill", fmt.Sprint(tc.backfill, "ms")}}})
			c.Write(counters("young", 32, rig.Now(1)-70*minute, rig.Now(1)+8*minute)...)
			// A shard's last entry is applied late after a restart, and a summary takes in all of a series that it sees born.
			c.Write(counters("young", 32, rig.Now(1)+9*minute, rig.Now(1)+9*minute)...)
			long := panel(`sum(rate(young[1m]))`, hour)
			if tc.cached {
				c.On(exact, long)
				require.Positive(t, c.On(exact, long).Leaves[0].CachedSteps)
			}
			c.Steer("pin", long)

			// The summary answers what it covers: a range that is not backfilled begins after its birth.
			short := long
			short.Start, short.End = long.End-tc.backfill+2*minute, long.End+5*minute
			id := c.Await(summary, short).Leaves[0].Summary
			require.Equal(t, tc.backfill > 0, c.On(summary, short).Leaves[0].CachedSteps > 0)
			long.End = short.End
			for range 5 {
				a := c.On(exact, long)
				require.Contains(t, a.Leaves[0].Reason, fmt.Sprint("summary ", id))
				require.Len(t, a.Matrix[0].Floats, 261)
				c.On(summary, short)
			}
			line := c.Summary(id)
			require.Equal(t, "warming", line.Coverage.State)
			require.Less(t, line.Coverage.Fraction, 0.6)

			if tc.cached { // Now the cache holds the summary's hour, and then the summary is young again.
				for _, p := range c.Nodes {
					p.Args = append(p.Args, "--test-backfill", "1d")
				}
				c.Restart(c.Nodes...)
				c.Await(summary, long)
				require.Positive(t, c.On(summary, long).Leaves[0].CachedSteps)
				for _, p := range c.Nodes {
					p.Args = p.Args[:len(p.Args)-2]
				}
				c.Restart(c.Nodes...)
				c.Await(summary, short)
				c.On(exact, long)
			}
		})
	}
}

// TestMissStorm is the storm in small. The full size and its timings belong to `tidemark-bench storm`.
func TestMissStorm(t *testing.T) {
	t.Parallel()
	t.Run("SummariesTakeItOver", summariesTakeAStormOver)
	t.Run("TheExcessIsRefused", aStormsExcessIsRefused)
}

// The nodes stand still, so the storm outruns them on any machine. It has more texts than the gateway has room to keep waiting.
func aStormsExcessIsRefused(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Flags: map[string][]string{"gateway": {"--memory", "64MiB"}}})
	c.Write(counters("stormy", 400, rig.Now(1)-8*minute, rig.Now(1))...)
	signal := func(s syscall.Signal) {
		for _, p := range c.Nodes {
			p.Signal(s)
		}
	}
	signal(syscall.SIGSTOP)
	answers := make([]rig.Answer, 400)
	var ended, shed atomic.Int64
	var asking sync.WaitGroup
	for i := range answers {
		asking.Go(func() {
			defer ended.Add(1)
			answers[i] = c.Ask(panel(fmt.Sprintf(`max(stormy{pod="p%d"})`, i), 5*minute))
			if strings.Contains(answers[i].Body, "overloaded") {
				shed.Add(1)
			}
		})
	}
	rig.Until(t, "a query is shed, or all have ended", func() bool { return shed.Load() > 0 || ended.Load() == int64(len(answers)) })
	signal(syscall.SIGCONT)
	asking.Wait()
	require.Positive(t, shed.Load(), "the gateway took on the whole storm")
	require.Less(t, shed.Load(), int64(len(answers)), "it had room for some")
	for _, a := range answers {
		if a.Code == http.StatusServiceUnavailable {
			require.NotEmpty(t, a.Header.Get("Retry-After"))
		} else {
			require.NoError(t, c.Acked.Verify(a))
		}
	}
}

// The storm has 2,000 texts of four shapes, and as many queries that never repeat.
func summariesTakeAStormOver(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	now := rig.Now(1)
	c.Write(counters("stormy", 500, now-8*minute, now)...)
	c.Write(counters("calm", 16, now-8*minute, now)...)
	established, quiet := panel(`sum(rate(calm[1m]))`, 5*minute), panel(`max(calm)`, 5*minute)
	c.Pin(established)

	var sent, streak atomic.Int64
	storm := func() {
		i := sent.Add(1)
		text := fmt.Sprintf([]string{`sum(rate(stormy{pod="p%d"}[1m]))`, `max(stormy{pod="p%d"})`, `irate(stormy{pod="p%d"}[1m])`, `avg(delta(stormy{pod="p%d"}[2m]))`}[i%4], i/4%500)
		a := c.Ask(panel(text, 5*minute))
		streak.Add(1)
		if a.Path != summary {
			streak.Store(0)
		}
		if a.Code != http.StatusServiceUnavailable && i%11 == 0 {
			assert.NoError(t, c.Acked.Verify(a))
		}
		c.Ask(rig.Query{Expr: fmt.Sprintf(`count(count_over_time(calm[%dms]))`, minute+i)})
	}
	stop := meanwhile(t, 10*time.Millisecond, storm, storm, storm, storm)
	meanwhile(t, 200*time.Millisecond, func() {
		a := c.Ask(established)
		assert.NoError(t, c.Acked.Verify(a))
		assert.Equal(t, summary, a.Path)
		assert.Equal(t, http.StatusNoContent, c.TryWrite(tick("ingest", rig.Now(1))...).Code)
	})
	c.Await(summary, quiet)
	rig.Until(t, "summaries serve every text of the storm", func() bool { return streak.Load() >= 2000 || t.Failed() })
	stop()

	plan := c.Plan()
	t.Logf("%d texts asked, %d summaries, %d versions", sent.Load(), plan.Total, plan.Version)
	require.Less(t, plan.Total, 100)
	for _, s := range plan.Summaries {
		require.False(t, strings.Contains(s.Expr, "count_over_time"), "%s never repeated", s.Expr)
	}
	for i, e := range plan.History[1:] {
		require.GreaterOrEqual(t, e.Time-plan.History[i].Time, 10*second-1)
		require.Zero(t, e.Counts["delete"]+e.Counts["revive"])
	}
}
