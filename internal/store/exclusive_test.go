package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/write/batch"
)

func TestASenderThatIsTurnedAwayNeverGetsTheSeries(t *testing.T) {
	for cause, other := range map[batch.Cause]batch.Sender{batch.Taken: {Replica: 4}, batch.Beside: {Replica: 2, Start: 2e9}} {
		sh := storetest.New(t)
		write := func(from batch.Sender, second int64) []batch.Reject {
			return sh.Write(func(b *batch.Builder) {
				b.From(from)
				b.Float(b.Define(named("m")), second*1000, 1)
			}).Rejects
		}
		require.Empty(t, write(batch.Sender{Replica: 2, Start: 1e9}, 100))
		for i := range int64(10) {
			require.Equal(t, []batch.Reject{{Cause: cause}}, write(other, 200+i))
			sh.Sweep(0)
			sh.Flush()
			sh.Reopen()
		}
		sh.RetireAll()
		require.Equal(t, []batch.Reject{{Cause: batch.Unsure}}, write(other, 300))
		other.Past = batch.Sought
		require.Empty(t, write(other, 300))
	}
}
