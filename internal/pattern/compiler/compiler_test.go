package compiler

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/tenant"
)

func selector(expr string) []*labels.Matcher {
	return []*labels.Matcher{pattern.Defer(labels.MatchRegexp, "a", expr)}
}

func costly(t *testing.T, i int) []*labels.Matcher {
	return selector(fmt.Sprintf("%s%d(?:a?b?c?){900}", t.Name(), i))
}

var shop, bank = tenant.ID("shop").Scope(), tenant.ID("bank").Scope()

func TestATenantWaitsOnlyForItsOwnExpressionsAndUntilItsDeadline(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := New(sched.New(2), nil)
		c.claim(shop)
		require.NoError(t, c.Ready(t.Context(), bank, sched.Fresh, costly(t, 0)))
		require.NoError(t, c.Ready(t.Context(), shop, sched.Fresh, selector("web-[^-]+"), selector(strings.Repeat(`host\.eu|`, 9000))))

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		givenUp, wanted := costly(t, 1), costly(t, 2)
		done := make(chan error)
		go func() { done <- c.Ready(t.Context(), shop, sched.Fresh, wanted) }()
		require.ErrorIs(t, c.Ready(ctx, shop, sched.Fresh, givenUp), context.DeadlineExceeded)
		c.release(shop)
		require.NoError(t, <-done)
		synctest.Wait()
		require.True(t, pattern.IsCompiled(wanted))
		require.False(t, pattern.IsCompiled(givenUp))
		require.Zero(t, c.pool.Used())
	})
}

func TestCompilingWaitsForMemory(t *testing.T) {
	runtime.GC() // An earlier run's programs must be gone.
	bubble.Test(t, func(t *testing.T) {
		c := New(sched.New(2), nil)
		c.pool.Add(mostBytes)
		ms, done := costly(t, 0), make(chan error)
		go func() { done <- c.Ready(t.Context(), shop, sched.Fresh, ms) }()
		synctest.Wait()
		require.False(t, pattern.IsCompiled(ms))
		c.pool.Release(mostBytes)
		require.NoError(t, <-done)
		require.True(t, pattern.IsCompiled(ms))
	})
}

func TestWhatCannotBeCompiledIsRefused(t *testing.T) {
	c := New(sched.New(2), nil)
	for _, expr := range []string{"(a.", strings.Repeat("a.", 5000) + "(", "(?:" + strings.Repeat(".", 600) + "){1000}"} {
		require.Equal(t, fault.KindInvalid, fault.KindOf(c.Ready(t.Context(), shop, sched.Fresh, selector(expr))))
	}
}
