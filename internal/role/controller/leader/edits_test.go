package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/feed"
)

func TestAControllerWithoutAVoteIsNoPartOfTheMajorityThatMustRemain(t *testing.T) {
	now := time.Now()
	l := New(Config{}, now, feed.Empty(), 0, nil)
	for _, id := range []cluster.ID{"a", "b", "new"} {
		l.Controller(now, Colleague{Member: cluster.Member{ID: id, Role: cluster.Controller}})
	}
	seats := []cluster.ID{"a", "b", "dead", "new"}
	voters := seats[:3]
	require.ErrorContains(t, l.MayUnseat(now, seats, voters, "b"), "only 1 of 2")
	require.NoError(t, l.MayUnseat(now, seats, voters, "dead"))
	require.NoError(t, l.MayUnseat(now, seats, voters, "new"))
	require.NoError(t, l.MayUnseat(now, seats, seats, "b"))
}
