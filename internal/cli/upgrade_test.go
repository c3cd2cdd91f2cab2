package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUpgradeOffersNoWayBackToAReleaseWithoutLevels(t *testing.T) {
	var out strings.Builder
	s := newSheet(&out)
	upgradeReport{State: upgradeRolling, Level: 2, Members: []upgradeMember{{ID: "forgotten"}}}.print(s)
	require.NoError(t, s.Flush())
	require.Contains(t, out.String(), "cannot go back")
}
