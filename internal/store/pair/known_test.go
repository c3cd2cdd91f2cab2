package pair_test

import (
	"errors"
	"fmt"
	"testing"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store/pair"
)

// In the first two worlds both replicas miss scrapes. In the others a backlog spans a new interval, or follows a deletion.
func TestKnownTheIntervalIsMisjudged(t *testing.T) {
	for _, seed := range []uint64{1174, 2452, 2073, 1069, 252} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			var errs []error
			w := worldOf(seed)
			for series := range targetSeries {
				sh, err := w.play(pair.New, series, nil)
				if err != nil {
					t.Fatal(err)
				}
				errs = append(errs, w.checkInTheEnd(sh, series))
			}
			knownbug.Open(t, "pair-interval-misjudged", errors.Join(errs...))
		})
	}
}
