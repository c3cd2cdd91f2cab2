package serve

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/inspect/cardinality"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

func TestARolloutIsNotGrowthThoughItsOldSeriesRetireEarly(t *testing.T) {
	n := newNode(t, 0, Config{})
	write := func(prefix string, pods int, ts ...int64) {
		for i := range pods {
			n.shards[i%3].AppendAll(labels.FromStrings("__name__", "m", "pod", fmt.Sprint(prefix, i)), ts, make([]float64, len(ts)))
		}
	}
	write("ancient", 7, 0, 20*minute)
	write("old", 30, 0, hour-3*minute)
	write("returning", 5, 0, hour-3*minute)
	for _, sh := range n.shards {
		sh.RetireAll()
	}
	n.shards[0].Flush()
	write("new", 30, hour-2*minute, hour)
	write("returning", 5, hour)

	resp, err := n.Lookup(t.Context(), &shardapi.LookupRequest{Kind: shardapi.LookupCardinality, Shards: allShards(), End: hour})
	require.NoError(t, err)
	rep, err := cardinality.Merge(hour, [][]byte{resp.Tally})
	require.NoError(t, err)
	require.EqualValues(t, 35, rep.Head.Series)
	require.Equal(t, []cardinality.Line{{Name: "m", Count: 35}}, rep.Tidemark.Metrics.Largest)
	require.Equal(t, cardinality.Line{Name: "pod", Count: 35}, rep.Tidemark.Labels.Largest[0])
}

func TestCardinalityNamesARunawayWhoseValuesDoNotFitInMemory(t *testing.T) {
	requireRunawayNamed(t, newNode(t, 0, Config{Memory: 4 << 20}))
	leftBySeries := func() int64 { return 2 << 20 }
	requireRunawayNamed(t, newNode(t, 0, Config{Memory: 64 << 20, QueryLimit: leftBySeries}))
}

func requireRunawayNamed(t *testing.T, n *node) {
	const perShard = 10_000
	for s, sh := range n.shards {
		sh.Write(func(b *batch.Builder) {
			for i := range perShard {
				b.Float(b.Define(labels.FromStrings("__name__", "m", "id", fmt.Sprint(s, "-", i), "zone", fmt.Sprint(i%2))), hour, 1)
			}
		})
	}
	resp, err := n.Lookup(t.Context(), &shardapi.LookupRequest{Kind: shardapi.LookupCardinality, Shards: allShards(), End: hour})
	require.NoError(t, err)
	rep, err := cardinality.Merge(hour, [][]byte{resp.Tally})
	require.NoError(t, err)
	require.Equal(t, []cardinality.Line{{Name: "m", Count: 3 * perShard, Growth: 3 * perShard}}, rep.Tidemark.Metrics.Largest)
	require.Equal(t, "id", rep.Tidemark.Labels.Largest[0].Name)
	require.InEpsilon(t, 3*perShard, rep.Tidemark.Labels.Largest[0].Count, 0.03)
	require.Equal(t, cardinality.Line{Name: "zone", Count: 2, Growth: 2}, rep.Tidemark.Labels.Largest[1])
}
