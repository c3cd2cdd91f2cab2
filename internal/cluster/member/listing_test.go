package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAMemberIsSureOfItsListingOnlyWhileItsHeartbeatsAreAnswered(t *testing.T) {
	var a Agent
	at := func(second int) time.Time { return time.Unix(int64(1000+second), 0) }
	beat := func(sent, answered int) { a.listing.Store(a.listing.Load().renewed(at(sent), at(answered))) }
	requireSince := func(now, want int) {
		t.Helper()
		since, listed := a.ListedSince(at(now))
		require.True(t, listed)
		require.Equal(t, at(want), since)
	}
	requireUnsure := func(now int) {
		t.Helper()
		_, listed := a.ListedSince(at(now))
		require.False(t, listed)
	}

	requireUnsure(0)
	beat(0, 1)
	beat(1, 2)
	requireSince(4, 1)
	requireUnsure(5)

	beat(2, 60) // The process was paused before it read the reply.
	requireUnsure(60)
	beat(60, 61) // It may have been out of the map meanwhile.
	requireSince(62, 61)
}
