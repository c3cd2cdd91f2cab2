package serve

import (
	"context"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/scan"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
)

// newNode's clean-up demands that the memory and the cores are given back.
func TestAPanicFailsOnlyItsLeaf(t *testing.T) {
	reg := prometheus.NewRegistry()
	n, good := newNode(t, 5, Config{Registerer: reg}), readOf(rateBy(leaf.Sum))
	n.summary = func(context.Context, *partial.Table, *store.Shard, *shardapi.Attest) (scan.Cost, error) {
		panic("in a worker")
	}
	inWorker, outside := good, good
	inWorker.Summary, outside.Shards = 1, []shardapi.Ask{{ID: cluster.ShardID(len(n.shards))}}
	answers := n.ask(t, sched.Fresh, inWorker, outside, good)
	require.EqualError(t, answers[0].Err, "internal error: in a worker")
	require.ErrorContains(t, answers[1].Err, "internal error: runtime error: index out of range")
	n.requireAnswer(t, good, answers[2], 0, 1, 2)
	require.NoError(t, testutil.GatherAndCompare(reg, strings.NewReader(`
# HELP tidemark_panics_total Bugs that failed some work and left the process running. The log has their stacks.
# TYPE tidemark_panics_total counter
tidemark_panics_total{work="read"} 2
`), "tidemark_panics_total"))
}
