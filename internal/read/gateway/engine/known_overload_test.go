package engine_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/rpc"
)

const smallGroupsSeries, smallGroupsSteps = 2000, 241

func smallGroups(t *testing.T) *world {
	const series, steps, groups = smallGroupsSeries, smallGroupsSteps, 40
	w := newWorld(t, small)
	w.now.Store(noon)
	for i := range series {
		points := make([]promql.FPoint, steps)
		for k := range points {
			points[k] = promql.FPoint{T: noon - 60*minute + int64(k)*15*second, F: 1 / float64(1+i*steps+k)}
		}
		w.write(labels.FromStrings("__name__", "g", "i", fmt.Sprint(i), "node", fmt.Sprint(i%groups)), points...)
	}
	return w
}

// Its values alone take over three times as much as a query may hold.
func TestAQuantileOfSmallGroupsKeepsToItsMemory(t *testing.T) {
	g := smallGroups(t).gateway(engine.Config{Memory: 4 << 20})
	require.NotNil(t, g.check(lastHour(`quantile by (node) (0.9, g)`, noon)))
	require.Positive(t, g.total("engine_slices"))
}

func TestKnownAQuantileOfSmallGroupsMovesEveryValue(t *testing.T) {
	const series, steps = smallGroupsSeries, smallGroupsSteps
	w := smallGroups(t)
	var moved atomic.Int64
	g := w.gateway(engine.Config{Pool: callFunc(func(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error) {
		reply, err := w.Call(ctx, addr, m, req)
		moved.Add(int64(len(reply)))
		return reply, err
	})})
	g.check(lastHour(`quantile by (node) (0.9, g)`, noon))
	var broken error
	if moved.Load() > 4*series*steps {
		broken = fmt.Errorf("%d bytes moved for %d values, which is a gigabyte for a million series", moved.Load(), series*steps)
	}
	knownbug.Open(t, "k20-grouped-quantile-moves-all", broken)
}
