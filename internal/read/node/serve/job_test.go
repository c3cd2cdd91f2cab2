package serve

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/sched"
)

func TestAReadOfManyStepsIsStoppedNearItsLimit(t *testing.T) {
	const limit = 4 << 20
	n, rd := newNode(t, 300, Config{Memory: 2 * limit, Cores: sched.New(1)}), readOf(rateBy(leaf.None))
	rd.Grid = leaf.Between(0, hour, 360)
	q := n.newQuery(t.Context())
	defer q.held.release()
	require.NoError(t, q.begin(sched.Established, ""))
	defer q.worker.End()
	var held int64
	_, err := q.attested(rd.Shards, new(routing), func(sources []source) error {
		_, err := q.exact(&rd, sources)
		held = q.held.used.Load()
		return err
	})
	require.Equal(t, fault.KindLimit, fault.KindOf(err))
	require.Less(t, held, int64(limit+limit/8))
}
