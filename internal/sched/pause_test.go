package sched

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// spread is five times what a site can do, from so many dashboards that none has a tenth.
func spread(from, to time.Duration) (loads []*load) {
	for i := range 50 {
		loads = append(loads, &load{from: from, to: to, perSecond: 2, cost: 50 * ms, texts: 4, shapes: 4, query: Query{Dashboard: fmt.Sprint("new ", i)}})
	}
	return loads
}

func TestASpreadFloodThatPausesStaysFresh(t *testing.T) {
	simulate(t, func(s *site) {
		panels := &load{to: 100, perSecond: 20, cost: 3 * ms, texts: 100, shapes: 100, query: Query{Dashboard: "old"}}
		s.run(append(append(spread(20, 30), spread(70, 90)...), panels)...)
		calm, during := panels.between(10, 20), panels.between(70, 90)
		require.Zero(s.t, during.refused+during.hung)
		require.Less(s.t, during.p99, 2*calm.p99)

		time.Sleep(stormMemory)
		require.Equal(s.t, Established, s.classNow("new 0"))
	})
}

// With no older dashboards, there is nobody to keep a place for.
func TestAColdStartThatWasRefusedIsEstablishedOnceItIsOver(t *testing.T) {
	simulate(t, func(s *site) {
		loads := spread(0, 10)
		s.run(loads...)
		require.NotZero(s.t, loads[0].between(0, 10).refused)
		time.Sleep(2 * settle)
		require.Equal(s.t, Established, s.classNow("new 0"))
	})
}

func (s *site) classNow(dashboard string) Class {
	ticket, err := s.Admit(s.t.Context(), Query{History: new(History), Dashboard: dashboard, AllCalm: true, Delay: func(Class, time.Duration) time.Duration { return 0 }})
	require.NoError(s.t, err)
	ticket.Done(0)
	return ticket.Class
}
