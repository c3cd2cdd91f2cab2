package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/telemetry"
)

func TestANodeWithNoFigureYetIsChargedLikeItsPeer(t *testing.T) {
	c, u := newCensus(&cluster.Map{}), &usage{}
	c.counts[1] = &count{into: u}
	for node, h := range map[cluster.ID]plan.Holding{
		"measured": {ID: 1, Series: 1000, Upkeep: time.Second},
		"busy":     {ID: 1, Series: 1000},
		"empty":    {ID: 1},
	} {
		c.enter(node, telemetry.Report{Budget: telemetry.Budget{Upkeep: 15 * time.Second}, Holdings: []plan.Holding{h}})
	}
	c.close(time.Now())
	require.ElementsMatch(t, []load{{"measured", time.Second}, {"busy", time.Second}}, u.loads)
}
