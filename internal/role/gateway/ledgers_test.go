package gateway

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/backup"
	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/rules/mirror"
)

// registerShard is shard 0, which answers no read until some time.
type registerShard struct {
	mu        sync.Mutex
	table     register.Table
	downUntil time.Time
}

func (s *registerShard) Changes(ctx context.Context, since uint64) (register.Changes, error) {
	select {
	case <-ctx.Done():
		return register.Changes{}, ctx.Err()
	case <-time.After(time.Until(s.downUntil)):
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.table.Since(since), nil
}

func (s *registerShard) Put(puts []register.Put, _ time.Time) (lost []int, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, p := range puts {
		if !s.table.Apply(p) {
			lost = append(lost, i)
		}
	}
	return lost, nil
}

// ledgerOutlasts reports whether the next import would find a ledger that was saved before some event.
func ledgerOutlasts(t *testing.T, event func(context.Context, importLedgers, *registerShard)) (isFound bool) {
	bubble.Test(t, func(t *testing.T) {
		const key = ledgerPrefix + "blocks"
		shard, m := new(registerShard), &cluster.Map{Levels: cluster.Levels{Reached: level.Grown}}
		l := importLedgers{registers: mirror.New(shard, func(string) {}), layout: func() *cluster.Map { return m }, now: time.Now}
		go l.registers.Run(t.Context())
		require.NoError(t, l.registers.Sync(t.Context()))
		_, err := l.put(t.Context(), key, backup.SavedLedger{Content: []byte("{}")})
		require.NoError(t, err)
		time.Sleep(time.Minute)
		event(t.Context(), l, shard)
		time.Sleep(time.Minute)
		require.NoError(t, l.registers.Sync(t.Context()))
		isFound = len(l.registers.Get(key).Value) > 0
		time.Sleep(time.Minute) // After a loss, the mirror writes its registers again.
	})
	return isFound
}

func TestKnownADeletionWhileShardZeroIsDownLeavesAnImportsLedger(t *testing.T) {
	deletion := func(outage time.Duration) func(context.Context, importLedgers, *registerShard) {
		return func(ctx context.Context, l importLedgers, shard *registerShard) {
			shard.downUntil = time.Now().Add(outage)
			l.forgetAll(ctx)
		}
	}
	require.False(t, ledgerOutlasts(t, deletion(0)))
	var broken error
	if ledgerOutlasts(t, deletion(3*time.Second)) {
		broken = errors.New("the next import would pass over the deleted samples")
	}
	knownbug.Open(t, "ledger-outlasts-deletion", broken)
}

func TestKnownAnImportsLedgerOutlastsAnAcceptedLoss(t *testing.T) {
	loss := func(_ context.Context, _ importLedgers, shard *registerShard) {
		shard.mu.Lock()
		defer shard.mu.Unlock()
		shard.table = register.Table{}
	}
	var broken error
	if ledgerOutlasts(t, loss) {
		broken = errors.New("the next import would pass over the lost samples")
	}
	knownbug.Open(t, "ledger-outlasts-loss", broken)
}
