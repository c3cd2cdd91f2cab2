package clock_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/clock"
	"harborline.example/tidemark/internal/fault"
)

var noon = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)

type fleet struct{ zones, machines, nodesEach int }

// nodes returns them in a random order, each with its machine's number as its PID.
func (f fleet) nodes(r *rand.Rand) (nodes []cluster.Member) {
	for _, i := range r.Perm(f.machines * f.nodesEach) {
		machine := i % f.machines
		node := cluster.Member{ID: cluster.ID(fmt.Sprint(i)), PID: machine, Address: fmt.Sprintf("10.0.0.%d:%d", machine, 9000+i)}
		if f.zones > 0 {
			node.Zone = fmt.Sprint("z", machine%f.zones)
		}
		nodes = append(nodes, node)
	}
	return nodes
}

// readings asks a random panel. shows gives each machine's clock.
func (f fleet) readings(r *rand.Rand, shows func(machine int) time.Time) (readings []clock.Reading) {
	for _, node := range clock.Panel(f.nodes(r)) {
		readings = append(readings, clock.Reading{Node: node, Time: shows(node.PID)})
	}
	return readings
}

func eachFleet(t *testing.T, check func(t *testing.T, f fleet, r *rand.Rand, off time.Duration)) {
	for _, f := range []fleet{{0, 3, 1}, {0, 3, 10}, {3, 3, 2}, {1, 3, 2}, {2, 6, 1}, {3, 30, 4}, {0, 40, 1}} {
		t.Run(fmt.Sprintf("%+v", f), func(t *testing.T) {
			r := rand.New(rand.NewPCG(1, 2))
			for range 100 {
				for _, off := range []time.Duration{-4 * time.Minute, 5 * time.Second, 48 * time.Hour} {
					check(t, f, r, off)
				}
			}
		})
	}
}

// sharesAFault reports whether a machine is the first, or in the first of three zones.
func (f fleet) sharesAFault(machine int) bool {
	return machine == 0 || (f.zones == 3 && machine%3 == 0)
}

func TestAProcessThatStartsOnAWrongMachineIsOutvoted(t *testing.T) {
	eachFleet(t, func(t *testing.T, f fleet, r *rand.Rand, off time.Duration) {
		c := clock.Clock{}.Follow(noon, noon.Add(off), f.readings(r, func(machine int) time.Time {
			if f.sharesAFault(machine) {
				return noon.Add(off)
			}
			return noon
		}))
		require.Equal(t, noon, c.At(noon))
	})
}

func TestNoOneMachineOrZoneMovesTheClockWhoeverElseIsSilent(t *testing.T) {
	eachFleet(t, func(t *testing.T, f fleet, r *rand.Rand, off time.Duration) {
		c := clock.Clock{}.Follow(noon, noon, f.readings(r, func(int) time.Time { return noon }))
		later := noon.Add(time.Minute)
		c = c.Follow(later, later.Add(off), f.readings(r, func(machine int) time.Time {
			if f.sharesAFault(machine) {
				return later.Add(off)
			}
			return []time.Time{later, {}}[r.IntN(2)]
		}))
		require.Equal(t, later, c.At(later))
	})
}

func TestTheClockFollowsOnceTheOthersAreSetRight(t *testing.T) {
	eachFleet(t, func(t *testing.T, f fleet, r *rand.Rand, off time.Duration) {
		wrong := noon.Add(off)
		c := clock.Clock{}.Follow(noon, wrong, f.readings(r, func(int) time.Time { return wrong }))
		c = c.Follow(noon, wrong, f.readings(r, func(machine int) time.Time {
			if f.sharesAFault(machine) {
				return wrong
			}
			return noon
		}))
		require.Equal(t, noon, c.At(noon))
	})
}

func TestAMinorityDoesNotSetTheClock(t *testing.T) {
	readings := fleet{3, 3, 5}.readings(rand.New(rand.NewPCG(1, 2)), func(machine int) time.Time { return []time.Time{noon, {}, {}}[machine] })
	require.False(t, clock.Clock{}.Follow(noon, noon, readings).IsAgreed())
}

