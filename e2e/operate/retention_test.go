package operate

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// Were it to fall back to 15 days, a replaced controller would delete a longer history. A short retention shows the
// same thing sooner: under the default its floor would stand still.
func TestControllerWithoutTheFlagKeepsTheClustersRetention(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Flags: map[string][]string{"controller": {"--retention", "100s"}}})
	rig.Until(t, "retention has a floor", func() bool { return c.Status().Floor > 0 })
	controller := c.Controllers[0]
	flag := slices.Index(controller.Args, "--retention")
	require.Positive(t, flag)
	controller.Args = slices.Delete(controller.Args, flag, flag+2)
	c.Restart(controller)
	before := c.Status().Floor
	rig.Until(t, "the floor moves on", func() bool { return c.Status().Floor > before })
}
