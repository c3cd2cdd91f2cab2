package planner_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/plan/planner"
)

// Whatever command is accepted must make a version that members can read.
func FuzzCommand(f *testing.F) {
	l := leaf.New(leaf.Leaf{Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")}, Series: "_", Reach: 1})
	shapes := []planner.Shape{{Leaf: []byte(l.Key()), Window: plan.Window{Step: 1000, Span: 60_000}}}
	for _, op := range []planner.Op{planner.OpReport, planner.OpPin, planner.OpForbid, planner.OpFreeze} {
		seed, err := json.Marshal(planner.Command{Op: op, Queries: []planner.Query{{Shapes: shapes}}})
		require.NoError(f, err)
		f.Add(seed)
	}
	fleet := plan.Fleet{Map: &cluster.Map{Layout: placement.Layout{Shards: 1, Spread: 1}, Shards: make([]cluster.Shard, 1)}}
	f.Fuzz(func(t *testing.T, command []byte) {
		now := time.Unix(1_700_000_000, 0)
		pl := planner.New(planner.Config{Now: func() time.Time { return now }})
		if _, err := pl.Ask(command, plan.Empty(), fleet); err != nil {
			return
		}
		if d, ok := pl.Round(now.Add(time.Minute), plan.Empty(), fleet); ok {
			d, err := plan.DecodeDelta(d.Encode())
			require.NoError(t, err)
			_, err = plan.Empty().Apply(d)
			require.NoError(t, err)
		}
	})
}
