package demo

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/client"
)

func TestNarratorTellsOfPlansMovesAndFailures(t *testing.T) {
	var out strings.Builder
	n := newNarrator(&out)
	n.answered("sum(up)", 8*time.Millisecond, "exact", nil)
	n.planChanged(client.Plan{Summaries: []client.Summary{{ID: 1, Expr: "old"}}}, client.Plan{Version: 2, Summaries: []client.Summary{{ID: 2, Expr: "sum(up)"}}})
	n.answered("sum(up)", time.Millisecond, "summary", nil)
	n.answered("sum(up)", time.Millisecond, "summary", nil)
	n.answered("max(up)", time.Millisecond, "", errors.New("refused"))
	n.sayTally()
	for _, line := range []string{
		"plan 2: 1 summaries, 1 added and 1 removed", "+ sum(up)", "- old", "exact (8.0 ms) -> summary (1.0 ms): sum(up)",
		"4 panel queries:  50% summary,   0% mixed,  25% exact", `1 failed, the last with "refused"`,
	} {
		require.Equal(t, 1, strings.Count(out.String(), line), "%q in\n%s", line, &out)
	}
}
