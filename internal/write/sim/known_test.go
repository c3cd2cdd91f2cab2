package sim

import (
	"testing"

	"harborline.example/tidemark/internal/knownbug"
)

func TestDisksMayGoBackWhileNoGatewayRemembers(t *testing.T) {
	knownbug.Open(t, "k3-controllers-and-a-node-go-back", nodeAndControllersGoBack(t, 1, false).err)
	knownbug.Open(t, "all-disks-go-back-a-little", everyDiskGoesBack(t, 1, false).err)
}
