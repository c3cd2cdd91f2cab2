package route_test

import (
	"bytes"
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// slowDisks are nodes that find samples in every shard, and take 100 ms for each entry.
type slowDisks struct {
	*routetest.Cluster
	mu               sync.Mutex
	entries, longest int
}

func (c *slowDisks) Start(node string, m rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) (cancel func()) {
	if m == batch.TicketMethod {
		go done([]byte{1}, nil)
		return func() {}
	}
	var frame batch.Frame
	if err := frame.Decode(req); err != nil || m == batch.PrepareMethod {
		go done(nil, err)
		return func() {}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !bytes.Equal(frame[0].Data, batch.News([]placement.Pod{placement.NewsOfDeletion()})) {
		c.entries += len(frame)
	}
	c.longest = max(c.longest, len(frame))
	req = bytes.Clone(req) // as rpc.Pool does
	timer := time.AfterFunc(time.Duration(len(frame))*100*time.Millisecond, func() { c.Cluster.Start(node, m, req, offered, done) })
	return func() { timer.Stop() }
}

func TestADeletionComesToANodeAFewShardsAtATime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := &slowDisks{Cluster: routetest.New(3)}
		w := route.New(route.Config{Source: c, Pool: c})
		defer w.Close()
		job := labels.MustNewMatcher(labels.MatchEqual, "job", "load-test")
		require.NoError(t, w.Delete(context.Background(), batch.Deletion{Selectors: [][]*labels.Matcher{{job}}}))
		require.Equal(t, len(c.Map().Shards), c.entries)
		require.LessOrEqual(t, c.longest, 32)
	})
}

// weighedFrames are nodes that find nothing to delete, and note the size of what they are sent.
type weighedFrames struct {
	slowDisks
	prepared, largest int
}

func (c *weighedFrames) Start(node string, m rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) (cancel func()) {
	var frame batch.Frame
	prepares := m == batch.PrepareMethod && frame.Decode(req) == nil
	c.mu.Lock()
	c.largest = max(c.largest, len(req))
	c.prepared += len(frame)
	c.mu.Unlock()
	if !prepares {
		return c.slowDisks.Start(node, m, req, offered, done)
	}
	go done(bytes.Repeat([]byte{batch.FoundNothing}, len(frame)), nil)
	return func() {}
}

func TestALongDeletionComesToANodeInSmallFrames(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := &weighedFrames{slowDisks: slowDisks{Cluster: routetest.New(3)}}
		w := route.New(route.Config{Source: c, Pool: c})
		defer w.Close()
		user := labels.MustNewMatcher(labels.MatchEqual, "user", strings.Repeat("u", 200<<10))
		err := w.Delete(context.Background(), batch.Deletion{Selectors: [][]*labels.Matcher{{user}}})
		require.Less(t, c.largest, 5<<20)
		require.NoError(t, err)
		copies := 0
		for _, shard := range c.Map().Shards {
			copies += len(shard.View.InSync)
		}
		require.Equal(t, copies, c.prepared)
		require.GreaterOrEqual(t, c.entries, len(c.Map().Shards))
	})
}

// Each frame takes 2 s, and all of a node's take far longer than one call may.
func TestALongDeletionSendsNoEntryTwice(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := &weighedFrames{slowDisks: slowDisks{Cluster: routetest.New(3)}}
		w := route.New(route.Config{Source: c, Pool: c})
		defer w.Close()
		user := labels.MustNewMatcher(labels.MatchEqual, "user", strings.Repeat("u", 200<<10))
		require.NoError(t, w.Delete(context.Background(), batch.Deletion{Selectors: [][]*labels.Matcher{{user}}}))
		require.Equal(t, len(c.Map().Shards), c.entries, "an entry that is sent again meets its own first try, as if another deletion had come first")
	})
}
