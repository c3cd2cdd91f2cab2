package operate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// Prometheus drops a batch that is refused, with the samples of all other targets in it.
func TestADefaultBatchOfTheLongestSeriesIsStored(t *testing.T) {
	rig.Parallel(t)
	c, now := rig.Up(t, t.TempDir(), "--nodes", "1", "--memory", "24GiB", "--shards", "16"), rig.Now(minute)
	long := strings.Repeat("x", 16_000)
	all := make([]promql.Series, 2000)
	for i := range all {
		all[i].Metric = labels.FromStrings("__name__", "long", "a", long, "b", long, "c", long, "d", long, "n", fmt.Sprint(i))
		all[i].Floats = []promql.FPoint{{T: now, F: 1}}
	}
	c.Write(all...)
	require.Equal(t, []float64{2000}, c.Ask(rig.Query{Expr: "count(long)", End: now}).Values())
}
