package route_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

func TestWritesGoRoundABrokenLink(t *testing.T) {
	for name, broken := range map[string]func(context.Context, string) error{
		"silent":   pause("n1"),
		"refusing": func(context.Context, string) error { return errors.New("connection refused") },
	} {
		t.Log(name)
		simulate(t, func(t *testing.T, c *routetest.Cluster, w *route.Writer) {
			var mended atomic.Bool
			var calls [3]atomic.Int64
			c.Relays, c.Before = true, func(ctx context.Context, node string) error {
				calls[node[1]-'0'].Add(1)
				if node == "n1" && !mended.Load() {
					return broken(ctx, node)
				}
				return nil
			}
			require.Less(t, took(func() { require.NoError(t, write(w, 1, span(0, 100))) }), 2500*time.Millisecond)
			time.Sleep(time.Minute)
			require.Zero(t, took(func() { require.NoError(t, write(w, 2, span(0, 100))) }), "later writes do not wait")
			requireStored(t, c.Samples(), 2, span(0, 100))

			mended.Store(true)
			time.Sleep(3 * time.Second)
			direct, relayed := calls[1].Load(), calls[2].Load()
			require.NoError(t, write(w, 3, span(0, 100)))
			time.Sleep(time.Minute)
			require.Equal(t, []int64{direct + 1, relayed + 1}, []int64{calls[1].Load(), calls[2].Load()}, "the detour has ended")
		})
	}
}
