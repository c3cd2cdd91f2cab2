// Package clock gives the present time as the nodes agree on it. It has no I/O.
//
// A Clock runs on monotonic time, and is moved only as far as most zones ask, each of which goes by most of its machines.
// So no one machine or zone can move it, and in a tie it runs on.
//
// It follows the majority at once, even if that is wrong. A step that cannot be undone goes by Map.Clock, which does not.
package clock

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// tolerance is how far a Clock may be from the vote before it is moved.
const tolerance = 250 * time.Millisecond

// agreesWithin is how near most voters must be for a Clock to count as agreed.
const agreesWithin = time.Minute

const loopback = "localhost"

// MachineOf returns the host of an address, and the same for all that are loopback.
func MachineOf(address string) string {
	host := address[:max(strings.LastIndexByte(address, ':'), 0)]
	if host == "[::1]" || strings.HasPrefix(host, "127.") {
		return loopback
	}
	return host
}

// machine names the voter that a node is part of. Nodes on loopback stand in for a machine each.
func machine(node cluster.Member) string {
	if host := MachineOf(node.Address); host != loopback && host != "" {
		return host
	}
	return string(node.ID)
}

func zone(node cluster.Member) string { return cmp.Or(node.Zone, machine(node)) }

// A Reading is what a node's wall clock shows. Time is zero if the node has not said.
type Reading struct {
	Node cluster.Member
	Time time.Time
}

// A Clock is immutable. The zero value has not been set.
type Clock struct {
	at     time.Time // for its monotonic reading
	shows  time.Time
	agreed bool
}

// IsSet reports whether enough nodes have ever answered.
func (c Clock) IsSet() bool { return !c.at.IsZero() }

// IsAgreed reports whether most voters have ever shown about its time. A Clock that was set in a tie still has its guess.
func (c Clock) IsAgreed() bool { return c.agreed }

// At returns what a Clock that is set shows at a local time.
func (c Clock) At(now time.Time) time.Time { return c.shows.Add(now.Sub(c.at)) }

// Follow returns c as the readings at the local time now leave it. A Clock that has not been set starts from guess.
func (c Clock) Follow(now, guess time.Time, readings []Reading) Clock {
	shows := guess.Round(0)
	if c.IsSet() {
		shows = c.At(now)
	}
	move, ok := vote(shows, readings, zone, machine)
	if !ok {
		return c
	}
	if move.Abs() < tolerance {
		move = 0
	}
	shows = shows.Add(move)
	fromLater, _ := vote(shows.Add(agreesWithin), readings, zone, machine)
	fromEarlier, _ := vote(shows.Add(-agreesWithin), readings, zone, machine)
	return Clock{now, shows, c.agreed || (fromLater < 0 && fromEarlier > 0)}
}

// vote returns how far most voters would move a clock, unless most are silent. The first of tiers says who the voters are,
// and each of those takes a vote by the next.
func vote(shows time.Time, readings []Reading, tiers ...func(cluster.Member) string) (move time.Duration, ok bool) {
	if len(tiers) == 0 { // A machine's nodes share a clock.
		i := slices.IndexFunc(readings, func(r Reading) bool { return !r.Time.IsZero() })
		if i < 0 {
			return 0, false
		}
		return readings[i].Time.Sub(shows), true
	}
	voters := map[string][]Reading{}
	for _, r := range readings {
		name := tiers[0](r.Node)
		voters[name] = append(voters[name], r)
	}
	var moves []time.Duration
	for _, own := range voters {
		if move, ok := vote(shows, own, tiers[1:]...); ok {
			moves = append(moves, move)
		}
	}
	if len(moves) == 0 || 2*len(moves) < len(voters) {
		return 0, false
	}
	slices.Sort(moves)
	most := min(len(voters)/2+1, len(moves))
	return max(moves[len(moves)-most], 0) + min(moves[most-1], 0), true
}

// Panel returns the nodes to ask: one from each of the first three machines in each of the first five zones.
func Panel(nodes []cluster.Member) (panel []cluster.Member) {
	const mostZones, mostMachines = 5, 3
	taken := map[string][]string{}
	for _, node := range nodes {
		machines, known := taken[zone(node)]
		if (known || len(taken) < mostZones) && len(machines) < mostMachines && !slices.Contains(machines, machine(node)) {
			taken[zone(node)] = append(machines, machine(node))
			panel = append(panel, node)
		}
	}
	return panel
}
