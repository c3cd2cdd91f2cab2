package operate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/knownbug"
)

// lateAndOther returns a folder with two blocks of one replica, which has 121 samples on time and 30 late ones among them.
func lateAndOther(t *testing.T, end int64) (dir, late, other string) {
	dir, one := t.TempDir(), func(int) float64 { return 1 }
	late = thanosBlock(t, dir, `{"labels":{"__out_of_order__":"true","__replica__":"a"}}`, rig.Series("m", end-30*minute+5*second, end, minute, one))
	other = thanosBlock(t, dir, `{"labels":{"__replica__":"a"}}`, rig.Series("m", end-30*minute, end, 15*second, one))
	return dir, late, other
}

func TestALateBlockThatPassesForAnotherReplicasFailsUntilItComesWithTheOthers(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	dir, late, other := lateAndOther(t, end)
	load(c.Client, 0, "import", other)
	_, said := load(c.Client, 1, "import", late)
	require.Contains(t, said, "in one command")
	load(c.Client, 0, "import", dir)
	require.Equal(t, []float64{151}, c.Ask(rig.Query{Expr: "count_over_time(m[1h])", End: end}).Values())
}

func TestKnownALateBlockThatIsImportedFirstPassesForAnotherReplicas(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	_, late, other := lateAndOther(t, end)
	load(c.Client, 0, "import", late)
	load(c.Client, 0, "import", other)
	var err error
	if got := c.Ask(rig.Query{Expr: "count_over_time(m[1h])", End: end}).Values(); got[0] != 151 {
		err = fmt.Errorf("%v of 151 samples are stored", got[0])
	}
	knownbug.Open(t, "import-late-block-named", err)
}
