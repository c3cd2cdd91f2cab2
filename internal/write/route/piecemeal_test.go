package route_test

import (
	"math"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// fullDisks are nodes that have room to rewrite the files of one shard at a time.
type fullDisks struct{ slowDisks }

func (c *fullDisks) Start(node string, m rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) (cancel func()) {
	var frame batch.Frame
	if m == batch.PrepareMethod && frame.Decode(req) == nil && len(frame) > 1 {
		go done(nil, fault.Limit("no space left on device"))
		return func() {}
	}
	return c.slowDisks.Start(node, m, req, offered, done)
}

func TestADeletionFreesDisksThatAreNearlyFull(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := &fullDisks{slowDisks{Cluster: routetest.New(3)}}
		w := route.New(route.Config{Source: c, Pool: c})
		defer w.Close()
		job := labels.MustNewMatcher(labels.MatchEqual, "job", "load-test")
		require.NoError(t, w.Delete(t.Context(), batch.Deletion{Selectors: [][]*labels.Matcher{{job}}}))
		require.Equal(t, len(c.Map().Shards), c.entries)
	})
}

// crampedDisks have samples of the last ten days, and room to rewrite some length of one shard's.
type crampedDisks struct {
	slowDisks
	now, capacity int64
	next          int64 // the first time that shard 0 has not deleted
}

func (c *crampedDisks) Start(node string, m rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) (cancel func()) {
	var (
		frame batch.Frame
		b     batch.Batch
	)
	if m != batch.TicketMethod && frame.Decode(req) == nil && b.Decode(frame[0].Data) == nil && b.Deletion != nil {
		d := b.Deletion
		from, to := max(d.MinT, c.now-(240*time.Hour).Milliseconds()), min(d.MaxT, c.now)
		if m == batch.PrepareMethod && from <= to && to-from > c.capacity {
			go done(nil, fault.Limit("no space left on device"))
			return func() {}
		}
		if m == batch.WriteMethod && frame[0].Shard == 0 && d.MinT == c.next {
			c.next = d.MaxT + 1
		}
	}
	return c.slowDisks.Start(node, m, req, offered, done)
}

func TestADeletionGoesByHalvesOfItsRangeIfOneShardIsTooMuch(t *testing.T) {
	suite.Large(t)
	for _, capacity := range []time.Duration{48 * time.Hour, -time.Hour} {
		bubble.Test(t, func(t *testing.T) {
			c := &crampedDisks{slowDisks: slowDisks{Cluster: routetest.New(3)}, now: time.Now().UnixMilli(), capacity: capacity.Milliseconds(), next: math.MinInt64}
			w := route.New(route.Config{Source: c, Pool: c})
			defer w.Close()
			job := labels.MustNewMatcher(labels.MatchEqual, "job", "load-test")
			err := w.Delete(t.Context(), batch.Deletion{Selectors: [][]*labels.Matcher{{job}}, MinT: math.MinInt64, MaxT: math.MaxInt64 - 1})
			if capacity < 0 {
				require.ErrorContains(t, err, "no space left")
				return
			}
			require.NoError(t, err)
			require.EqualValues(t, math.MaxInt64, c.next)
		})
	}
}

// litteredDisks have no room until the files of the first try have gone.
type litteredDisks struct {
	slowDisks
	until time.Time
}

func (c *litteredDisks) Start(node string, m rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) (cancel func()) {
	if m == batch.PrepareMethod && time.Now().Before(c.until) {
		go done(nil, fault.Limit("no space left on device"))
		return func() {}
	}
	return c.slowDisks.Start(node, m, req, offered, done)
}

// The shorter time would also pass in the pauses between pieces that do not fit.
func TestADeletionWaitsForTheRoomThatItsFirstTryTook(t *testing.T) {
	for _, littered := range []time.Duration{2 * time.Second, 4500 * time.Millisecond} {
		bubble.Test(t, func(t *testing.T) {
			c := &litteredDisks{slowDisks{Cluster: routetest.New(3)}, time.Now().Add(littered)}
			w := route.New(route.Config{Source: c, Pool: c})
			defer w.Close()
			job := labels.MustNewMatcher(labels.MatchEqual, "job", "load-test")
			require.NoError(t, w.Delete(t.Context(), batch.Deletion{Selectors: [][]*labels.Matcher{{job}}}))
		})
	}
}
