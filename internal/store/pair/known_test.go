package pair_test

import (
	"fmt"
	"testing"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store/pair"
)

// These are the worlds among the first 8,000 in which the rule breaks an invariant.
func TestRareWorldsKeepTheInvariants(t *testing.T) {
	for _, seed := range []uint64{6202, 6322, 7662, 7780} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			knownbug.Open(t, "pair-rare-worlds", worldOf(seed).check(pair.New, seed))
		})
	}
}
