package summary

import (
	"fmt"
	"testing"
	"unsafe"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/plan"
)

// Reads and heartbeats hand out news, and only upkeep takes it in for summaries that nobody reads. In a flood that falls behind.
func TestKnownNewsThatWaitsForUpkeepIsOutsideTheBudget(t *testing.T) {
	const series = 100
	w := newWorld(t, 1, Config{})
	w.fleet(series, 10*minute)
	for i := range int64(40) {
		w.add(sumOf(true), plan.Window{Step: step + i*second, Span: 5 * minute})
	}
	w.settle()
	for late := range int64(20) {
		for i := range series {
			w.write(pod(i), w.now()-minute-late-1, 1)
		}
		w.parts()
	}
	var waiting int64
	for _, p := range w.parts() {
		waiting += int64(len(p.inbox)) * int64(unsafe.Sizeof(news{}))
	}
	var broken error
	if waiting > w.Bytes() {
		broken = fmt.Errorf("%d bytes of news wait, and the summaries count as %d in all", waiting, w.Bytes())
	}
	knownbug.Open(t, "flood-storm", broken)
}
