package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

func TestSeriesAreUnknownUntilEveryShardHasReported(t *testing.T) {
	w, loads := newWorld(t, 3), map[cluster.ShardID]int64{0: 7}
	w.tune = func(b *controlapi.Beat) { b.Report = &controlapi.Report{Full: true, Loads: loads} }
	w.pass(time.Minute)
	require.True(t, w.Status(w.now).Counting)
	for i := range w.log.Map.Shards[1:] {
		loads[cluster.ShardID(1+i)] = 0
	}
	w.pass(5 * time.Second)
	st := w.Status(w.now)
	require.False(t, st.Counting)
	require.EqualValues(t, 7, st.Shards[0].Series)
}
