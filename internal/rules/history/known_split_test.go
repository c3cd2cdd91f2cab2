package history

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
)

func TestKnownABackfillDoublesARangeThroughAnotherRule(t *testing.T) {
	const input = `{record: r, expr: "sum(x)"}`
	w := newWorld(t, "groups: [{name: g, rules: ["+input+`, {record: r2, expr: "r / 100"}, {record: r3, expr: "sum(avg_over_time(r2[30m]))"}]}]`)
	w.send("x", now-6*hour, now, steady(100))
	w.recordElsewhere(groupOf(input), "eu1", now-3*hour, now-hour)
	w.backfill(4 * hour)
	require.EqualValues(t, 1, w.sum("r3", now-2*hour))
	var broken error
	if most := w.sum("max_over_time(r3[4h])", now); most != 1 {
		broken = fmt.Errorf("the backfill has stored %v for 1", most)
	}
	knownbug.Open(t, "backfill-doubles-through-a-rule", broken)
}
