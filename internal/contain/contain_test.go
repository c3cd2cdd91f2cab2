package contain

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
)

func breakDown() { panic("broken") }

func TestAHelpersPanicIsLoggedWithItsStackAndCounted(t *testing.T) {
	var log strings.Builder
	guard, reg := NewGuard(), prometheus.NewRegistry()
	guard.Register(reg, "test")
	err := guard.Run(slog.New(slog.NewTextHandler(&log, nil)), func() {
		var g Group
		g.Go(breakDown)
		g.Do(func() {})
		g.Wait()
	})
	require.EqualError(t, err, "internal error: broken")
	require.Contains(t, log.String(), "breakDown")
	require.Equal(t, 1.0, testutil.ToFloat64(reg))
}

func TestOnlyAPanicUnderALockSpoilsIt(t *testing.T) {
	var spoiled atomic.Bool
	m, rw := Mutex{Spoiled: &spoiled}, RWMutex{Spoiled: &spoiled}
	for _, c := range []struct {
		spoils bool
		work   func()
	}{
		{true, func() { m.Hold(breakDown) }},
		{true, func() { rw.Hold(breakDown) }},
		{true, func() { rw.Hold(func() { rw.Without(breakDown) }) }},
		{false, func() { rw.HoldShared(breakDown) }},
		{false, func() { defer m.Hold(func() {}); breakDown() }},
	} {
		require.Contains(t, string(catch(c.work).stack), "breakDown")
		require.Equal(t, c.spoils, spoiled.Swap(false))
		m.Hold(func() { rw.Hold(func() {}) }) // Both are free.
	}
}
