package store_test

import (
	"fmt"
	"slices"
	"testing"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store/storetest"
)

// Two series of a target have the same scrapes, but the writer's samples of the second come much later, or never.
func TestKnownATargetsSeriesDifferWhereTheWritersSamplesOfOneNeverCame(t *testing.T) {
	a, b := func(to int64) []scraped { return scrapes('a', 0, to, 15) }, scrapes('b', 8, 900, 15)
	for name, c := range map[string]struct{ first, second []scraped }{
		"it dies in the middle of a scrape": {a(150), a(135)},
		"one queue stalls for six minutes":  {a(900), slices.Concat(a(135), heldUntil(510, a(900)[10:]))},
	} {
		t.Run(name, func(t *testing.T) {
			sh := storetest.New(t)
			watched(sh, "m_bucket", 900, c.first, b)
			watched(sh, "m_count", 900, c.second, b)
			var err error
			if x, y := storedOf(t, sh, "m_bucket").T, storedOf(t, sh, "m_count").T; !slices.Equal(x, y) {
				err = fmt.Errorf("one has samples at %v, and the other at %v", x, y)
			}
			knownbug.Open(t, "k7-pair-mixes-replicas", err)
		})
	}
}
