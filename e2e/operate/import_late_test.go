package operate

import (
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// lateAndOther returns a folder with two blocks of one replica, which has 121 samples on time and 30 late ones among them.
func lateAndOther(t *testing.T, end int64) (dir, late, other string) {
	dir, one := t.TempDir(), func(int) float64 { return 1 }
	late = thanosBlock(t, dir, `{"labels":{"__out_of_order__":"true","__replica__":"a"}}`, rig.Series("m", end-30*minute+5*second, end, minute, one))
	other = thanosBlock(t, dir, `{"labels":{"__replica__":"a"}}`, rig.Series("m", end-30*minute, end, 15*second, one))
	return dir, late, other
}

func TestALateBlockThatPassesForAnotherReplicasFailsUntilItComesWithTheOthers(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	dir, late, other := lateAndOther(t, end)
	load(c.Client, 0, "import", other, "--label", "__replica__=") // so whose those are is not on record
	_, said := load(c.Client, 1, "import", late)
	require.Contains(t, said, "in one command")
	load(c.Client, 0, "import", dir)
	require.Equal(t, []float64{151}, c.Ask(rig.Query{Expr: "count_over_time(m[1h])", End: end}).Values())
}

func TestAReplicasLateBlockAndItsOthersComeInAnyOrder(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	_, late, other := lateAndOther(t, end)
	for order, blocks := range map[string][]string{"first": {late, other}, "last": {other, late}} {
		for _, block := range blocks {
			load(c.Client, 0, "import", block, "--label", "late="+order)
		}
	}
	require.Equal(t, []float64{151, 151}, c.Ask(rig.Query{Expr: "count_over_time(m[1h])", End: end}).Values())
	require.Equal(t, []float64{2}, c.Ask(rig.Query{Expr: `count({__name__=~".+"})`, End: end}).Values())
}

func TestEverySecondSampleMayBeLateAndComeFirstWithNoLabel(t *testing.T) {
	rig.Parallel(t)
	c, end, one := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute), func(int) float64 { return 1 }
	load(c.Client, 0, "import", thanosBlock(t, t.TempDir(), `{"labels":{"__out_of_order__":"true"}}`, rig.Series("m", end-30*minute+15*second, end, 30*second, one)))
	load(c.Client, 0, "import", thanosBlock(t, t.TempDir(), "{}", rig.Series("m", end-30*minute, end, 30*second, one)))
	require.Equal(t, []float64{121}, c.Ask(rig.Query{Expr: "count_over_time(m[1h])", End: end}).Values())
}

// Each replica has one sample of a series, and only up shows that 40 s is less than half an interval.
func TestLoneSamplesOfTwoReplicasGoByTheirTargetsInterval(t *testing.T) {
	rig.Parallel(t)
	c, end, one := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute), func(int) float64 { return 1 }
	for i, replica := range []string{"a", "b"} {
		var all []promql.Series
		for job, interval := range map[string]int64{"slow": 2 * minute, "fast": 15 * second} {
			at := end - minute + int64(i)*40*second
			all = append(all, rig.Series(`up{job="`+job+`"}`, at-20*minute, at, interval, one), rig.Series(`m{job="`+job+`"}`, at, at, 1, one))
		}
		load(c.Client, 0, "import", writeBlock(t, t.TempDir(), all, nil), "--label", "__replica__="+replica)
	}
	require.Equal(t, []float64{1}, c.Ask(rig.Query{Expr: `count_over_time(m{job="slow"}[1h])`, End: end}).Values())
	require.Equal(t, []float64{2}, c.Ask(rig.Query{Expr: `count_over_time(m{job="fast"}[1h])`, End: end}).Values())
}
