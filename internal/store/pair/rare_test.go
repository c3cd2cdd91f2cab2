package pair_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"harborline.example/tidemark/internal/store/pair"
)

// In these worlds a shuffled backlog is by chance evenly spaced, or many replicas fail at once.
func TestRareWorldsKeepTheInvariants(t *testing.T) {
	for _, seed := range []uint64{1202, 1724, 2355, 6202, 6322, 6822, 7662, 7780} {
		assert.NoError(t, worldOf(seed).check(pair.New, seed), "seed %d", seed)
	}
}
