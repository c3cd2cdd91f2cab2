package host

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (r *rig) confirms(ctx context.Context, i int) bool {
	h := r.host(i)
	since := h.Now()
	h.Ask(since, 0)
	h.Await(ctx, since, 0)
	return h.Confirmed(since, 0)
}

func TestANodeWhoseClockStoodStillConfirmsNoRead(t *testing.T) {
	t.Parallel()
	var stoppedAt atomic.Int64
	r := newRig(t, 3, 1, func(cfg *Config) {
		if cfg.ID == "n2" {
			cfg.Clock = func() time.Duration {
				if at := stoppedAt.Load(); at != 0 {
					return time.Duration(at)
				}
				return uptime()
			}
		}
	})
	r.heal()
	r.eventually("its peers confirm a read", func() bool { return r.confirms(t.Context(), 2) })

	paused := r.host(2)
	paused.mu.Lock() // so that it takes no frame and no map
	resume := time.AfterFunc(time.Minute, paused.mu.Unlock)
	stoppedAt.Store(int64(uptime()))
	since := paused.Now()
	r.write()
	sh, _, leased := paused.BeginRead(0)
	require.True(t, leased)
	require.Less(t, sh.Position().Index, r.held(0, 0).Position().Index)
	require.False(t, paused.Confirmed(since, 0))
	stoppedAt.Store(0)
	if resume.Stop() {
		paused.mu.Unlock()
	}
	r.heal()

	r.kill(1)
	r.eventually("one peer is enough", func() bool { return r.confirms(t.Context(), 2) })
	r.kill(0)
	r.eventually("none is not", func() bool { return !r.confirms(t.Context(), 2) })
}
