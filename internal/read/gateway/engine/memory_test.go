package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/budget"
	"harborline.example/tidemark/internal/read/gateway/outlet"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

func TestEveryBudgetOfAGatewayFilledAtOnce(t *testing.T) {
	const memory, requests, small = 1 << 30, 1 << 30 / 16 * 11, 1 << 18
	for first := range 9 {
		synctest.Test(t, func(t *testing.T) {
			root := budget.New(nil, budget.Limits{Shared: requests})
			w := routetest.New(3).Writer(t, route.Config{Memory: memory / 8, Budget: root, Timeout: time.Second})
			e := &Engine{cfg: Config{Memory: memory / 2, Budget: root}}
			e.divideMemory()
			_, client := outlet.Begin(t.Context(), func() {})
			defer client.End()
			write := func(size int64) bool {
				_, err := w.Begin(t.Context(), size)
				return err == nil
			}
			query := func(size int64) bool { return (&account{e: e}).charge(int(size)) == nil }
			queued := func(size int64) bool { return (&account{e: e, inTurn: true}).charge(int(size)) == nil }
			unsent := func(size int64) bool { return e.large.unsent.TryHold(client, new(int), size) }
			brief := func(size int64) bool { return e.large.brief.TryHold(client, new(int), size) }
			kinds := []struct {
				take        func(size int64) bool
				size, least int64 // it gets least, whatever the others have taken
			}{
				{write, memory / 64, 0}, {query, memory / 64, 0}, {unsent, memory / 64, 0}, {brief, memory / 64, 0}, {queued, memory / 64, memory / 8},
				{write, small, memory / 32}, {query, small, memory / 32}, {unsent, small, memory / 64}, {brief, small, memory / 64},
			}
			var total int64
			got := make([]int64, len(kinds))
			for i := range kinds {
				i = (first + i) % len(kinds)
				for kinds[i].take(kinds[i].size) {
					got[i] += kinds[i].size
				}
				require.GreaterOrEqual(t, got[i], kinds[i].least, "kind %d", i)
				total += got[i]
			}
			require.EqualValues(t, requests-memory/32, total, "all but the overdraft of writes")
			require.GreaterOrEqual(t, got[0]+got[5], int64(memory/16+memory/32), "reads leave room for writes")
		})
	}
}
