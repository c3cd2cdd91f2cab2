package demand

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
)

// The two instants look like one rule with a delay, whose times move on.
func TestKnownAnInstantBesideAnotherGetsNoNextWindow(t *testing.T) {
	o := missOf("pallets")
	delta := plan.Empty().Next(noon)
	o.Summary = delta.Add(plan.Empty(), o.Leaf, plan.Window{Lag: 2 * hour}, "")
	p, err := plan.Empty().Apply(delta)
	require.NoError(t, err)
	var now int64
	table := New(Config{Plan: func() *plan.Plan { return p }, Now: func() time.Time { return time.UnixMilli(now) }})
	getsNextWindow := func(at int64) bool {
		now = at + 2*hour + 55*second
		o.Grid = leaf.Instant(at)
		o.Request = o.Grid
		table.Record(o)
		return slices.ContainsFunc(table.Digest().Needs, func(n *Need) bool { return n.Window.Until != 0 })
	}

	require.True(t, getsNextWindow(noon))
	var broken error
	if !getsNextWindow(noon + 30*second) {
		broken = errors.New("the second instant is about to leave its window, and no other is asked for")
	}
	knownbug.Open(t, "aged-instant-misses-again", broken)
}