func TestAGuessThatATieLeavesIsNotAgreed(t *testing.T) {
	wrong := noon.Add(48 * time.Hour)
	follow := func(c clock.Clock, third time.Time) clock.Clock {
		shows := func(machine int) time.Time { return []time.Time{wrong, noon, third}[machine] }
		return c.Follow(noon, wrong, fleet{0, 3, 1}.readings(rand.New(rand.NewPCG(1, 2)), shows))
	}
	c := follow(clock.Clock{}, time.Time{})
	require.False(t, c.IsAgreed())
	c = follow(follow(c, noon), time.Time{})
	require.True(t, c.IsAgreed())
	require.Equal(t, noon, c.At(noon))
}

func TestAKeeperDoesNotKnowTheTimeInATie(t *testing.T) {
	off := []time.Duration{-48 * time.Hour, 0}
	k := &clock.Keeper{Guess: time.Now, Ask: func(context.Context, bool) []clock.Reading {
		return fleet{0, 2, 1}.readings(rand.New(rand.NewPCG(1, 2)), func(machine int) time.Time { return time.Now().Add(off[machine]) })
	}}
	require.False(t, k.Known(t.Context()))
	off[0] = 0
	require.True(t, k.Known(t.Context()))
}

// showing returns the readings of all nodes, whose machines are off by so much. Those past the list are silent.
func (f fleet) showing(off ...time.Duration) (readings []clock.Reading) {
	for _, node := range f.nodes(rand.New(rand.NewPCG(1, 2))) {
		reading := clock.Reading{Node: node}
		if node.PID < len(off) {
			reading.Time = noon.Add(off[node.PID])
		}
		readings = append(readings, reading)
	}
	return readings
}

func TestAMachineThatAnswersAloneMovesNoClock(t *testing.T) {
	for _, f := range []fleet{{0, 2, 1}, {2, 3, 1}, {2, 4, 1}} {
		c := clock.Clock{}.Follow(noon, noon, f.showing(0, 0, 0, 0))
		require.Equal(t, noon, c.Follow(noon, noon, f.showing(time.Hour)).At(noon), "%+v", f)
	}
}

func TestOneWrongMachineIsOutvotedInAnyZones(t *testing.T) {
	for machines := 3; machines <= 8; machines++ {
		for zones := range 5 {
			for wrong := range machines {
				f, off := fleet{zones, machines, 2}, make([]time.Duration, machines)
				off[wrong] = time.Hour
				for _, guess := range []time.Time{noon, noon.Add(time.Hour)} {
					c := clock.Clock{}.Follow(noon, guess, f.showing(off...))
					require.True(t, c.IsAgreed(), "%+v %v", f, off)
					require.Equal(t, noon, c.At(noon), "%+v %v", f, off)
				}
			}
		}
	}
}

func TestHalfOfTheVoteConfirmsAGuessIfLessDisputesIt(t *testing.T) {
	f := fleet{0, 4, 1}
	require.True(t, clock.Clock{}.Follow(noon, noon, f.showing(0, 0)).IsAgreed())
	require.True(t, clock.Clock{}.Follow(noon, noon, f.showing(0, 0, time.Hour)).IsAgreed())
	require.False(t, clock.Clock{}.Follow(noon, noon.Add(time.Hour), f.showing(0, 0, time.Hour)).IsAgreed())
	require.False(t, clock.Clock{}.Follow(noon, noon, f.showing(0, 0, time.Hour, time.Hour)).IsAgreed())
}

func TestAMinorityThatFillsThePanelMovesNoKeeper(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, off := rand.New(rand.NewPCG(1, 2)), []time.Duration{time.Hour, time.Hour, 0, 0, 0}
		thirdGoesWrong := time.Now().Add(time.Hour)
		k := &clock.Keeper{Guess: time.Now, Ask: func(_ context.Context, all bool) (readings []clock.Reading) {
			nodes := fleet{1, 5, 1}.nodes(r)
			if !all {
				nodes = clock.Panel(nodes)
			}
			if time.Now().After(thirdGoesWrong) {
				off[2] = time.Hour
			}
			for _, node := range nodes {
				readings = append(readings, clock.Reading{Node: node, Time: time.Now().Add(off[node.PID])})
			}
			return readings
		}}
		require.True(t, k.Known(t.Context()))
		go k.Run(t.Context())
		for ; time.Now().Before(thirdGoesWrong); time.Sleep(7 * time.Second) {
			require.Zero(t, time.Until(k.Now()))
		}
		time.Sleep(10 * time.Minute)
		require.Equal(t, time.Hour, time.Until(k.Now()))
	})
}

