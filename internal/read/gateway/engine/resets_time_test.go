package engine_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/rpc"
)

// withTimeLeft says that it has so much time left, and never ends by it.
type withTimeLeft struct {
	context.Context
	left *atomic.Int64
}

func (c withTimeLeft) Deadline() (time.Time, bool) {
	return time.Now().Add(time.Duration(c.left.Load())), true
}

// Only a second evaluation gives this sum its warning.
func TestASumIsEvaluatedAgainForItsWarningOnlyIfThereIsTime(t *testing.T) {
	w := resettingPods(t)
	req := engine.Request{Query: `histogram_count(sum(sum by (pod) (h)))`, Start: noon - 10*minute, End: noon, Step: 15 * second}
	for afterMarks, warns := range map[time.Duration]bool{time.Hour: true, time.Microsecond: false} {
		ctx := withTimeLeft{t.Context(), new(atomic.Int64)}
		ctx.left.Store(int64(time.Hour))
		e := engine.New(engine.Config{Source: w, Now: w.Now, Memory: 1 << 20, Pool: callFunc(func(call context.Context, addr string, m rpc.Method, req []byte) ([]byte, error) {
			if m == shardapi.SamplesMethod {
				ctx.left.Store(int64(afterMarks))
			}
			return w.Call(call, addr, m, req)
		})})
		got, err := e.Query(ctx, req)
		require.NoError(t, err)
		require.False(t, differsInValue(got, err, w.expect(req)))
		require.Equal(t, warns, len(got.Warnings) > 0, afterMarks)
		require.Equal(t, !warns, len(got.Infos) > 0, "an answer that may lack the warning says so")
	}
}

func TestASumKeepsItsValuesIfItsSecondEvaluationHangs(t *testing.T) {
	w := resettingPods(t)
	req := engine.Request{Query: `histogram_count(sum(sum by (pod) (h)))`, Start: noon - 10*minute, End: noon, Step: 15 * second}
	ctx := withTimeLeft{t.Context(), new(atomic.Int64)}
	ctx.left.Store(int64(time.Hour))
	var hasMarked atomic.Bool
	began := time.Now()
	e := engine.New(engine.Config{Source: w, Now: w.Now, Memory: 1 << 20, Pool: callFunc(func(call context.Context, addr string, m rpc.Method, req []byte) ([]byte, error) {
		if m == shardapi.SamplesMethod {
			hasMarked.Store(true)
			ctx.left.Store(int64(4 * time.Since(began))) // which seems enough for the second
		} else if hasMarked.Load() {
			<-call.Done()
			return nil, call.Err()
		}
		return w.Call(call, addr, m, req)
	})})
	got, err := e.Query(ctx, req)
	require.NoError(t, err)
	require.False(t, differsInValue(got, err, w.expect(req)))
	require.NotEmpty(t, got.Infos, "an answer that may lack the warning says so")
}
