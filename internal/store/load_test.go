package store_test

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestARecentLoadRetiresEarlyAfterARestartToo(t *testing.T) {
	sh, now := storetest.New(t), time.Now()
	sh.Write(func(b *batch.Builder) {
		b.From(batch.Sender{Replica: batch.History})
		ref := b.Define(labels.FromStrings("__name__", "m"))
		b.Float(ref, now.Add(-31*time.Minute).UnixMilli(), 1)
		b.Float(ref, now.Add(-30*time.Minute).UnixMilli(), 1)
	})
	_, found := sh.Ended(now, nil)
	require.Len(t, found, 1)
	sh.Reopen()
	confirmed, _ := sh.Ended(now, found)
	require.Equal(t, found, confirmed)
}
