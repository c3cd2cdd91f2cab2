package clock

import (
	"slices"
	"time"
)

// A zone's weight is divided among its machines. Each adds a little of its own, so that a tie of zones goes to most machines.
const zoneWeight, machineWeight = 1 << 40, 1 << 12

type ballot struct {
	shows  time.Time
	weight int64
}

type vote struct {
	cast  []ballot // one for each machine that has answered, earliest first
	whole int64    // with the weight of the silent ones
}

func voteOf(readings []Reading) (v vote) {
	zones := map[string]map[string]time.Time{}
	for _, r := range readings {
		z, m := zone(r.Node), machine(r.Node)
		if zones[z] == nil {
			zones[z] = map[string]time.Time{}
		}
		if zones[z][m].IsZero() { // A machine's nodes share a clock.
			zones[z][m] = r.Time
		}
	}
	for _, machines := range zones {
		weight := zoneWeight/int64(len(machines)) + machineWeight
		for _, shows := range machines {
			v.whole += weight
			if !shows.IsZero() {
				v.cast = append(v.cast, ballot{shows, weight})
			}
		}
	}
	slices.SortFunc(v.cast, func(a, b ballot) int { return a.shows.Compare(b.shows) })
	return v
}

// moves returns the farthest time to which most of the vote would move a clock.
func (v vote) moves(shows time.Time) time.Time {
	var earlier, later int64
	for i, first := range v.cast {
		if earlier += first.weight; 2*earlier > v.whole && first.shows.Before(shows) {
			return first.shows
		}
		last := v.cast[len(v.cast)-1-i]
		if later += last.weight; 2*later > v.whole && last.shows.After(shows) {
			return last.shows
		}
	}
	return shows
}

// confirms needs only half of the vote, so that a process can start while one of two zones is down.
func (v vote) confirms(shows time.Time) bool {
	var near, far int64
	for _, b := range v.cast {
		if b.shows.Sub(shows).Abs() < agreesWithin {
			near += b.weight
		} else {
			far += b.weight
		}
	}
	return 2*near >= v.whole && near > far
}