func TestAKeeperCorrectsOnlyAClockThatTheNodesContradict(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var own, nodes time.Duration
		asked := 0
		k := &clock.Keeper{Guess: time.Now, Ask: func(context.Context, bool) []clock.Reading {
			asked++
			return fleet{0, 3, 1}.readings(rand.New(rand.NewPCG(1, 2)), func(int) time.Time { return time.Now().Add(nodes) })
		}}
		require.True(t, k.Known(t.Context()))
		shown := func() time.Duration { return time.Until(k.Correct(func() time.Time { return time.Now().Add(own) })) }
		own = time.Second
		require.Equal(t, own, shown())
		for _, own = range []time.Duration{-time.Hour, time.Hour, 0} {
			require.Zero(t, shown())
			before := asked
			require.Zero(t, shown())
			require.Equal(t, before, asked, "one step of the clock is asked about once")
		}
		own, nodes = time.Hour, time.Hour // The machine has been suspended.
		require.Equal(t, time.Hour, shown())
	})
}

func TestThePresentIsInDoubtUnlessSendersBearTheNodesOut(t *testing.T) {
	const noWrites = time.Duration(1)
	for name, c := range map[string]struct {
		gateway, mostNodes, senders time.Duration
		inDoubt                     bool
		allNodes                    bool // the third node is as wrong as the others
	}{
		"all are right, with no writes":               {senders: noWrites},
		"all are right, behind a backlog":             {senders: -time.Hour},
		"the gateway drifts, with no writes":          {gateway: 30 * time.Second, senders: noWrites},
		"the gateway is behind":                       {gateway: -time.Hour, senders: -20 * time.Second},
		"the gateway is ahead":                        {gateway: time.Hour},
		"the gateway is days ahead, with no writes":   {gateway: 72 * time.Hour, senders: noWrites},
		"the gateway is days behind, with no writes":  {gateway: -72 * time.Hour, senders: noWrites},
		"the gateway is ahead of a backlog":           {gateway: time.Hour, senders: -time.Hour},
		"the gateway and a sender are a little ahead": {gateway: 45 * time.Second, senders: 2 * time.Second},
		"the gateway is a little behind":              {gateway: -25 * time.Second, senders: -5 * time.Second},
		"a backlog passes the gateway's time":         {gateway: -time.Hour, senders: -time.Hour, inDoubt: true},
		"most nodes are a little behind":              {mostNodes: -12 * time.Second, senders: -7 * time.Second},
		"most nodes are a little ahead":               {mostNodes: 35 * time.Second, senders: -3 * time.Second},
		"all nodes are a little behind":               {mostNodes: -55 * time.Second, allNodes: true},
		"all nodes are far behind":                    {mostNodes: -time.Hour, allNodes: true, inDoubt: true},
		"most nodes drift, with no writes":            {mostNodes: -30 * time.Second, senders: noWrites, inDoubt: true},
		"most nodes are behind":                       {mostNodes: -time.Hour, inDoubt: true},
		"most nodes are ahead":                        {mostNodes: time.Hour, inDoubt: true},
		"most nodes are off, with no writes":          {mostNodes: time.Hour, senders: noWrites, inDoubt: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				off := []time.Duration{c.mostNodes, c.mostNodes, 0}
				if c.allNodes {
					off[2] = c.mostNodes
				}
				own := func() time.Time { return time.Now().Add(c.gateway) }
				k := &clock.Keeper{Guess: own, Ask: func(context.Context, bool) []clock.Reading {
					return fleet{0, 3, 1}.readings(rand.New(rand.NewPCG(1, 2)), func(machine int) time.Time { return time.Now().Add(off[machine]) })
				}}
				require.True(t, k.Known(t.Context()))
				senders := time.Now().Add(c.senders)
				if c.senders == noWrites {
					senders = time.Time{}
				}
				present, err := k.Present(own, func() time.Time { return senders })
				if c.inDoubt {
					require.Equal(t, fault.KindRefused, fault.KindOf(err))
					return
				}
				require.NoError(t, err)
				require.WithinDuration(t, time.Now(), present, time.Second)
			})
		})
	}
}
