package store_test

import (
	"fmt"
	"slices"
	"testing"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store/storetest"
)

// The second shard gets only what is above the floor, as the target of a move does.
func TestKnownAnExpiredSampleStillHidesTheStandbys(t *testing.T) {
	source, target := storetest.New(t), storetest.New(t)
	offer(source, "m", inTimeOrder(scrapes('a', 0, 300, 15), scrapes('b', 2, 602, 15))...)
	source.Sweep(301_000)
	offer(target, "m", scrapes('b', 302, 602, 15)...)
	var broken error
	if before, after := storedOf(t, source, "m").T, storedOf(t, target, "m").T; !slices.Equal(before, after) {
		broken = fmt.Errorf("equal stored samples show as %d and as %d", len(before), len(after))
	}
	knownbug.Open(t, "pair-near-floor-changes", broken)
}
