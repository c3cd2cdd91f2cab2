package e2e

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/knownbug"
)

// The node takes the missing controller for a stop of the whole cluster.
func TestAStopIsNotHeldBackWithNoController(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	c.Controllers[0].Kill()
	c.Nodes[0].Kill()
	stopping := c.Nodes[1]
	stopping.Signal(syscall.SIGTERM)
	rig.Until(t, "it has gone on waiting, or has ended", func() bool {
		return stopping.Exited() || strings.Count(stopping.Log(), "serving on until") > 2
	})
	var broken error
	if stopping.Exited() {
		broken = errors.New("it has left its shards with one copy")
	}
	knownbug.Limit(t, "stop-with-no-controller", broken)
}
