package ruler

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/rules/alert"
	"harborline.example/tidemark/internal/rules/eval"
)

func TestKnownAPendingAlertFiresOnTheLastSampleBeforeALongSilence(t *testing.T) {
	scenario(t, highForLong, func(t *testing.T, g *gateway) {
		g.sendThrough("b").pause(91 * time.Second)
		g.send("errors", 0, -90*time.Second, time.Hour)
		time.Sleep(time.Minute)
		var falsePage error
		if g.firings("High") > 0 {
			falsePage = errors.New("it has fired, though its condition never held for long enough")
		}
		knownbug.Open(t, "silent-gateway-fires-pending-alert", falsePage)
	})
}

func TestKnownASmallGatewayHoldsFewerAlertsThanARuleMayHave(t *testing.T) {
	var broken error
	if !newAlertBudget(256<<20).reserve(alertAccount{}, 1, eval.MaxAlerts*alert.Alert{}.Bytes()) {
		broken = errors.New("100,000 alerts do not fit")
	}
	knownbug.Open(t, "alert-storm-kills-gateways", broken)
}

func TestKnownAHoleAmongManySeriesDelaysTheOthersAlerts(t *testing.T) {
	scenario(t, `{alert: High, expr: errors > 0, for: 110s}`, func(t *testing.T, g *gateway) {
		g.sendOfPod("errors", "whole", 1, 0, time.Hour)
		g = g.restartWhilePending("b")
		g.send("errors", 1, -15*time.Second, time.Hour)
		g.inflict(faults{tooLarge: "max_over_time((time()"}, 30*time.Second)
		var late error
		if g.firings("High") == 0 {
			late = errors.New("the alert of a series without a hole has not fired")
		}
		knownbug.Open(t, "hole-fires-pending-alert", late)
	})
}

func TestKnownAlertsOverManySeriesAreKeptForAnotherSendersFault(t *testing.T) {
	scenario(t, `{alert: High, expr: load > 0}`, func(t *testing.T, g *gateway) {
		g.sendLoad("steady", 1, -time.Minute, 70*time.Second)
		g.sendLoad("steady", 0, 70*time.Second, time.Hour)
		go g.sendThrough("b").kill()
		g.inflict(faults{tooLarge: " unless "}, 40*time.Second)
		require.Equal(t, 1, g.firings("High"))
		var late error
		if len(g.state("High").Alerts) > 0 {
			late = errors.New("the alert stays, though its series lacks no sample")
		}
		knownbug.Open(t, "young-series-pass-for-not-due", late)
	})
}

func TestKnownAnEditBetweenTwoOwnersTakesThePastUntilTheUpgradeIsFinalized(t *testing.T) {
	scenarioAt(t, level.Mended, `{record: n, expr: vector(1)}`, func(t *testing.T, g *gateway) {
		time.Sleep(time.Minute)
		g.kill()
		time.Sleep(time.Minute)
		g.editor().load(groupOf("g", `{record: n, expr: vector(2)}`))
		g = g.start("b", 0, nil)
		time.Sleep(time.Minute)
		require.True(t, g.isLive("count_over_time(n[2m] offset 1m) == 12"))
		require.True(t, g.isLive("n == 2"))
		var broken error
		if g.isLive("max_over_time(n[2m] offset 1m) == 2") {
			broken = errors.New("the new text has evaluated times before it was loaded")
		}
		knownbug.Open(t, "edit-takes-the-past-before-finalize", broken)
	})
}
