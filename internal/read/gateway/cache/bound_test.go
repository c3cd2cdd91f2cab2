package cache_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/cache"
)

func TestABoundIsKeptOnlyWhileAFreshStepHasOne(t *testing.T) {
	want := leaf.Grid{Step: step, N: 40}
	sketched := tail(want, nil)
	sketched.ErrorBound = 0.01
	e := cache.New(sketched)
	require.Positive(t, e.FreshSteps())

	want.Start += step
	fresh := tail(want.Slice(want.N-2, want.N), nil)
	require.Zero(t, e.Check(want, fresh), "the sketched steps may have left the range")
	fresh.ErrorBound = 0.01
	require.Equal(t, want.N-2, e.Check(want, fresh))
}
