package cardinality_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/inspect/cardinality"
)

const now, minute = 1_700_000_000_000, 60_000

func TestARolloutIsNotGrowthButALeakIs(t *testing.T) {
	var counters [6]*cardinality.Counter
	for i := range counters {
		counters[i] = cardinality.NewCounter(now)
	}
	add := func(n int, metric, job, label, prefix string, born, last int64) {
		for i := range n {
			counters[i%6].Add(labels.FromStrings("__name__", metric, "job", job, label, fmt.Sprint(prefix, i)), now-born*minute, now-last*minute, last > 0)
		}
	}
	add(50_000, "steady", "db", "table", "t", 60, 0)
	add(300, "rolled", "api", "pod", "old", 60, 3)
	add(300, "rolled", "api", "pod", "new", 3, 0)
	add(20_000, "leak", "web", "request", "r", 6, 6)
	var tallies [][]byte
	for i := range 3 {
		counters[i].Absorb(counters[i+3])
		tallies = append(tallies, counters[i].Encode())
		require.Less(t, len(tallies[i]), 100_000)
	}
	rep, err := cardinality.Merge(now, tallies)
	require.NoError(t, err)

	type lines = []cardinality.Line
	require.EqualValues(t, 70_600, rep.Head.Series)
	require.Equal(t, []int64{now - 60*minute, now}, []int64{rep.Head.MinTime, rep.Head.MaxTime})
	require.Equal(t, lines{{"steady", 50_000, 0}, {"leak", 20_000, 20_000}, {"rolled", 600, 0}}, rep.Tidemark.Metrics.Largest)
	require.Equal(t, lines{{"web", 20_000, 20_000}}, rep.Tidemark.Jobs.Growing)
	require.Equal(t, []cardinality.Stat{{"__name__=steady", 50_000}, {"job=db", 50_000}}, rep.Top(2).Pairs)
	byName := rep.Tidemark.Labels
	require.InEpsilon(t, 50_000, byName.Largest[0].Count, 0.1)
	require.Equal(t, cardinality.Line{Name: "pod", Count: 600}, byName.Largest[2])
	require.Len(t, byName.Growing, 3)
	require.Equal(t, "request", byName.Growing[0].Name)
	require.InEpsilon(t, 20_000, byName.Growing[0].Growth, 0.1)

	_, err = cardinality.Merge(now, [][]byte{tallies[0][:100]})
	require.Error(t, err)
}

func TestValuesAreCountedWithinThreePercent(t *testing.T) {
	for _, values := range []int{1024, 1025, 2000, 9000} {
		var tallies [][]byte
		for node := range 3 {
			c := cardinality.NewCounter(now)
			for i := node * values / 4; i < (node+2)*values/4; i++ { // each shares half of its values with the next
				for k := range 40 {
					c.Add(labels.FromStrings(fmt.Sprint("l", k), fmt.Sprint("pod-", k, "-", i)), now, now, false)
				}
			}
			tallies = append(tallies, c.Encode())
		}
		rep, err := cardinality.Merge(now, tallies)
		require.NoError(t, err)
		require.Len(t, rep.Labels, 40)
		for _, l := range rep.Labels {
			require.InEpsilon(t, values, l.Value, 0.03, l.Name)
		}
	}
}

// A fleet of 400 nodes with 12 million series has 30,000 for each node to count.
func BenchmarkFleet(b *testing.B) {
	series := make([]labels.Labels, 30_000)
	for i := range series {
		pod := fmt.Sprint("pod-", i*7919%5000)
		series[i] = labels.FromStrings("__name__", fmt.Sprint("metric_", i%200), "job", fmt.Sprint("job-", i%97), "pod", pod, "instance", pod+":80",
			"le", fmt.Sprint(i%12), "code", fmt.Sprint(200+i%5), "route", fmt.Sprint("/r", i%331), "zone", "a")
	}
	var tally []byte
	b.Run("node", func(b *testing.B) {
		for b.Loop() {
			c := cardinality.NewCounter(now)
			for _, lset := range series {
				c.Add(lset, 0, now, false)
			}
			tally = c.Encode()
		}
		b.ReportMetric(float64(len(tally)), "bytes")
	})
	b.Run("gateway", func(b *testing.B) {
		tallies := make([][]byte, 400)
		for i := range tallies {
			tallies[i] = tally
		}
		for b.Loop() {
			_, err := cardinality.Merge(now, tallies)
			require.NoError(b, err)
		}
	})
}
