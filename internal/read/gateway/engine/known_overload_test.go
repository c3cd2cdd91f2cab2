package engine_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/sched"
)

func TestKnownAFloodThatPausesBecomesEstablished(t *testing.T) {
	w, _ := hotWorld(t)
	var backlog [sched.Queries]atomic.Bool
	e := pressed(w, &backlog)
	flood := func() error {
		req := lastHour(`avg(g)`, noon)
		req.Dashboard = "flood"
		_, err := e.Query(t.Context(), req)
		return err
	}
	backlog[sched.Fresh].Store(true)
	untilRefused(t, e, false)
	require.Error(t, flood())
	backlog[sched.Fresh].Store(false)
	w.now.Add(6 * second)
	require.Eventually(t, func() bool { return flood() == nil }, time.Minute, 10*time.Millisecond)
	for range 50 { // so that it hears from every replica
		w.now.Add(second / 10)
		_ = flood()
	}
	backlog[sched.Fresh].Store(true)
	untilRefused(t, e, false)
	var broken error
	if flood() == nil {
		broken = errors.New("after a pause of some seconds the flood's dashboard ranks with those that were open before it")
	}
	knownbug.Open(t, "k26-flood-becomes-established", broken)
}

func TestKnownAQuantileOfSmallGroupsMovesEveryValue(t *testing.T) {
	const series, steps, groups = 2000, 241, 40
	w := newWorld(t, small)
	w.now.Store(noon)
	for i := range series {
		points := make([]promql.FPoint, steps)
		for k := range points {
			points[k] = promql.FPoint{T: noon - 60*minute + int64(k)*15*second, F: 1 / float64(1+i*steps+k)}
		}
		w.write(labels.FromStrings("__name__", "g", "i", fmt.Sprint(i), "node", fmt.Sprint(i%groups)), points...)
	}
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
