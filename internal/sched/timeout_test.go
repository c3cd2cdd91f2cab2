package sched

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
)

func TestTimeLeftIsUntilTheFirstLimitThatHolds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, stop := WithMaxTimeout(t.Context())
		defer stop()
		ctx, cancel := context.WithTimeout(ctx, time.Hour)
		defer cancel()
		time.Sleep(time.Second)
		require.Equal(t, MaxTimeout-time.Second, TimeLeft(ctx))
		liftTimeout(ctx)
		require.Equal(t, time.Hour-time.Second, TimeLeft(ctx))
	})
}
