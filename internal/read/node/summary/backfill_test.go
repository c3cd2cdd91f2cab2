package summary

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
)

// One series of such a leaf can take seconds. A scratch counts its samples once it is done.
func TestTheBackfillOfADeletedSummaryStopsWithinASeries(t *testing.T) {
	for _, deleted := range []bool{false, true} {
		w := newWorld(t, 1, Config{})
		for at := w.now() - hour; at <= w.now(); at += second {
			w.write(pod(0), at, float64(at%7))
		}
		l := leaf.New(leaf.Leaf{Matchers: selector("m"), Series: "stddev_over_time(_[1h])", Reach: hour, Op: leaf.Sum})
		w.add(l, plan.Window{Step: second, Span: hour})
		w.startAll()
		p := w.parts()[0]
		sc := newScratch(p.feed)
		r := p.beginRun(never, sc)
		sc.read = 0
		p.summary.gone.Store(deleted)
		finishRuns([]*run{r}, sc)
		require.Equal(t, deleted, sc.read == 0, "%d samples", sc.read)
	}
}
