package limit

import (
	"errors"
	"testing"
	"time"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/knownbug"
)

// TestOnlyTheExcessOfLateSeriesLosesItsPlace is the same with no restart.
func TestKnownAGatewaysRestartLetsLateSeriesStayPastTheQuota(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, late := withLateSeries(t)
		c.home.ledgers.Clear()
		var broken error
		if len(c.goOn(t, late, 0, onProbationFor+time.Minute).Refused) == 0 {
			broken = errors.New("14 series go on under a quota of 10")
		}
		knownbug.Open(t, "late-series-pass-the-quota", broken)
	})
}

// TestTheBenefitOfDoubtReturnsOnceAfterARunaway is the same with a pause.
func TestKnownALabelChangeJustAfterARunawayLosesSamples(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := withEndedRunaway(t)
		c.change(func() { c.overdue = 7 })
		var broken error
		if c.write(t, 10, 13, 7) > 0 {
			broken = errors.New("some of 7 series that replace 7 are refused under a quota of 10")
		}
		knownbug.Open(t, "label-change-after-runaway-loses", broken)
	})
}
