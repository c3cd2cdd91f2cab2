package operate

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/knownbug"
)

func TestKnownAnIntactSeriesHidesAReplacedOneFromARestore(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Shards: 1, Spread: 1})
	end, saved := rig.Now(minute), filepath.Join(t.TempDir(), "backup")
	all := []promql.Series{unnamedScrapes(end, second)}
	for i := range 200 { // so that every lane compares one of these before m
		all = append(all, rig.Series(fmt.Sprintf(`intact{i="%d"}`, i), end-10*minute+second, end, minute, one))
	}
	c.Write(all...)
	mustRun(c.Client, "backup", saved)
	mustRun(c.Client, "delete", "m", "--yes")
	c.Write(unnamedScrapes(end, 5*second))
	mustRun(c.Client, "restore", saved)
	counts := c.Ask(rig.Query{Expr: "count_over_time(m[1h])", End: end}).Values()
	require.Len(t, counts, 1)
	var broken error
	if counts[0] != 10 {
		broken = fmt.Errorf("10 scrapes show as %v samples", counts[0])
	}
	knownbug.Open(t, "restore-misses-replaced-series", broken)
}
