package store_test

import (
	"fmt"
	"slices"
	"testing"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestABacklogUndoesAFalseOutage(t *testing.T) {
	sh := storetest.New(t)
	writer := slices.Concat(valued(1, scrapes('a', 0, 44, 4)), valued(0, scrapes('a', 48, 76, 4)), valued(1, scrapes('a', 80, 100, 4)))
	watched(sh, "up", 110, writer, valued(1, scrapes('b', 1, 25, 4)), heldUntil(78, valued(1, scrapes('b', 29, 101, 4))))
	var err error
	if up := storedOf(t, sh, "up").V; slices.Contains(up, 0) {
		err = fmt.Errorf("the standby always had the target, but up is %v", up)
	}
	knownbug.Open(t, "pair-false-downtime", err)
}

// Two series of a target have the same scrapes, and the writer's samples of the second come a little later.
func TestATargetsSeriesAgreeAtEveryScrape(t *testing.T) {
	a, b := func() []scraped { return scrapes('a', 0, 300, 15) }, func(offset int64) []scraped { return scrapes('b', offset, 300, 15) }
	for name, c := range map[string]struct{ a, b []scraped }{
		"a new target":   {slices.Concat(heldUntil(4, a()[:1]), a()[1:]), b(2)},
		"a stall":        {slices.Concat(a()[:5], heldUntil(85, a()[5:])), b(8)},
		"uneven scrapes": {slices.Concat(a()[:5], delayed(7, a()[5:6]), a()[6:]), b(6)},
	} {
		t.Run(name, func(t *testing.T) {
			sh := storetest.New(t)
			watched(sh, "m_bucket", 300, a(), c.b)
			watched(sh, "m_count", 300, c.a, c.b)
			var err error
			if x, y := storedOf(t, sh, "m_bucket").T, storedOf(t, sh, "m_count").T; !slices.Equal(x, y) {
				err = fmt.Errorf("one has samples at %v, and the other at %v", x, y)
			}
			knownbug.Open(t, "k7-pair-mixes-replicas", err)
		})
	}
}
