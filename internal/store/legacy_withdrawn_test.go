package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/storetest"
)

// Under 0.3.0, one replica lags by a minute, and the other misses a scrape.
func TestABackupFromBeforeTheUpgradeAddsNoScrapeOfAPair(t *testing.T) {
	sh := storetest.New(t)
	scrape := func(replica uint32, at int64) {
		var b batch.Builder
		b.From(batch.Sender{Replica: replica})
		b.Float(b.Define(named("m")), at, 1)
		entry := b.Append(nil)
		entry[0] = 3
		sh.Entry(entry)
	}
	for step := range int64(39) {
		if step >= 4 {
			scrape(3, (step-4)*15_000+500)
		}
		if step < 35 && step != 30 {
			scrape(5, step*15_000+10_300)
		}
	}
	backup := storedOf(t, sh, "m").T
	sh.Write(func(b *batch.Builder) { b.Float(b.Define(named("other")), 600_000, 1) })
	upgraded := storedOf(t, sh, "m").T
	require.NotSubset(t, upgraded, backup)
	for range 2 {
		require.Empty(t, sh.Write(func(b *batch.Builder) {
			b.From(batch.Sender{Replica: batch.History, Source: batch.OwnBackup})
			ref := b.Define(named("m"))
			for _, at := range backup {
				b.Float(ref, at, 1)
			}
		}).Rejects)
		require.Equal(t, upgraded, storedOf(t, sh, "m").T)
		sh.RetireAll()
		sh.Reopen()
	}
}
