package host

import (
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/store"
)

// podBody is the one series m{job="j", pod="..."}.
type podBody struct{ jobBody }

func (b podBody) Labels(dst []labels.Label, token uint32) ([]labels.Label, error) {
	dst, err := jobBody("j").Labels(dst, token)
	return append(dst, labels.Label{Name: "pod", Value: string(b.jobBody)}), err
}

func TestNewSeriesNeedShardZeroOnlyOnceHintsMayBeUsed(t *testing.T) {
	t.Parallel()
	r := newGatewayRig(t, 3)
	g := r.gateway(minSweepEvery * 10)
	news := func(pod string) []placement.Pod {
		logged := r.watchNews()
		req, err := g.Begin(t.Context(), 1000)
		require.NoError(t, err)
		defer req.Release()
		req.Series(g.Hasher().Sum([]byte(pod)), 0)
		req.Float(1, 1)
		require.NoError(t, req.Resolve(podBody{jobBody(pod)}))
		_, err = req.Commit()
		require.NoError(t, err)
		return logged()
	}
	newsOfDeletion := func() []placement.Pod {
		logged := r.watchNews()
		require.NoError(t, g.deleteJob("none"))
		return logged()
	}
	require.Empty(t, news("a"))
	require.Empty(t, newsOfDeletion())

	// The shard has gone on empty after a loss, in a cluster that has been large.
	r.control.edit(func(m *cluster.Map) { m.Departed = make([]cluster.ID, placement.HintNodes) })
	require.Contains(t, news("after the loss"), placement.NewsOfMetric("m"))
	require.Equal(t, []placement.Pod{placement.NewsOfDeletion()}, newsOfDeletion())
	require.Equal(t, batch.Unlisted, r.held(0, 0).Listing())
	r.control.edit(func(m *cluster.Map) { m.Departed = nil })
	g = r.gateway(minSweepEvery * 10)

	members := r.control.Map().Members
	r.control.edit(func(m *cluster.Map) {
		for i := range placement.HintNodes {
			id := cluster.ID(fmt.Sprint("more", i))
			m.Members[id] = cluster.Member{ID: id, Role: cluster.Node, State: cluster.Up}
		}
	})
	r.eventually("every shard may be listed", func() bool {
		return !slices.ContainsFunc(r.shards(), func(id cluster.ShardID) bool { return r.held(1, id).Listing() != batch.Listed })
	})
	first := news("b")
	require.Len(t, first, 3, "its pod, its metric and its shard's epoch")
	require.Contains(t, first, placement.NewsOfEpoch(cluster.ShardID(0), r.control.Map().Shards[0].View.Epoch))
	require.Equal(t, []placement.Pod{placement.NewsOfDeletion()}, newsOfDeletion())

	r.control.edit(func(m *cluster.Map) { m.Members = members })
	require.Len(t, news("c"), 2, "a gateway may still have a list")
}

// watchNews returns a function that gives the news from now on. A request is acknowledged once either news shard has its news,
// so the other may get it later, or never.
func (r *rig) watchNews() (logged func() []placement.Pod) {
	since := map[*store.Shard]cluster.Position{}
	m := r.control.Map()
	for _, id := range placement.NewsShards[cluster.ShardID](m.Layout) {
		r.commit(batch.Entry{Shard: id, Data: batch.News(nil)}) // after what the last request has left on its way
		for i := range 3 {
			if h := r.host(i); h.cfg.ID == m.Shards[id].View.Primary {
				since[h.Held(id)] = h.Held(id).Position()
			}
		}
	}
	return func() (most []placement.Pod) {
		for sh, position := range since {
			if pods, _, _ := sh.News(position); len(pods) > len(most) {
				most = pods
			}
		}
		return most
	}
}
