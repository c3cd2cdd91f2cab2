package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSummariesBorrowOnlyWhatSeriesLeave(t *testing.T) {
	const memory = 3_200_000_000
	for heldPercent, want := range map[int64]int64{0: memory * 2 / 5, 25: memory * 2 / 5, 40: memory / 4, 75: memory / 32} {
		require.Equal(t, want, summaryBudget(memory, memory/100*heldPercent), "%d%% held", heldPercent)
	}
}

func TestSeriesSummariesAndQueriesFitTogether(t *testing.T) {
	const memory = 3_200_000_000
	require.EqualValues(t, memory/8, queryBudget(memory, memory/5, memory/5))
	for held := int64(0); held <= memory/4*3; held += memory / 100 {
		summaries := summaryBudget(memory, held)
		// As in package serve: those side by side, one that has its turn, and the replies.
		shared := queryBudget(memory, held, summaries)
		queries := (shared*11/8+min(2*shared, memory/8))*4/3 + memory/16
		if held <= memory/100*61 {
			require.GreaterOrEqual(t, 2*shared, int64(memory/8), "one query has its eighth with %d bytes held", held)
		}
		require.LessOrEqual(t, held+summaries+queries, int64(memory), "%d bytes held", held)
	}
}
