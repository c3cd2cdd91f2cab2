package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASlowLinkDoesNotMoveTheRulesClock(t *testing.T) {
	const took = 900 * time.Millisecond
	began := time.Unix(1_800_000_000, 0)
	for _, c := range []struct {
		name          string
		reading, want time.Duration // after began
	}{
		{"the request was held", took, 0},
		{"the reply was held", 0, 0},
		{"the node is ahead", time.Hour, time.Hour - took},
		{"the node is behind", -time.Hour, -time.Hour},
	} {
		require.Equal(t, c.want, shownAt(began, took, began.Add(c.reading)).Sub(began), c.name)
	}
}
