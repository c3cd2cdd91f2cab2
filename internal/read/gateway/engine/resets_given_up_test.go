package engine_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/rpc"
)

// veryManySums has marks that take a byte for each pod and step, which is more than the query's memory.
func veryManySums(t *testing.T) (*world, *gateway, engine.Request) {
	w := newWorld(t, small)
	w.now.Store(noon)
	for pod := range 300 {
		w.load(noon-300*minute+int64(pod)*minute, fmt.Sprintf(`h{pod="%d"} {{count:9 sum:9 buckets:[9]}}x4 {{count:1 sum:1 buckets:[1]}}x4 stale`, pod))
	}
	req := engine.Request{Query: `histogram_count(sum(sum by (pod) (h)))`, Start: noon - 300*minute, End: noon, Step: 15 * second}
	return w, w.gateway(engine.Config{Memory: 1 << 20}), req
}

func TestKnownASumOfVeryManySumsIsNotCheckedForResets(t *testing.T) {
	_, g, req := veryManySums(t)
	got, err := g.Query(t.Context(), req)
	require.NoError(t, err)
	var broken error
	if len(got.Infos) > 0 {
		broken = errors.New(got.Infos[0])
	}
	knownbug.Open(t, "large-sum-lacks-reset-warning", broken)
}

func TestASumOfVeryManySumsSaysThatResetsAreUnchecked(t *testing.T) {
	w, g, req := veryManySums(t)
	got, err := g.Query(t.Context(), req)
	want := w.expect(req)
	require.NoError(t, err)
	require.False(t, differsInValue(got, err, want))
	require.Equal(t, []int64{0, 0, 0}, g.Held())
	require.Len(t, got.Infos, 1)
	require.Contains(t, got.Infos[0], "that warning may be missing")
}

// hurried always has a little time left, however slow the machine is.
type hurried struct{ context.Context }

func (hurried) Deadline() (time.Time, bool) { return time.Now().Add(time.Second), true }

func TestASumWhoseMarksAreSlowSaysThatResetsAreUnchecked(t *testing.T) {
	w := resettingPods(t)
	e := engine.New(engine.Config{Source: w, Now: w.Now, Memory: 1 << 20, Pool: callFunc(func(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error) {
		if m == shardapi.SamplesMethod {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return w.Call(ctx, addr, m, req)
	})})
	req := engine.Request{Query: `histogram_count(sum(sum by (pod) (h)))`, Start: noon - 10*minute, End: noon, Step: 15 * second}
	got, err := e.Query(hurried{t.Context()}, req)
	want := w.expect(req)
	require.NoError(t, err)
	require.False(t, differsInValue(got, err, want))
	require.Len(t, got.Infos, 1)
	require.Contains(t, got.Infos[0], "that warning may be missing")
}
