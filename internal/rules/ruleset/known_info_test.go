package ruleset

import (
	"fmt"
	"slices"
	"testing"

	"harborline.example/tidemark/internal/knownbug"
)

func TestKnownARuleWithInfoCanWatchTheWrongTimes(t *testing.T) {
	for query, readAt := range map[string]int64{
		`info(f offset 1h - f)`:                    0,
		`info(f @ 100 - f)`:                        0,
		`info(max_over_time(f[10m:1m] offset 1h))`: -3_600_000,
	} {
		var broken error
		if !slices.ContainsFunc((&Rule{Query: query}).Windows(), func(w Window) bool {
			isOfInfo := fmt.Sprint(w.Matchers) == `[__name__="target_info"]`
			return isOfInfo && !w.Pinned && w.Start < readAt && readAt <= w.End
		}) {
			broken = fmt.Errorf("%s reads target_info at %d, and no window has that", query, readAt)
		}
		knownbug.Open(t, "info-rule-watches-wrong-times", broken)
	}
}
