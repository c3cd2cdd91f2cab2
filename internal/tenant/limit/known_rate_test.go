package limit

import (
	"errors"
	"testing"
	"time"

	"harborline.example/tidemark/internal/knownbug"
)

func TestKnownRecordedSamplesTakeNothingOfATenantsRate(t *testing.T) {
	const rate = 1000
	var r Rates
	broken := errors.New("the tenant stores twice its quota, and no sender waits")
	for second := range int64(600) {
		now := time.Unix(1+second, 0)
		r.SpendSavings("a", rate, rate, now)
		r.Spend("a", rate, rate, now)
		if r.Wait("a", rate, now) > 0 {
			broken = nil
		}
	}
	knownbug.Open(t, "backfill-shuts-out-senders", broken)
}
