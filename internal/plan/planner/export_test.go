package planner

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/telemetry"
)

// Estimate lets the replay give every policy the sizes that the planner expects.
var Estimate = estimate

// Tell sends a node's report, and its answer to any question. It returns the number of holdings that were asked for.
func Tell(t testing.TB, pl *Planner, node cluster.ID, rep telemetry.Report, held []plan.Holding) int {
	from := cluster.Member{ID: node, Role: cluster.Node}
	question := pl.Observe(from, rep.Encode())
	if question == nil {
		return 0
	}
	census, err := telemetry.DecodeCensus(question)
	require.NoError(t, err)
	answer := telemetry.Report{Budget: rep.Budget, Used: rep.Used}
	answer.Answer(census, slices.Clone(held))
	require.Nil(t, pl.Observe(from, answer.Encode()))
	return len(answer.Holdings)
}
