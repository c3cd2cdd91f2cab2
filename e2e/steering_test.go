package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

func TestSteeringActsOnWhatAQueryReads(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	c.Write(counters("steered", 8, rig.Now(1)-30*minute, rig.Now(1)+5*minute)...)
	for _, expr := range []string{
		`max(max_over_time(rate(steered[3m])[10m:30s]))`, `sum by (c) (label_replace(rate(steered[2m]), "c", "$1", "pod", "(.).*"))`, `quantile(0.9, steered)`,
	} {
		q := panel(expr, 10*minute)
		id := c.Pin(q).Leaves[0].Summary
		require.True(t, c.Summary(id).Pinned, expr)
		says(c, words("plan", "--search", expr), "pinned")
		c.Steer("unpin", rig.Query{Expr: "(" + expr + ")"})
		require.False(t, c.Summary(id).Pinned, expr)
		c.Steer("forbid", rig.Query{Expr: expr})
		require.Equal(t, "draining", c.Summary(id).State, expr)
		c.Steer("allow", q)
		require.Empty(t, c.Plan().Forbidden)
	}
	require.Contains(t, c.Run("plan", "pin", `max_over_time(sum(steered)[24d:1s])`).Err, "the limit is 2000000")
}

func TestMissesCountThoughEveryProcessIsKilled(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	c.Write(counters("asked", 4, rig.Now(1)-10*minute, rig.Now(1))...)
	q, saved := panel(`sum(asked)`, 5*minute), filepath.Join(c.Gateways[0].Dir, "demand")
	c.On(exact, q)
	rig.Until(t, "the gateway has saved the miss", func() bool { _, err := os.Stat(saved); return err == nil })
	c.Restart(c.All()...)
	c.On(exact, q)
	c.On(exact, q)
	rig.Until(t, "it has a summary", func() bool { return c.Explain(q).Path == summary })
}

func TestMissesCountThoughTheirGatewayIsLostAndTheLeaderChanges(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Gateways: 2})
	c.Write(counters("asked", 4, rig.Now(1)-10*minute, rig.Now(1))...)
	q, lost := panel(`sum(asked)`, 5*minute), c.At(c.Gateways[1].HTTP)
	lost.On(exact, q)
	lost.On(exact, q)
	counted := func() bool { misses := c.Plan().Misses; return len(misses) == 1 && misses[0].Misses == 2 }
	rig.Until(t, "the leader has the misses", counted)
	lost.On(exact, panel(`max(asked)`, 5*minute)) // Its digest comes after the copies of the others.
	rig.Until(t, "the leader has a later digest", func() bool { return len(c.Plan().Misses) == 2 })
	c.Gateways[1].Kill()
	c.Controllers[0].Kill()
	require.NoError(t, c.Controllers[0].Start())
	c.On(exact, q)
	rig.Until(t, "it has a summary", func() bool { return c.Explain(q).Path == summary })
}

func TestSamplesOfAnyLengthGetASummary(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	c.Write(counters("long", 2, rig.Now(1)-30*minute, rig.Now(1))...)
	const day, ofSamples = 24 * hour, `predict_linear(long[3m] offset 1m, time() % 7)`
	end := rig.Now(1) - 5*minute
	queries := []rig.Query{
		{Expr: ofSamples, Start: end - hour, End: end, Step: 10 * minute}, // Its split must not be kept for the next.
		{Expr: ofSamples, Start: end - 40*day, End: end, Step: 10 * minute},
		{Expr: ofSamples, Start: end - 7000*day, End: end, Step: 5 * day},
		{Expr: `long[35d]`, End: end}, {Expr: `long[20y]`, End: end},
	}
	for _, q := range queries {
		for range 3 {
			c.Ask(q)
		}
	}
	for _, q := range queries {
		rig.Until(t, q.Expr+" has a summary", func() bool { return c.Ask(q).Path == summary })
		want := c.Ask(q.Exactly()).Values()
		require.NotEmpty(t, want)
		require.ElementsMatch(t, want, c.Ask(q).Values())
	}
}
