package operate

import (
	"net/http"
	"net/url"
	"slices"
	"testing"
	"time"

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

func TestOnlyTheCommandLowersTheRetention(t *testing.T) {
	rig.Parallel(t)
	const hour, day = 3_600_000, 24 * 3_600_000
	c := rig.Start(t, rig.Options{})
	now := rig.Now(hour)
	c.Write(rig.Series("history", now-25*hour, now, hour, func(int) float64 { return 1 }))
	all := rig.Query{Expr: `history`, Start: now - 25*hour, End: now, Step: hour}
	restartWith := func(flag string, ms int64) {
		c.Controllers[0].Args = append(c.Controllers[0].Args, "--retention", flag)
		c.Restart(c.Controllers[0])
		rig.Until(t, "the flag is in the map", func() bool { return c.Status().Members[0].RetentionFlag == ms })
	}
	untouched := func(retention int64) {
		t.Helper()
		st := c.Status()
		require.Equal(t, retention, st.Retention)
		require.Less(t, st.Floor, now-14*day)
		require.Len(t, c.Check(all).Values(), 26)
	}

	restartWith("6m", 6*60_000)
	untouched(15 * day)
	require.Contains(t, c.Run("status").Out, "6 minutes, has no effect")
	restartWith("30d", 30*day)
	untouched(30 * day)

	asked := c.Run("retention", "6m")
	require.Equal(t, 2, asked.Code)
	require.Contains(t, asked.Err, "from 30 days to 6 minutes would delete all samples from")
	require.Equal(t, http.StatusBadRequest, c.Post("/api/v1/admin/retention", url.Values{"retention": {"6m"}}).Code)
	require.Zero(t, c.Status().Lowering)

	require.Contains(t, c.Run("retention", "6m", "--yes").Out, "falls to 6 minutes")
	restartWith("30d", 30*day)
	require.InDelta(t, time.Now().UnixMilli()+day, c.Status().Lowering.Due, hour)
	untouched(30 * day)
	rig.Until(t, "the lowering is undone", func() bool { return c.Run("retention", "--undo").Code == 0 })
	require.Zero(t, c.Status().Lowering)
	untouched(30 * day)
}
