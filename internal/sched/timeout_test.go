package sched

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeLeftIsUntilTheFirstLimitThatHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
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
