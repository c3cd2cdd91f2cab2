package summary

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// After a crash, the end of the log is applied while the summaries start.
func TestALateSampleThatComesDuringARestoreCostsOnlyTheStepsAfterIt(t *testing.T) {
	w := newWorld(t, 1, Config{})
	l, window := sumOf(true, "pod"), anHour()
	window.Span = 12 * hour
	w.fill(named(l.Metric(), "pod", "a"), w.now()-13*hour, func(i int64) float64 { return float64(i) })
	id := w.add(l, window)
	w.settle()
	w.restart(func() {})

	w.tick(t.Context())
	for w.restored() == 0 {
		require.True(t, w.warmOnce(t.Context()))
		p := w.parts()[0]
		sc := newScratch(p.feed)
		if offer := w.mayRestore(p, p.summary.start(), sc); offer != nil {
			w.write(named(l.Metric(), "pod", "a"), w.now()-3*hour+1, 0)
			require.False(t, w.accept(p, offer, sc))
			break
		}
	}
	require.Zero(t, w.restored())
	w.settle()
	require.Equal(t, 1, w.restored())
	w.served(id, l, w.last(11*hour, window.Step))
}
