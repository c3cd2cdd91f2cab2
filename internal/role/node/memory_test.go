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

func TestOneQueryHasItsEighthUntilSeriesFillTheNode(t *testing.T) {
	const memory = 3_200_000_000
	for held := int64(0); held <= memory/4*3; held += memory / 100 {
		summaries := summaryBudget(memory, held)
		limit := queryLimit(memory, held, summaries)
		if held <= memory/100*64 {
			require.EqualValues(t, memory/8, limit, "%d bytes held", held)
		}
		require.LessOrEqual(t, held+summaries+limit*4/3, int64(memory/100*84), "%d bytes held", held)
	}
}
