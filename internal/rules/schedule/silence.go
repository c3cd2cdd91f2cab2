package schedule

import (
	"cmp"
	"slices"
)

const (
	// SenderBackOff is how long any sender may wait before it repeats a write that has failed.
	SenderBackOff = 10 * second
	// maxBackOff is how much longer vmagent may wait. It backs off for about as long as it has been failing.
	maxBackOff = minute
	// MaxSilence is how long a silent gateway may hold up a sender that has another. Prometheus gives a request up after 30 s.
	MaxSilence = minute
	// MaxJoined is how long silences that follow each other count as one.
	MaxJoined = 5 * minute
)

// Silence is a stretch in which Tidemark may not have heard some senders. It lasts until they have had their time to try again.
type Silence struct {
	Since int64 `json:"since"`
	Until int64 `json:"until"`
}

// FailedWrites returns the Silence of senders whose writes have failed between two times.
func FailedWrites(from, to int64) Silence {
	return Silence{from, to + min(to-from, maxBackOff) + SenderBackOff}
}

// Shift moves a Silence to another clock.
func (s Silence) Shift(by int64) Silence { return Silence{s.Since + by, s.Until + by} }

// Outage returns the one that its senders have had.
func (s Silence) Outage() Outage { return Outage{Start: s.Since, End: s.Until} }

// Resembles reports whether two may be the same, as different gateways have seen it.
func (s Silence) Resembles(other Silence) bool {
	return max(s.Since-other.Since, other.Since-s.Since) <= 2*second
}

// MayBeGivenUp reports whether its length is that of a gateway which was not heard again in time.
func (s Silence) MayBeGivenUp() bool { return s.Resembles(Silence{Since: s.Until - MaxSilence}) }

// Lasting joins the silences that last at some time, and those that they have cut short, up to MaxJoined in all.
// Senders that were held up again have not had their time to try.
func Lasting(silences []Silence, at int64) (joined Silence, ok bool) {
	for _, s := range silences {
		if at >= s.Until {
			continue
		}
		if !ok {
			joined, ok = s, true
		}
		joined = Silence{min(joined.Since, s.Since), max(joined.Until, s.Until)}
	}
	for grown := ok; grown; {
		grown = false
		for _, s := range silences {
			if s.Since < joined.Since && joined.Since < s.Until && joined.Until-s.Since <= MaxJoined {
				joined.Since, grown = s.Since, true
			}
		}
	}
	return joined, ok
}

// Silences returns one for each outage that has ended.
func (u Uptime) Silences() (all []Silence) {
	for _, o := range u.Outages {
		all = append(all, FailedWrites(o.Start, o.End))
	}
	return all
}

// With returns the record as it is for senders that have had a further outage.
func (u Uptime) With(o Outage) Uptime {
	u.Outages = append(slices.Clone(u.Outages), o)
	slices.SortFunc(u.Outages, func(a, b Outage) int { return cmp.Compare(a.Start, b.Start) })
	return u
}
