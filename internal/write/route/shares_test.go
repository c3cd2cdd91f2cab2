package route

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/tenant"
)

func TestOnlyTheTenantWithMoreThanItsShareIsRefused(t *testing.T) {
	type megabytes = map[tenant.Scope]int64
	for name, c := range map[string]struct {
		inFlight megabytes
		slow     bool
		refused  []tenant.Scope
	}{
		"the default tenant alone":   {inFlight: megabytes{"": 100}, slow: true},
		"over half of the memory":    {inFlight: megabytes{"a": 60}, refused: []tenant.Scope{"a"}},
		"all of the memory":          {inFlight: megabytes{"": 95, "a": 5}, refused: []tenant.Scope{""}},
		"most of the quick writes":   {inFlight: megabytes{"a": 20, "b": 1}},
		"most of the slow writes":    {inFlight: megabytes{"a": 20, "b": 1}, slow: true, refused: []tenant.Scope{"a"}},
		"slow writes with no rival":  {inFlight: megabytes{"a": 20}, slow: true},
		"equal parts of slow writes": {inFlight: megabytes{"a": 20, "b": 20}, slow: true},
	} {
		w := &Writer{cfg: Config{Memory: 100 << 20}}
		w.shares.slow.Store(c.slow)
		for scope, size := range c.inFlight {
			w.shares.bytes.Add(scope, size<<20)
		}
		var refused []tenant.Scope
		for _, scope := range []tenant.Scope{"", "a", "b"} {
			if w.CheckShare(scope) != nil {
				refused = append(refused, scope)
			}
		}
		require.Equal(t, c.refused, refused, name)
	}
}
