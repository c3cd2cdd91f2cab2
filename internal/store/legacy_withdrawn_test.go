package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestABackupFromBeforeTheUpgradeAddsNoScrapeOfAPair(t *testing.T) {
	t.Run("widened later", func(t *testing.T) { restoreOldBackup(t, 2) })
	t.Run("widened first", func(t *testing.T) { restoreOldBackup(t, 0) })
}

// Under 0.3.0, one replica lags by a minute, and the other misses a scrape.
func restoreOldBackup(t *testing.T, widenAt int) {
	st := storetest.NewStore(t)
	shards := []*storetest.Shard{storetest.Open(t, st, 0), storetest.Open(t, st, 1)}
	mover := storetest.Mover{
		Shard:     func(id cluster.ShardID) *storetest.Shard { return shards[id] },
		Directory: cluster.NewDirectory(placement.Layout{Shards: 2, Spread: 1}),
	}
	home, _ := mover.Directory.ShardOf(named("m"))
	sh := shards[home]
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
	for round := range 3 {
		if round == widenAt {
			mover.Widen("m", placement.Shape{Bands: 1, Rows: 1}, []cluster.ShardID{1 - home})
			sh = shards[1-home]
		}
		require.Empty(t, sh.Write(func(b *batch.Builder) {
			b.From(batch.Sender{Replica: batch.History, Source: batch.OwnBackup})
			ref := b.Define(named("m"))
			for _, at := range backup {
				b.Float(ref, at, 1)
			}
			if round == 1 { // A gateway has merged an OTLP request into the entry.
				b.From(batch.Sender{Claim: &batch.Claim{Act: batch.Doubt, Mended: true}})
				b.Float(ref, 0, 0)
			}
		}).Rejects)
		require.Equal(t, upgraded, storedOf(t, sh, "m").T)
		sh.RetireAll()
		sh.Reopen()
	}
}
