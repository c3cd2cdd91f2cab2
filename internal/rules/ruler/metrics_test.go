package ruler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASlowRuleCountsAsFailingBetweenItsEvaluations(t *testing.T) {
	scenario(t, "{record: good, expr: vector(1)}", func(t *testing.T, g *gateway) {
		const twoSeries = `vector(1) or label_replace(vector(1), "a", "b", "", "")`
		load := func(expr string) {
			g.load("groups: [{name: slow, interval: 5m, limit: 1, rules: [{record: r, expr: '" + expr + "'}]}]")
			time.Sleep(6 * time.Minute)
		}
		load(twoSeries)
		for range 12 {
			require.EqualValues(t, 1, g.ruler.failing())
			time.Sleep(30 * time.Second)
		}
		load("vector(1)")
		require.Zero(t, g.ruler.failing())
	})
}
