package ruler

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"
)

// restartWithMemory replaces a gateway with one of another size.
func (g *gateway) restartWithMemory(memory int64) *gateway {
	g.kill()
	g.memory = memory
	return g.start("b", 0, nil)
}

func longRule(name string) string {
	return fmt.Sprintf(`{record: %s, expr: "last_over_time(many[35s])", labels: {text: %s}}`, name, strings.Repeat("a", 10_000))
}

func TestAResultThatItsLabelsMakeTooLargeFailsAlone(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g = g.restartWithMemory(8 << 20)
		g.sendMany(200)
		g.load(groupOf("g", longRule("long")+`, {record: short, expr: many}`))
		time.Sleep(20 * time.Second)
		require.Contains(t, g.state("long").Error, "--memory")
		require.False(t, g.state("long").Stalled)
		require.False(t, g.isLive("long"))
		require.True(t, g.isLive("count(short) == 200"))
	})
}

func TestResultsThatDoNotFitTogetherTakeTurnsAndEndTheirSeries(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g = g.restartWithMemory(8 << 20)
		names := []string{"first", "second", "third"}
		g.load(groupOf("g", longRule(names[0])+", "+longRule(names[1])+", "+longRule(names[2])+`, {record: n, expr: "count(last_over_time(many[35s]))"}`))
		g.sendMany(70)
		var written int
		g.atNextWrite(func(all []promql.Series) { written = len(all) })
		require.Less(t, written, 2*70)
		time.Sleep(80 * time.Second)
		for _, name := range names {
			require.True(t, g.isLive(fmt.Sprintf("sum(count_over_time(%s[1h])) == sum(sum_over_time(n[1h]))", name)), name)
			require.False(t, g.isLive(name))
			require.Empty(t, g.state(name).Error)
		}
		g.kill()
		require.Zero(t, g.ruler.results.Used())
		require.Zero(t, g.ruler.lastResults.Used())
	})
}

func TestARuleWhoseSeriesAreNotKeptStillEndsThem(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g = g.restartWithMemory(8 << 20)
		g.load(groupOf("g", fmt.Sprintf(`{record: copy, expr: "last_over_time(many[25s])", labels: {text: %s}}`, strings.Repeat("a", 600))))
		g.sendMany(maxListed + 1)
		time.Sleep(15 * time.Second)
		require.True(t, g.isLive("count(copy) == 1001"))
		require.True(t, takeSeries(g.ruler.lastResults, g.ruler.lastResults.Most), "nothing is kept")
		time.Sleep(25 * time.Second)
		require.False(t, g.isLive("copy"))
	})
}
