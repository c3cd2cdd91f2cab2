package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/tenant"
)

func TestOneLoadHoldsATenant(t *testing.T) {
	var table Table
	for i, x := range []struct {
		second  int64
		holder  string
		step    Step
		tenants tenant.Scope
		granted bool
	}{
		{0, "a", Take, "shop", true},
		{0, "a", Take, "shop", true}, // sent again
		{1, "b", Take, "shop", false},
		{1, "b", Take, tenant.All, false},
		{1, "c", Take, tenant.Default.Scope(), true},
		{1, "b", Take, tenant.Default.Scope(), false},
		{60, "a", Renew, "shop", true}, // late, but nobody has come between
		{70, "b", Take, "shop", false},
		{80, "b", Take, tenant.All, true},
		{80, "d", Take, "other", false},
		{81, "b", Release, tenant.All, true},
		{82, "a", Renew, "shop", false},
		{9000, "e", Take, "shop", true}, // by a wrong clock
		{83, "f", Take, "shop", true},
	} {
		var granted bool
		table, granted = table.Apply(x.step, Lease{x.holder, x.tenants, time.Unix(x.second, 0)})
		require.Equal(t, x.granted, granted, "step %d", i)
	}
}
