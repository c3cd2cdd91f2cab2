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

// The gateway starts in a flood, in which nothing would become established.
func TestAGatewayThatStartsInAFloodKeepsWhatItsPeerHadEstablished(t *testing.T) {
	simulate(t, func(s *site) {
		open := func(to time.Duration) []*load {
			return []*load{
				{to: to, perSecond: 4, cost: 40 * ms, texts: 10, shapes: 10, query: Query{Dashboard: "open"}},
				{to: to, perSecond: 4, cost: 40 * ms, texts: 10, shapes: 10, query: Query{Instant: true}},
			}
		}
		s.run(open(20)...)
		peer := s.Admission
		require.Len(s.t, peer.Known(), 21)

		s.Admission, s.began = NewAdmission(simulated(4), 2048, time.Now), time.Now()
		s.Recall(peer.Known())
		known, flood := open(60), &load{to: 60, perSecond: 100, cost: 40 * ms}
		s.run(known[0], known[1], flood)
		require.NotZero(s.t, flood.between(0, 60).refused)
		for _, l := range known {
			all := l.between(0, 60)
			require.Zero(s.t, all.refused+all.hung)
			for _, o := range l.outcomes {
				require.Less(s.t, o.took, time.Second)
			}
		}
	})
}

func TestOnlyWhatIsInUseStaysKnown(t *testing.T) {
	now := time.Unix(0, 0)
	a := NewAdmission(simulated(1), 2048, func() time.Time { return now })
	used, unused := KeyOf("", "used"), KeyOf("", "unused")
	a.Recall([]Key{used, unused})
	other, _ := a.Meet(KeyOf("team", "used"), "", 0)
	require.False(t, other.established.Load(), "it is another tenant's")

	h, _ := a.Meet(used, "", 0)
	for range 3 {
		ticket, err := a.Admit(t.Context(), Query{History: h, Delay: func(Class, time.Duration) time.Duration { return 0 }})
		require.NoError(t, err)
		require.Equal(t, Established, ticket.Class)
		ticket.Done(0)
		now = now.Add(knownPeriod)
	}
	require.Equal(t, []Key{used}, a.Known())
}
