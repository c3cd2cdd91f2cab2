package operate

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

func TestAControllerWithAnotherSecretIsNotReadyAndRaisesAnAlert(t *testing.T) {
	m := watch(t, rig.Options{Controllers: 3, Nodes: 1, Env: []string{"TIDEMARK_SECRET=" + strings.Repeat("s", 32)}})
	rig.Until(t, "no controller is out", func() bool { return !m.firing("TidemarkControllerOut") })
	stranger := m.Controllers[2]
	stranger.Kill()
	stranger.Env = append(slices.Clone(stranger.Env), "TIDEMARK_SECRET="+strings.Repeat("x", 32))
	require.NoError(t, stranger.Start())
	m.await(nil, "TidemarkControllerOut")
	time.Sleep(2 * time.Second) // It is never ready before its first round of greetings.
	rig.Until(t, "it is not ready", func() bool { return m.At(stranger.HTTP).Get("/-/ready").Code == http.StatusServiceUnavailable })
}
