package node

import (
	"runtime/metrics"
	"sync/atomic"

	"harborline.example/tidemark/internal/read/node/serve"
	"harborline.example/tidemark/internal/read/node/summary"
)

// A node's series come first, since samples cannot be computed again. Summaries and queries share what the series leave.

// summaryBudget is two fifths of the memory until the shards hold a quarter of it, and never under a thirty-second. It moves in
// steps, so that the planner need not hear of each new series.
func summaryBudget(memory, held int64) int64 {
	percent := max(memory/100, 1)
	return max(min(65-held/percent, 40)*percent, memory/32)
}

// queryBudget is what queries may hold side by side. Beyond it they take turns, and one may have twice as much. That is the usual
// eighth of the memory until series and summaries pass 65%. A wide query takes about a third more than it counts.
func queryBudget(memory, held, summaries int64) int64 {
	return max((memory/100*90-held-summaries)/4, memory/64)
}

// heapMeter tells the series limit how much of the heap is neither summaries' nor queries'.
type heapMeter struct {
	// These are nil until the shards are open.
	keeper atomic.Pointer[summary.Keeper]
	reads  atomic.Pointer[serve.Service]

	collections uint64
	summaries   int64 // at the last collection
}

// read is host.Config.Heap. It takes off the most that summaries and queries have had since the collection before, because the
// collector may have marked a query that has ended by now.
func (m *heapMeter) read() (bytes int64, isNew bool) {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	collections := samples[0].Value.Uint64()
	if collections == m.collections {
		return 0, false
	}
	m.collections = collections
	bytes = int64(samples[1].Value.Uint64())
	if keeper := m.keeper.Load(); keeper != nil {
		now := keeper.Bytes()
		bytes -= max(now, m.summaries)
		m.summaries = now
	}
	if reads := m.reads.Load(); reads != nil {
		bytes -= reads.TakePeakMemory()
	}
	return bytes, true
}
