package store_test

import (
	"errors"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/write/batch"
)

func TestKnownARestartKeepsARecentLoadFromRetiringEarly(t *testing.T) {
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
	var broken error
	if _, found = sh.Ended(now, nil); len(found) == 0 {
		broken = errors.New("the series keeps its place")
	}
	knownbug.Open(t, "restart-stalls-recent-restore", broken)
}
