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

// firstLoads returns the first loads of thirty dashboards, which bring so much work in two seconds.
func firstLoads(work, cost time.Duration) (loads []*load) {
	const dashboards, seconds = 30, 2
	for i := range dashboards {
		perSecond := float64(work) / float64(cost) / dashboards / seconds
		loads = append(loads, &load{to: seconds, perSecond: perSecond, cost: cost, shapes: 20, query: Query{Dashboard: fmt.Sprint(i)}})
	}
	return loads
}

func TestAColdStartThatCanBeWorkedOffInTimeIsNotRefused(t *testing.T) {
	for name, loads := range map[string][]*load{
		"large queries":                     firstLoads(17*time.Second, 50*ms),
		"more small ones than a core's cap": firstLoads(9*time.Second, 8*ms),
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(s *site) {
				s.Admission = NewAdmission(simulated(1), 2048, time.Now)
				s.run(loads...)
				for _, l := range loads {
					all := l.between(0, 2)
					require.Zero(s.t, all.refused+all.hung)
				}
			})
		})
	}
}

func TestAColdStartThatCannotBeWorkedOffLosesItsExcessAtOnce(t *testing.T) {
	simulate(t, func(s *site) {
		const cost = 200 * ms
		loads := firstLoads(100*time.Second, cost)
		s.run(loads...)
		var worked time.Duration
		for _, l := range loads {
			all := l.between(0, 2)
			require.Zero(s.t, all.hung)
			require.Zero(s.t, all.slowestRefusal)
			worked += time.Duration(all.answered) * cost
		}
		require.Greater(s.t, worked, 20*time.Second)
	})
}
