package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/storetest"
)

func processOf(start int64) batch.Sender {
	return batch.Sender{Claim: &batch.Claim{Traits: batch.Anonymous | batch.TrueStart, Start: start}}
}

func TestASenderThatIsTurnedAwayNeverGetsTheSeries(t *testing.T) {
	sh := storetest.New(t)
	write := func(start, second int64) []batch.Reject {
		return sh.Write(func(b *batch.Builder) {
			b.From(processOf(start))
			b.Float(b.Define(named("m")), second*1000, 1)
		}).Rejects
	}
	require.Empty(t, write(1e9, 100))
	for i := range int64(10) {
		require.Equal(t, []batch.Reject{{Cause: batch.Beside}}, write(2e9, 200+i))
		sh.Sweep(0)
		sh.Flush()
		sh.Reopen()
	}
	sh.RetireAll()
	require.Empty(t, write(2e9, 300))
}
