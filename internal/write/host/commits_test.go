package host

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEveryReplicaLearnsOfACommitAndOfNoLaterOne(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 1, func(*Config) {})
	r.write()
	for i := range 3 {
		awaits := func(ahead uint64) bool {
			sh, ticket, ok := r.host(i).BeginRead(0)
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			return ok && r.host(i).AwaitCommit(ctx, 0, ticket, sh.Position().Index+ahead)
		}
		r.eventually("it knows of the commit", func() bool { return awaits(0) })
		require.False(t, awaits(1000))
	}
}
