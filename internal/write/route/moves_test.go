package route_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// mover is a cluster whose metric m moves without the map's knowledge. Its shards fail the test for a series that is not theirs.
type mover struct {
	*routetest.Cluster
	t *testing.T

	mu        sync.Mutex
	grid      *cluster.Grid // nil under the layout
	frozen    bool
	refs      map[batch.Ref]labels.Labels
	issued    uint32
	stored    map[routetest.Sample]bool
	exemplars int
	deletedOn []cluster.ShardID // under the present grid
	redirects int
}

func simulateMoves(t *testing.T, f func(*testing.T, *mover, *route.Writer)) {
	onBothPaths(t, func(t *testing.T, model *routetest.Cluster) {
		c := &mover{Cluster: model, t: t, refs: map[batch.Ref]labels.Labels{}, stored: map[routetest.Sample]bool{}}
		c.Apply = c.apply
		w := route.New(route.Config{Source: c, Pool: c})
		defer w.Close()
		f(t, c, w)
	})
}

func (c *mover) Start(node string, m rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) (cancel func()) {
	if m != batch.TicketMethod && m != batch.PrepareMethod {
		return c.Cluster.Start(node, m, req, offered, done)
	}
	go done([]byte{1}, nil)
	return func() {}
}

// move freezes m now, and switches it after a pause.
func (c *mover) move(pause time.Duration, shards ...cluster.ShardID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.frozen = true
	next := &cluster.Grid{Metric: "m", Version: c.version(), Shape: placement.Shape{Bands: 1, Rows: len(shards)}, Shards: shards}
	next.Version.Generation++
	time.AfterFunc(pause, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.grid = next
		c.frozen = false
		c.deletedOn = nil
		clear(c.refs)
	})
}

func (c *mover) version() cluster.GridVersion {
	if c.grid == nil {
		return cluster.GridVersion{}
	}
	return c.grid.Version
}

func (c *mover) judge(pins []cluster.Pin) (res batch.Result, cause batch.Cause) {
	var pinned cluster.GridVersion
	if len(pins) > 0 {
		pinned = pins[0].Version
	}
	switch {
	case c.frozen:
		return batch.Result{Verdict: widen.Wait}, batch.Moving
	case pinned != c.version():
		return batch.Result{Verdict: widen.Redirect, Grids: []*cluster.Grid{c.grid}}, batch.Moved
	}
	return batch.Result{}, 0
}

func (c *mover) apply(shard cluster.ShardID, entry []byte) batch.Result {
	c.mu.Lock()
	defer c.mu.Unlock()
	var b batch.Batch
	assert.NoError(c.t, b.Decode(entry))
	res, cause := c.judge(b.Pins)
	if b.Deletion == nil && len(b.Defines)+len(b.Exemplars) == 0 && !c.frozen { // Refs need no pin.
		res, cause = batch.Result{}, 0
	}
	if cause == batch.Moved {
		c.redirects++
	}
	belongs := func(lset labels.Labels) {
		id, _ := cluster.NewDirectory(placement.Default()).Learn([]*cluster.Grid{c.grid}).ShardOf(lset)
		assert.Equal(c.t, id, shard, "the shard of %s", lset)
	}
	for _, lset := range b.Defines {
		ref := batch.NoRef
		if cause == 0 {
			belongs(lset)
			c.issued++
			ref = batch.MakeRef(c.issued, 1)
			c.refs[ref] = lset
		}
		res.Refs = append(res.Refs, ref)
	}
	for i, s := range b.Floats {
		if s.Ref.Provisional() {
			s.Ref = res.Refs[s.Ref.Slot()]
		}
		lset, known := c.refs[s.Ref]
		switch {
		case cause != 0:
			res.Rejects = append(res.Rejects, batch.Reject{Index: i, Cause: cause})
		case !known:
			res.Rejects = append(res.Rejects, batch.Reject{Index: i, Cause: batch.UnknownRef})
		default:
			c.stored[routetest.Sample{Series: lset.String(), T: s.T}] = true
		}
	}
	if cause != 0 {
		return res
	}
	for _, s := range b.Exemplars {
		belongs(s.Labels)
		c.exemplars++
	}
	if b.Deletion != nil {
		c.deletedOn = append(c.deletedOn, shard)
	}
	return res
}

