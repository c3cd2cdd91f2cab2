// Package clock gives the present time as the nodes agree on it. It has no I/O.
//
// A Clock runs on monotonic time, and is moved only as far as over half of the whole vote asks, however many are silent.
// Zones have equal parts of the vote, which their machines share. So no one machine can move it, nor one zone of three.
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

// agreesWithin is how near the voters must be for a Clock to count as agreed.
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

// A Clock is immutable. Nobody has agreed to the zero value.
type Clock struct {
	at    time.Time // for its monotonic reading
	shows time.Time
}

// Set returns a Clock that shows a time at the local time now.
func Set(now, shows time.Time) Clock { return Clock{now, shows.Round(0)} }

// Correct returns own, which is what the machine's clock shows at the local time now, or c's time if own is wrong.
func (c Clock) Correct(now, own time.Time) time.Time {
	if shows := c.At(now); own.Sub(shows).Abs() >= leastError {
		return shows
	}
	return own
}

// IsAgreed reports whether half of the vote has ever shown about its time, and less than that another.
func (c Clock) IsAgreed() bool { return !c.at.IsZero() }

// At returns what a Clock that is agreed shows at a local time.
func (c Clock) At(now time.Time) time.Time { return c.shows.Add(now.Sub(c.at)) }

// Follow returns c as the readings at the local time now leave it. A Clock that is not agreed starts from guess.
func (c Clock) Follow(now, guess time.Time, readings []Reading) Clock {
	shows := guess.Round(0)
	if c.IsAgreed() {
		shows = c.At(now)
	}
	v := voteOf(readings)
	if to := v.moves(shows); to.Sub(shows).Abs() >= tolerance {
		shows = to
	}
	if !c.IsAgreed() && !v.confirms(shows) {
		return c
	}
	return Clock{now, shows}
}

// Panel returns a few of the nodes: one from each of the first three machines in each of the first five zones.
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
