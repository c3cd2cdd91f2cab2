package upgrade

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/level"
)

// Among several tenants, each gateway is the home of some, and asks the other about the rest.
func TestAQuotaLosesNothingAndHoldsARunawayDuringARoll(t *testing.T) {
	const quota, tenants = 20, 6
	c := rig.Start(t, rig.Options{Program: cmp.Or(*previous, rig.Program()), Nodes: 1, Gateways: 2})
	at := rig.Now(rig.Second)
	send := func(tenant rig.Client, metric string, from, n int, v float64) (reply rig.Reply) {
		var series []promql.Series
		for id := from; id < from+n; id++ {
			series = append(series, rig.Series(fmt.Sprintf(`%s{id="%d",instance="a",job="j"}`, metric, id), at, at, 1, func(int) float64 { return v }))
		}
		rig.Until(t, "a write is taken or rejected", func() bool {
			reply = tenant.TryWrite(series...)
			return reply.Code >= http.StatusOK && reply.Code < http.StatusInternalServerError
		})
		return reply
	}
	for step, member := range append(c.Nodes, c.Gateways...) {
		member.Args[0] = rig.Program()
		c.Restart(member)
		c.AwaitWhole()
		for i := range tenants {
			name := fmt.Sprintf("t%d-%d", step, i)
			require.Zero(t, c.Run("tenants", "set", name, "--series", fmt.Sprint(quota)).Code)
			one, other := c.Of(name).At(c.Gateways[i%2].HTTP), c.Of(name).At(c.Gateways[1-i%2].HTTP)
			at = rig.Now(1)
			require.Equal(t, http.StatusNoContent, send(one, "m", 0, quota, 1).Code)
			at += rig.Second // A label changes, and the markers come last.
			reply := send(other, "m", quota, quota, 1)
			require.Equal(t, http.StatusNoContent, reply.Code, "%s: %s", name, reply.Body)
			require.Equal(t, http.StatusNoContent, send(other, "m", 0, quota, math.Float64frombits(value.StaleNaN)).Code)

			reply = send(one, "runaway", 0, 10*quota, 1)
			require.Equal(t, http.StatusBadRequest, reply.Code, "%s: %s", name, reply.Body)
			// A gateway of 0.5.0 names no metric to the home, so its runaway also gets the further quarter.
			require.LessOrEqual(t, one.Ask(rig.Query{Expr: `count({job="j"})`, End: at}).Values()[0], 2.25*quota, name)
		}
	}
	if *previous != "" && c.Status().Reached < level.Grown {
		require.Contains(t, c.Run("tenants", "set", "--default", "--series", "1").Err, "upgrade finalize")
		require.Contains(t, c.Run("tenants", "set", "shop", "--promote-all-resource-attributes").Err, "upgrade finalize")
		require.Contains(t, c.Run("drop", "add", "runaway", "--yes").Err, "upgrade finalize")
		require.Contains(t, c.Run("queries", "block", "runaway").Err, "upgrade finalize")
	}
}
