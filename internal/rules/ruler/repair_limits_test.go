package ruler

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/suite"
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

func TestKnownAnAlertSeesARunningTotalFallIfItsRepairTakesOverFiveMinutes(t *testing.T) {
	suite.Large(t)
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.sendLoad("prompt", 1, -time.Minute, time.Hour)
		g.load(`groups:
- {name: total, interval: 5s, rules: [{record: spent, expr: "(spent or vector(0)) + sum(load)"}]}
- {name: reader, interval: 10s, rules: [{alert: Fell, expr: "resets(spent[1h]) > 0"}]}`)
		time.Sleep(10 * time.Minute)
		g.sendLoad("late", 1, -11*time.Minute, time.Hour)
		g.inflict(faults{putTakes: 2500 * time.Millisecond}, 6*time.Minute) // Each time of the repair takes a save.
		var falsePage error
		if g.firings("Fell") > 0 {
			falsePage = errors.New("it has fired, though the total only rises")
		}
		knownbug.Open(t, "running-total-falls-in-repair", falsePage)
	})
}

func TestKnownAlertsInALoopOfShortIntervalsCanMissASample(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		file := `groups: [{name: source, interval: 8s, rules: [{record: n, expr: count(ALERTS) or vector(0)}]}`
		for i := range 6 {
			file += fmt.Sprintf(`, {name: r%d, interval: 3s, rules: [{alert: On, expr: "last_over_time(n[8s])", labels: {i: "%[1]d"}}]}`, i)
		}
		g.loadAsWritten(file + "]")
		time.Sleep(2 * time.Minute)
		require.NotEmpty(t, g.notices("On"))
		var flapping error
		if g.firings("On") > 6 {
			flapping = errors.New("alerts have ended and fired again, though their condition always held")
		}
		knownbug.Open(t, "loop-slack-resolves-alerts", flapping)
	})
}

func TestKnownAnAlertOnARunningTotalFallsBehindBesideASenderThatLags(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		const lag, every = 90 * time.Second, 5 * time.Second
		g.sendLoad("prompt", 1, -time.Minute, time.Hour)
		g.loadAsWritten(`groups:
- {name: total, interval: 5s, rules: [{record: spent, expr: "(spent or vector(0)) + sum(count_over_time(load[10s]))"}]}
- {name: reader, interval: 5s, rules: [{alert: Fell, expr: "resets(spent[5m]) > 0"}]}`)
		time.Sleep(time.Minute)
		var behind time.Duration
		for range 6 * time.Minute / every {
			g.sendLoad("late", 1, -lag, -lag+every-time.Millisecond)
			time.Sleep(every)
			behind = max(behind, time.Since(time.UnixMilli(g.state("Fell").Done)))
		}
		var late error
		if behind > time.Minute {
			late = fmt.Errorf("the alert was %v behind", behind)
		}
		knownbug.Open(t, "loop-repair-holds-alerts", late)
	})
}
