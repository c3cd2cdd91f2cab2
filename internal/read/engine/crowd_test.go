package engine_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/engine"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/spare"
)

func TestAGatewayShortOfCPURefusesOnlyNewExactReads(t *testing.T) {
	t.Parallel() // It sits out the grace.
	w, _ := hotWorld(t)
	brake := spare.NewBrake(2, nil)
	for range 1000 {
		brake.NoteRead()
		brake.Observe(time.Second)
	}
	stuck, release := context.WithCancel(t.Context())
	var flood sync.WaitGroup
	defer flood.Wait()
	defer release()
	e := engine.New(engine.Config{Source: w, Now: w.Now, Brake: brake, Pool: callFunc(func(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error) {
		if bytes.Contains(req, []byte("flood")) {
			<-stuck.Done()
		}
		return w.Call(ctx, addr, m, req)
	})})
	const queries, room = 30, 8
	var refused, answered atomic.Int64
	began := time.Now()
	for i := range queries {
		flood.Go(func() {
			if _, err := e.Query(t.Context(), lastHour(fmt.Sprintf(`max(g{flood="%d"})`, i), noon)); err == nil {
				answered.Add(1)
			} else if fault.KindOf(err) == fault.KindRefused {
				refused.Add(1)
				assert.Greater(t, time.Since(began), spare.Grace)
			}
		})
	}
	require.Eventually(t, func() bool { return refused.Load() == queries-room }, time.Minute, 10*time.Millisecond)

	panel := lastHour(`sum by (code) (g{pod="p.1"})`, noon)
	before, err := e.Query(t.Context(), panel)
	require.NoError(t, err)
	require.Equal(t, engine.PathSummary, before.Trace.Path, "the exact path is full, and a summary answers a new text")

	w.plan.Store(plan.Empty())
	for i := range 4096 { // enough to make the overload last at once
		flood.Go(func() { _, _ = e.Query(stuck, lastHour(fmt.Sprintf(`min(g{flood="%d"})`, i), noon)) })
	}
	time.AfterFunc(5*time.Second, release) // longer than any other exact read waits
	after, err := e.Query(t.Context(), panel)
	require.NoError(t, err, "a query that a plan change displaced waits")
	require.Equal(t, engine.PathExact, after.Trace.Path)
	require.Equal(t, before.Value.String(), after.Value.String())
	flood.Wait()
	require.EqualValues(t, room, answered.Load())
}

func TestTheBrakeCountsQueries(t *testing.T) {
	w, _ := hotWorld(t)
	brake := spare.NewBrake(2, nil)
	e := engine.New(engine.Config{Source: w, Now: w.Now, Brake: brake, Pool: w})
	for range 100 {
		brake.Observe(time.Second)
	}
	require.False(t, brake.On())
	for range 1000 {
		_, err := e.Query(t.Context(), lastHour(`1`, noon))
		require.NoError(t, err)
	}
	brake.Observe(time.Second)
	require.True(t, brake.On())
}
