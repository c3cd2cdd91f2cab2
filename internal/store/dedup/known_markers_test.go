package dedup

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
)

// vmagent stamps a stale marker with the clock's time, and the samples of that scrape with the scheduled time.
// a sees the change at 181 s. b is killed before it does.
func TestKnownAMarkerOffItsScrapesTimeHandsNothingOver(t *testing.T) {
	a := strings.Repeat("1", 12) + strings.Repeat("2", 18)
	w := changing{every: 15_000, offsets: []int64{1000, 9000}, seen: []string{a, a[:12] + "RRRR" + a[16:]}}
	seriesAt := func(at, skew int64) (count int) {
		kin := w.sentBy(never)
		kin[0][0].T[12] += skew
		for i, markers := range markersOfKin(kin, false) {
			live := false
			for _, one := range splitRuns(MoveMarkers(new(Chooser).Choose(kin[i:i+1], false)[0], kin[i], markers)) {
				if one.timeIn(kin[i]) <= at {
					live = one.Delay == 0 && !math.IsNaN(kin[i][one.Stream].V[one.From])
				}
			}
			if live {
				count++
			}
		}
		return count
	}
	require.Equal(t, 1, seriesAt(191_000, 0))
	var broken error
	if count := seriesAt(191_000, 3); count != 1 {
		broken = fmt.Errorf("%d series show 10 s after the change", count)
	}
	knownbug.Open(t, "pair-marker-off-its-scrape", broken)
}
