package member

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
)

func TestASaveThatHangsHoldsUpNoMap(t *testing.T) {
	d, first := load(t, t.TempDir())
	first = saveVersions(t, d, first, 1)
	second := saveVersions(t, d, first, 1)
	third := saveVersions(t, d, second, 1)
	bubble.Test(t, func(t *testing.T) {
		a := &Agent{head: second, saved: first, tried: first.state, oldest: 1, toSave: newKick()}
		a.ctx, a.stop = context.WithCancelCause(t.Context())
		thaw := make(chan error)
		go func() { _ = a.write(second, func() error { return <-thaw }) }()
		time.Sleep(2 * hungAfter)
		require.Same(t, second.state.Map, a.Map())
		require.Empty(t, a.troubles())

		a.update(func() { a.head = third })
		a.toSave.send()
		time.Sleep(troubleAfter)
		require.Same(t, third.state.Map, a.Map())
		require.Contains(t, a.troubles()[0], "hangs")
		require.Same(t, first.state, a.saved.state, "it vouches only for what is on its disk")

		thaw <- nil
		synctest.Wait()
		require.Same(t, third.state.Map, a.Map(), "the late save takes nothing back")
		require.Same(t, second.state, a.saved.state)
	})
}

func TestNoMapWaitsForADiskThatIsKnownToHang(t *testing.T) {
	d, first := load(t, t.TempDir())
	first = saveVersions(t, d, first, 1)
	second := saveVersions(t, d, first, 1)
	bubble.Test(t, func(t *testing.T) {
		a := &Agent{head: second, saved: first, tried: first.state, oldest: 1, toSave: newKick()}
		a.ctx, a.stop = context.WithCancelCause(t.Context())
		a.SetHooks(Hooks{DiskHangs: func() bool { return true }})
		thaw := make(chan error)
		defer close(thaw)
		go func() { _ = a.write(second, func() error { return <-thaw }) }()
		time.Sleep(time.Millisecond)
		require.Same(t, second.state.Map, a.Map())
	})
}