func TestAWriteWaitsOutASwitchAndFollowsItOnce(t *testing.T) {
	simulateMoves(t, func(t *testing.T, c *mover, w *route.Writer) {
		series := span(0, 200)
		require.NoError(t, write(w, 1, series))
		c.move(300*time.Millisecond, 5, 6, 7)
		require.Less(t, took(func() { require.NoError(t, write(w, 2, series)) }), 400*time.Millisecond)
		redirects := c.redirects
		require.NotZero(t, redirects)
		require.NoError(t, write(w, 3, span(0, 400)))
		require.Equal(t, redirects, c.redirects, "the gateway forgot the grid")
		require.Len(t, c.stored, 800)
	})
}

func TestNoWriteFailsForTheLongestSwitch(t *testing.T) {
	simulateMoves(t, func(t *testing.T, c *mover, w *route.Writer) {
		series := span(0, 20)
		require.NoError(t, write(w, 1, series))
		c.move(widen.LongestFreeze+time.Second, 5, 6, 7)
		require.NoError(t, write(w, 2, series))
		c.move(time.Hour, 8, 9)
		require.Less(t, took(func() { require.Error(t, write(w, 3, series)) }), 30*time.Second, "its sender hears of a switch that hangs")
	})
}

// Both grids have the same shards, so a pin that one request lent to another would put series on the wrong one.
func TestRequestsOfDifferentGridsShareNoEntry(t *testing.T) {
	simulateMoves(t, func(t *testing.T, c *mover, w *route.Writer) {
		c.move(0, 5, 6)
		require.NoError(t, write(w, 1, span(0, 10)))
		var early []*route.Request
		for range 10 {
			req, err := w.Begin(t.Context(), 1000)
			require.NoError(t, err)
			early = append(early, req)
		}
		c.move(0, 6, 5)
		require.NoError(t, write(w, 2, span(0, 10)))

		var writers sync.WaitGroup
		c.Before = latency
		for i, req := range early {
			writers.Go(func() { assert.NoError(t, fill(w, req, 3, span(200*i, 100))) })
			writers.Go(func() { assert.NoError(t, write(w, 3, span(200*i+100, 100))) })
		}
		writers.Wait()
		require.Len(t, c.stored, 2020)
	})
}

type withExemplars struct{ ids }

func (withExemplars) Exemplars(_ uint32, visit func(route.Exemplar)) {
	visit(route.Exemplar{T: 1, V: 1, Labels: []labels.Label{{Name: "trace_id", Value: "a"}}})
}

func TestExemplarsFollowAMove(t *testing.T) {
	simulateMoves(t, func(t *testing.T, c *mover, w *route.Writer) {
		c.move(100*time.Millisecond, 5, 6, 7)
		req, err := w.Begin(t.Context(), 1000)
		require.NoError(t, err)
		defer req.Release()
		body := withExemplars{span(0, 50)}
		for i := range body.ids {
			req.Series(w.Hasher().Sum([]byte{byte(i)}), uint32(i))
			req.HasExemplars()
		}
		require.NoError(t, req.Resolve(body))
		written, err := req.Commit()
		require.NoError(t, err)
		require.Equal(t, route.Written{Exemplars: 50}, written)
		require.Equal(t, 50, c.exemplars)
	})
}

func TestADeletionIsRoutedAgainAfterAMove(t *testing.T) {
	simulateMoves(t, func(t *testing.T, c *mover, w *route.Writer) {
		c.move(300*time.Millisecond, 5, 6, 7)
		require.NoError(t, w.Delete(context.Background(), batch.Deletion{Selectors: [][]*labels.Matcher{cluster.Whole("m")}}))
		former := cluster.NewDirectory(placement.Default()).Route(cluster.Whole("m")).Shards
		require.ElementsMatch(t, slices.Concat(c.grid.Shards, former), c.deletedOn)

		c.move(0, 8, 9)
		require.NoError(t, w.Delete(context.Background(), batch.Deletion{Selectors: [][]*labels.Matcher{cluster.Whole("m")}}))
		require.Len(t, c.deletedOn, placement.Default().Shards, "no directory has the grid in between")
	})
}
