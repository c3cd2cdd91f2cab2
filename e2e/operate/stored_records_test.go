package operate

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// What a fixture has besides samples. Each series has a label with the time at which it was written, so that one of them
// is in the checkpoints and one in the logs.

func one(int) float64 { return 1 }

// stamped names a series that writeRecords wrote at some time.
func stamped(metric string, at int64, more string) string {
	return fmt.Sprintf(`%s{at="%d"%s}`, metric, at, more)
}

// writeRecords makes the shards keep a deletion, the sources of imported samples, the marks of a load, a pair's tentative
// samples, and one that gave way.
func writeRecords(c rig.Client, at int64) {
	t, start := c.T.(*testing.T), at-20*minute
	c.Write(rig.Series(stamped("deleted", at, ""), start, at, minute, one))
	out := c.Run("delete", stamped("deleted", at, ""), "--end", fmt.Sprint((at-minute)/second), "--yes")
	require.Zero(t, out.Code, out.Err)

	// Every second sample is late, so only their sources tell them from another replica's.
	for metric, labels := range map[string]string{"named": `"__replica__":"a",`, "unnamed": ""} {
		late := rig.Series(stamped(metric, at, ""), start+15*second, at, 30*second, one)
		load(c, 0, "import", thanosBlock(t, t.TempDir(), `{"labels":{`+labels+`"__out_of_order__":"true"}}`, late))
	}
	load(c, 0, "import", writeBlock(t, t.TempDir(), []promql.Series{rig.Series(stamped("loaded", at, ""), start, at, minute, one)}, nil))

	// a loses its target while b is cut off, and b's backlog refutes that. Then a does so again, and b's is still to come.
	scrape := func(replica string, from, to int64, v float64) {
		for ; from <= to; from += 15 {
			s := rig.Series(stamped("up", at, `,__replica__="`+replica+`"`), start+from*second, start+from*second, 1, func(int) float64 { return v })
			r := c.TryWrite(s)
			require.Equal(t, 2, r.Code/100, r.Body)
		}
	}
	for from := int64(15); from <= 195; from += 15 {
		scrape("a", from, from, 1)
		scrape("b", from+3, from+3, 1)
	}
	scrape("a", 210, 285, 1)
	scrape("a", 300, 300, 0)
	require.Equal(t, []float64{0}, leastUp(c, at))
	scrape("a", 315, 330, 1)
	scrape("b", 213, 333, 1)
	require.Equal(t, []float64{1}, leastUp(c, at))
	scrape("a", 345, 420, 1)
	scrape("a", 435, 435, 0)
	scrape("a", 450, 465, 1)
	require.Equal(t, []float64{0}, leastUp(c, at))
}

func leastUp(c rig.Client, at int64) []float64 {
	return c.Ask(rig.Query{Expr: "min_over_time(" + stamped("up", at, "") + "[1h])", End: at}).Values()
}

// checkRecords looks for what a backup has too.
func checkRecords(c rig.Client) {
	t := c.T.(*testing.T)
	for _, at := range []int64{fixtureTail, fixtureEnd} {
		for metric, replica := range map[string]string{"named": "a", "unnamed": ""} {
			block := thanosBlock(t, t.TempDir(), "{}", rig.Series(stamped(metric, at, ""), at-20*minute, at, 30*second, one))
			load(c, 0, "import", block, "--label", "__replica__="+replica)
		}
		for metric, want := range map[string]float64{"deleted": 1, "unnamed": 81, "loaded": 21} {
			require.Equal(t, []float64{want}, countOf(c, metric, at, false), metric)
			require.Equal(t, []float64{want}, countOf(c, metric, at, true), metric)
		}
	}
}

func countOf(c rig.Client, metric string, at int64, everyReplica bool) []float64 {
	return c.Ask(rig.Query{Expr: "sum(count_over_time(" + stamped(metric, at, "") + "[1h]))", End: at, EveryReplica: everyReplica}).Values()
}

// checkJoinedImport follows checkRecords, whose import must have joined its replica's earlier one.
func checkJoinedImport(c rig.Client, fixture string) {
	stored := 81.0
	if fixture == "v3.zip" { // The import is both in its own stream and in the unnamed one.
		stored += 41
	}
	for _, at := range []int64{fixtureTail, fixtureEnd} {
		require.Equal(c.T, []float64{81}, countOf(c, "named", at, false))
		require.Equal(c.T, []float64{stored}, countOf(c, "named", at, true))
	}
}

// checkStates looks for what only a cluster has: the pair's second 0 can still give way.
func checkStates(c rig.Client) {
	t := c.T.(*testing.T)
	for _, at := range []int64{fixtureTail, fixtureEnd} {
		start := at - 20*minute
		require.Equal(t, []float64{0}, leastUp(c, at))
		r := c.TryWrite(rig.Series(stamped("up", at, `,__replica__="b"`), start+348*second, start+468*second, 15*second, one))
		require.Equal(t, 2, r.Code/100, r.Body)
		require.Equal(t, []float64{1}, leastUp(c, at), "after the backlog, at %d", at)
	}
}
