package history

import "fmt"

// labelled is where a unit's results have the labels that it gives, and where they have more, such as a Prometheus' external ones.
//
// A range that holds both has each series twice. So sum(avg_over_time(r[30d])) would be doubled.
type labelled struct{ own, further stretches }

// split returns the wanted times with such a range.
func (u *unit) split() (list stretches) {
	for _, rd := range u.reads {
		if !rd.IsRange {
			continue
		}
		for _, source := range rd.sources {
			withoutOwn := stretches(u.reading(rd, source.labelled.own).outside(u.wanted))
			for _, further := range u.reading(rd, source.labelled.further) {
				for _, s := range withoutOwn.outside(further) {
					s.Why = fmt.Sprintf("a window would hold the series of %s twice, since their history has further labels; "+
						"give that rule those labels, and delete its series that lack them", source.rules[0].Name)
					list.add(s, 1)
				}
			}
		}
	}
	return list
}

// reading returns in order the wanted times at which a selector's window overlaps some stretches.
func (u *unit) reading(rd read, stored stretches) (times stretches) {
	for _, s := range stored {
		if !rd.Pinned {
			times = append(times, Stretch{From: s.From - rd.End, To: s.To - rd.Start}.within(u.wanted))
		} else if !s.within(Stretch{From: rd.Start, To: rd.End}).isEmpty() {
			times = append(times, u.wanted)
		}
	}
	return times.sorted(u.grid)
}
