package ruler

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
)

const twinTotals = `{record: spent, expr: 'sum by (pod) (load{pod="a"}) + (spent{pod="a"} or load{pod="a"} * 0)'},
  {record: spent, expr: 'sum by (pod) (load{pod="b"}) + (spent{pod="b"} or load{pod="b"} * 0)'}`

func TestTwinsThatEachReadThemselvesCountEachTimeOnce(t *testing.T) {
	scenario(t, twinTotals, func(t *testing.T, g *gateway) {
		g.sendLoad("a", 3, -time.Minute, time.Hour)
		g.sendLoad("b", 3, -time.Minute, time.Hour)
		time.Sleep(3 * time.Minute)
		require.NotEmpty(t, g.samples(`spent{pod="b"}`))
		for i, p := range g.samples(`spent{pod="b"}`) {
			require.EqualValues(t, 3*(i+1), p.F)
		}
	})
}

func TestKnownTwinsThatEachReadThemselvesGetNoRepair(t *testing.T) {
	scenario(t, twinTotals, func(t *testing.T, g *gateway) {
		g.sendLoad("a", 1, -time.Minute, time.Hour)
		time.Sleep(time.Minute)
		g.sendLoad("b", 1, -2*time.Minute, time.Hour)
		time.Sleep(3 * time.Minute)
		var lacking error
		if len(g.samples(`spent{pod="b"}`)) < len(g.samples(`spent{pod="a"}`)) {
			lacking = errors.New("the late sender's first minute is not recorded")
		}
		knownbug.Open(t, "twin-running-total-runs-away", lacking)
	})
}

func TestAResultThatIsTooLargeForOneOfSeveralPassesIsRepairedAlone(t *testing.T) {
	scenario(t, `{record: n, expr: sum(load)}`, func(t *testing.T, g *gateway) {
		g.sendLoad("a", 1, -time.Minute, time.Hour)
		g.inflict(faults{streamsAreLarge: true}, time.Minute)
		g.sendLoad("b", 4, -2*time.Minute, time.Hour)
		time.Sleep(2 * time.Minute)
		require.Greater(t, len(g.samples("n{}")), 15)
		for _, p := range g.samples("n{}") {
			require.EqualValues(t, 5, p.F)
		}
	})
}

func TestNoAlertSeesARunningTotalFallWhileItIsRepaired(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.start("b", 0, nil)
		g.sendLoad("prompt", 1, -time.Minute, time.Hour)
		g.sendLoad("late", 1, -time.Minute, 30*time.Second)
		g.loadAsWritten(`groups:
- {name: total, interval: 3s, rules: [{record: spent, expr: "(spent or vector(900)) + sum(count_over_time(load[5s]))"},
   {record: falls, expr: "resets(spent[4m])"}, {alert: Beside, expr: falls > 0}]}
- {name: direct, interval: 1s, rules: [{alert: Direct, expr: "resets(spent[4m]) > 0"}, {alert: Chained, expr: falls > 0}]}`)
		time.Sleep(100 * time.Second)
		g.sendLoad("late", 1, -70*time.Second, time.Hour)
		time.Sleep(2 * time.Minute)
		for i, p := range g.samples("spent{}") {
			require.EqualValues(t, 900+2*(i+1), p.F)
		}
		for _, name := range []string{"Beside", "Direct", "Chained"} {
			require.Empty(t, g.notices(name), name)
			require.WithinDuration(t, time.Now(), time.UnixMilli(g.state(name).Done), 20*time.Second, name)
		}
	})
}
