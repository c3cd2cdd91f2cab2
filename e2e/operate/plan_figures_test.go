package operate

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/cluster"
)

func TestThePlanHasItsFiguresWithoutAController(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Gateways: 2})
	q := rig.Query{Expr: "sum(m)", Start: rig.Now(second) - 60*second, End: rig.Now(second), Step: second}
	c.Write(promql.Series{Metric: labels.FromStrings("__name__", "m"), Floats: []promql.FPoint{{T: q.Start, F: 1}}})
	c.Pin(q)
	c.At(c.Gateways[1].HTTP).Await("summary", q)
	rig.Until(t, "the leader has the figures", func() bool {
		s := c.Plan().Summaries[0]
		return s.Coverage.State == "serving" && s.Bytes > 0 && s.Hits >= 2
	})
	before := c.Plan()
	c.Controllers[0].Kill()
	c.At(c.Gateways[1].HTTP).On("summary", q)

	rep := c.Plan()
	require.True(t, rep.Surveyed)
	require.Empty(t, rep.Silent)
	require.Len(t, rep.Summaries, 1)
	s := rep.Summaries[0]
	require.Equal(t, []any{"serving", 1.0}, []any{s.Coverage.State, s.Coverage.Fraction})
	require.Positive(t, s.Bytes)
	require.Greater(t, s.Hits, before.Summaries[0].Hits)
	require.Equal(t, before.Budget.Bytes, rep.Budget.Bytes)

	c.Gateways[1].Kill()
	rig.Until(t, "the gateway is missed", func() bool { return len(c.Plan().Silent) > 0 })
	require.Equal(t, []cluster.ID{cluster.ID(c.Gateways[1].ID)}, c.Plan().Silent)
}
