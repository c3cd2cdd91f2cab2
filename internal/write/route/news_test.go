package route_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// target is a body whose one series has an instance.
type target struct {
	ids
	lset labels.Labels
}

func (b target) Labels(dst []labels.Label, _ uint32) ([]labels.Label, error) {
	b.lset.Range(func(l labels.Label) { dst = append(dst, l) })
	return dst, nil
}

func newsPrimaries(m *cluster.Map) (nodes []string) {
	for _, id := range placement.NewsShards[cluster.ShardID](m.Layout) {
		nodes = append(nodes, string(m.Shards[id].View.Primary))
	}
	return nodes
}

// newTarget begins a write of a new series that is on neither of the news shards' primaries.
func newTarget(t *testing.T, c *routetest.Cluster, w *route.Writer, instance string) (commit func() error) {
	m, body := c.Map(), target{}
	for name := "m"; ; name += "x" {
		body.lset = labels.FromStrings("__name__", name, "instance", instance)
		if !slices.Contains(newsPrimaries(m), string(m.Shards[m.ShardOf(body.lset)].View.Primary)) {
			break
		}
	}
	req, err := w.Begin(context.Background(), 1000)
	require.NoError(t, err)
	req.Series(w.Hasher().Sum([]byte(instance)), 0)
	req.Float(time.Now().UnixMilli(), 1)
	require.NoError(t, req.Resolve(body))
	return func() error {
		defer req.Release()
		_, err := req.Commit()
		return err
	}
}

// The model's shards all need news, as those of a cluster that has had twelve nodes do.
func TestALargeClusterTakesANewTargetWhileShardZeroIsOut(t *testing.T) {
	for out := range 2 {
		bubble.Test(t, func(t *testing.T) {
			c := routetest.New(12)
			c.Before = pause(newsPrimaries(c.Map())[out])
			commit := newTarget(t, c, c.Writer(t, route.Config{}), "new")
			require.Less(t, took(func() { require.NoError(t, commit()) }), 100*time.Millisecond)
		})
	}
}

func TestEachWriteWaitsForItsNewsUntilItsOwnDeadline(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := routetest.New(3)
		news := newsPrimaries(c.Map())
		c.Before = func(ctx context.Context, node string) error {
			return errors.Join(pause(news[0])(ctx, node), pause(news[1])(ctx, node))
		}
		w := c.Writer(t, route.Config{})
		var writes sync.WaitGroup
		// Each begins at the first time, and is ready to tell its news at the second.
		for instance, at := range map[string][2]time.Duration{"slow": {0, 10}, "ahead of it": {9, 9}, "behind it": {12, 12}} {
			writes.Go(func() {
				time.Sleep(at[0] * time.Second)
				commit := newTarget(t, c, w, instance)
				waited := took(func() {
					time.Sleep((at[1] - at[0]) * time.Second)
					assert.Error(t, commit())
				})
				assert.InDelta(t, 15, waited.Seconds(), 0.5, instance)
			})
		}
		writes.Wait()
	})
}
