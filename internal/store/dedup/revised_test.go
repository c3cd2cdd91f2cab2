package dedup

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
)

func TestTheLatestRevisionReplacesAllButAReplicasSample(t *testing.T) {
	stale := math.Float64frombits(value.StaleNaN)
	streams := []Stream{
		{T: []int64{10, 20, 30, 40}, V: []float64{1, 1, stale, 1}},
		{T: []int64{1e8}, V: []float64{1}, Replica: 5},
		{T: []int64{5, 20, 30, 40, 1e8, 2e8}, V: []float64{2, 2, 2, 2, 2, 2}, Role: RoleOf(batch.RevisionStream(9)), Replica: 6},
		{T: []int64{30}, V: []float64{stale}, Role: RoleOf(batch.RevisionStream(10)), Replica: 7},
	}
	require.Less(t, batch.RevisionStream(9), batch.RevisionStream(10))
	want := []Run{{2, 0, 1, 0}, {0, 0, 1, 0}, {2, 1, 2, 0}, {3, 0, 1, 0}, {2, 3, 4, 0}, {1, 0, 1, 0}, {2, 5, 6, 0}}
	require.Equal(t, want, new(Chooser).Choose([][]Stream{streams}, false)[0])
}
