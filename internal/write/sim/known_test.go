package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
)

func TestDisksMayGoBackWhileNoGatewayRemembers(t *testing.T) {
	knownbug.Open(t, "k3-controllers-and-a-node-go-back", nodeAndControllersGoBack(t, 1, false).err)
	knownbug.Open(t, "all-disks-go-back-a-little", everyDiskGoesBack(t, 1, false).err)
}

func TestANodeThatLosesPacketsIsLeftOutRatherThanItsPeers(t *testing.T) {
	s := healthyScene(t, 4)
	s.losePackets(s.a, time.Hour)
	var broken error
	for end := s.now + 3*time.Minute; s.now < end && s.err == nil; s.longestBacklog(time.Second) {
		if v := s.view(0); !v.Has("b") || !v.Has("c") {
			broken = fmt.Errorf("at %v the view is %v", s.now, v.InSync)
		}
	}
	require.NoError(t, s.err)
	knownbug.Open(t, "lossy-node-unreadies-gateways", broken)
}
