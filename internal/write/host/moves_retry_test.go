package host

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
)

type onlyMap struct {
	Control
	m          *cluster.Map
	leaderless bool
}

func (c onlyMap) Map() *cluster.Map { return c.m }

func (onlyMap) Refresh() {}

func (c onlyMap) Connected() bool { return !c.leaderless }

func TestAnOutageDoesNotUseUpAMovesRetries(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := &cluster.Map{
			Members: map[cluster.ID]cluster.Member{"a": {State: cluster.Down}},
			Shards:  []cluster.Shard{{View: cluster.View{InSync: []cluster.ID{"a"}}}},
		}
		h := &Host{cfg: Config{Control: onlyMap{m: m}, Logger: slog.New(slog.DiscardHandler)}}
		tries := retry{metric: "m", limit: copyRetryLimit}
		goesOnAfter := func(d time.Duration) bool {
			time.Sleep(d)
			return h.tryAgain(t.Context(), &tries, errors.New("no answer"))
		}
		require.True(t, goesOnAfter(0))
		require.True(t, goesOnAfter(time.Hour))
		m.Members["a"] = cluster.Member{State: cluster.Up}
		require.True(t, goesOnAfter(time.Second))
		require.False(t, goesOnAfter(copyRetryLimit))
	})
}

// With no controller, the map goes on showing a dead node as up.
func TestAnOutageWithNoControllerCancelsNoMove(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := &cluster.Map{
			Members: map[cluster.ID]cluster.Member{"a": {State: cluster.Up}},
			Shards:  []cluster.Shard{{View: cluster.View{InSync: []cluster.ID{"a"}}}},
		}
		h := &Host{cfg: Config{Control: onlyMap{m: m, leaderless: true}, Logger: slog.New(slog.DiscardHandler)}}
		tries, silence := retry{metric: "m", limit: copyRetryLimit}, errors.New("no answer")
		require.True(t, h.tryAgain(t.Context(), &tries, silence))
		time.Sleep(80 * time.Second)
		require.True(t, h.tryAgain(t.Context(), &tries, silence))
		h.cfg.Control = onlyMap{m: m}
		require.True(t, h.tryAgain(t.Context(), &tries, silence))
		time.Sleep(copyRetryLimit)
		require.False(t, h.tryAgain(t.Context(), &tries, silence))
	})
}
