package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

func TestSummariesBorrowOnlyWhatSeriesLeave(t *testing.T) {
	const memory, limit = 3_000_000_000, 3_000_000_000 / cluster.MemoryPerSeries
	for weight, want := range map[int64]int64{0: 450e6, limit * 7 / 10: 450e6, limit * 9 / 10: 150e6, limit: 0, 2 * limit: 0} {
		require.Equal(t, want, spareMemory(memory, weight), "%d series", weight)
	}
}
