package sched

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Thirty dashboards bring 40 s of work in 20 s, and then only refresh. A queue of 15 s holds most of the excess.
func TestAColdStartLosesOnlyWhatWouldWaitTooLong(t *testing.T) {
	simulate(t, func(s *site) {
		const dashboards = 30
		var loads []*load
		for i := range dashboards {
			q := Query{Dashboard: fmt.Sprint(i)}
			cost := time.Duration(10+3*i) * ms
			loads = append(loads,
				&load{to: 20, perSecond: 2.0 / dashboards / cost.Seconds(), cost: cost, shapes: 3, query: q},
				&load{from: 20, to: 70, perSecond: 2, cost: 5 * ms, texts: 20, shapes: 20, query: q})
		}
		s.run(loads...)
		var answered, refused int
		for _, l := range loads {
			all := l.between(0, 70)
			require.Zero(s.t, all.hung)
			answered += all.answered
			refused += all.refused
		}
		require.Less(s.t, refused, answered/10)
	})
}
