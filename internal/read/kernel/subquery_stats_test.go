package kernel_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/kernel"
	"harborline.example/tidemark/internal/read/leaf"
)

// The stats of a series' samples say nothing of the values of a subquery over them.
func TestASubqueryTakesNoStats(t *testing.T) {
	for series, want := range map[string]bool{"count_over_time(_[7m])": true, "count_over_time(rate(_[2m])[5m:1m])": false} {
		p, err := kernel.Compile(leaf.New(leaf.Leaf{Series: series, Reach: 420_000}))
		require.NoError(t, err)
		require.Equal(t, want, p.TakesStats(), series)
	}
}
