package route_test

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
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

func deleteLoadTest(ctx context.Context, w *route.Writer) error {
	job := labels.MustNewMatcher(labels.MatchEqual, "job", "load-test")
	return w.Delete(ctx, batch.Deletion{Selectors: [][]*labels.Matcher{{job}}})
}

// intercepted leaves the calls unanswered for which holds returns true.
type intercepted struct {
	route.Caller
	holds func(node string, m rpc.Method, req []byte) bool
}

func (c intercepted) Start(node string, m rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) (cancel func()) {
	if c.holds(node, m, req) {
		return func() {}
	}
	return c.Caller.Start(node, m, req, offered, done)
}

func TestADeletionInPiecesSendsItsNews(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := &fullDisks{slowDisks{Cluster: routetest.New(3)}}
		var told atomic.Bool
		w := route.New(route.Config{Source: c, Pool: intercepted{c, func(_ string, _ rpc.Method, req []byte) bool {
			if bytes.Contains(req, batch.News([]placement.Pod{placement.NewsOfDeletion()})) {
				told.Store(true)
			}
			return false
		}}})
		defer w.Close()
		require.NoError(t, deleteLoadTest(t.Context(), w))
		require.True(t, told.Load())
	})
}

func TestADeletionGoesOnWithoutANodeThatIsUpButHasBeenDropped(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := &slowDisks{Cluster: routetest.New(3)}
		w := route.New(route.Config{Source: c, Pool: intercepted{c, func(node string, _ rpc.Method, _ []byte) bool { return node == "n0" }}})
		defer w.Close()
		time.AfterFunc(3*time.Second, func() {
			c.FailOver("n0", "n1")
			c.FailOver("n2", "n1") // whose backup it was
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		require.NoError(t, deleteLoadTest(ctx, w))
	})
}

// justDeleted are shards that have taken a deletion of every series after each write began.
type justDeleted struct{ *routetest.Cluster }

func (c justDeleted) Start(node string, m rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) (cancel func()) {
	const fence = 7
	var frame batch.Frame
	if _, err := frame.DecodeKeyed(req); err != nil || frame[0].Fence == fence {
		return c.Cluster.Start(node, m, req, offered, done)
	}
	barred := batch.Outcome{Status: batch.Committed, Barred: true, Result: batch.Result{Fenced: true, Fence: fence}}
	go done(slices.Repeat(batch.Reply{barred}, len(frame)).Append(nil), nil)
	return func() {}
}

func TestAWritePassesADeletionOnlyWhileItsSenderWaits(t *testing.T) {
	for _, hangsUp := range []bool{false, true} {
		onBothPaths(t, func(t *testing.T, c *routetest.Cluster) {
			w := route.New(route.Config{Source: c, Pool: justDeleted{c}})
			defer w.Close()
			ctx, hangUp := context.WithCancel(t.Context())
			defer hangUp()
			req, err := w.Begin(ctx, 1000)
			require.NoError(t, err)
			if hangsUp {
				hangUp()
			}
			err = fill(w, req, time.Now().UnixMilli(), ids{1})
			require.Equal(t, hangsUp, err != nil, err)
			require.Equal(t, hangsUp, len(c.Samples()) == 0)
		})
	}
}
