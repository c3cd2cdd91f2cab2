package history

import (
	"fmt"
	"slices"

	"harborline.example/tidemark/internal/rules/schedule"
)

// labelled is where a unit's results have the labels that it gives, and where they have more, such as a Prometheus' external ones.
//
// A range that holds both has each series twice. So sum(avg_over_time(r[30d])) would be doubled.
type labelled struct {
	own, further stretches
	names        []string // of the further labels
	origin       *unit    // whose foreign history has brought them
}

func (l *labelled) addNames(names ...string) {
	for _, name := range names {
		if !slices.Contains(l.names, name) {
			l.names = append(l.names, name)
		}
	}
}

// allLabelled has one element for each origin.
func (u *unit) allLabelled() []labelled {
	if len(u.labelled.further) == 0 {
		return u.inherited
	}
	return append([]labelled{u.labelled}, u.inherited...)
}

// inherit notes the further labels of the unit's inputs that its results keep.
func (u *unit) inherit() {
	for _, rd := range u.reads {
		if rd.Pinned { // It gives the same labels at all times.
			continue
		}
		for _, source := range rd.sources {
			for _, theirs := range source.allLabelled() {
				u.inheritThrough(rd, theirs)
			}
		}
	}
}

func (u *unit) inheritThrough(rd read, theirs labelled) {
	names := rd.rule.Carried(rd.selector, theirs.names)
	if len(names) == 0 {
		return
	}
	i := slices.IndexFunc(u.inherited, func(l labelled) bool { return l.origin == theirs.origin })
	if i < 0 {
		i = len(u.inherited)
		u.inherited = append(u.inherited, labelled{origin: theirs.origin})
	}
	ours, anyTime := &u.inherited[i], schedule.Grid{Interval: 1} // Its foreign results are off its grid.
	ours.addNames(names...)
	ours.own = slices.Concat(ours.own, u.reading(rd, theirs.own)).sorted(anyTime)
	ours.further = slices.Concat(ours.further, u.reading(rd, theirs.further)).sorted(anyTime)
}

// split returns the wanted times with a range that holds both sets of labels.
func (u *unit) split() (list stretches) {
	for _, rd := range u.reads {
		if !rd.IsRange {
			continue
		}
		for _, source := range rd.sources {
			for _, theirs := range source.allLabelled() {
				withoutOwn := stretches(u.reading(rd, theirs.own).sorted(u.grid).outside(u.wanted))
				for _, further := range u.reading(rd, theirs.further).sorted(u.grid) {
					for _, s := range withoutOwn.outside(further) {
						s.Why = whySplit(source, theirs.origin)
						list.add(s, 1)
					}
				}
			}
		}
	}
	return list
}

func whySplit(source, origin *unit) string {
	if source == origin {
		return fmt.Sprintf("a window would hold the series of %s twice, since their history has further labels; "+
			"give that rule those labels, and delete its series that lack them", source.rules[0].Name)
	}
	return fmt.Sprintf("a window would hold the series of %s twice, since the history of %s has further labels; "+
		"give the latter those labels, and delete the series that lack them, its readers' too", source.rules[0].Name, origin.rules[0].Name)
}

// reading returns the wanted times at which a selector's window overlaps some stretches.
func (u *unit) reading(rd read, stored stretches) (times stretches) {
	for _, s := range stored {
		if !rd.Pinned {
			times.add(Stretch{From: s.From - rd.End, To: s.To - rd.Start}.within(u.wanted), 0)
		} else if !s.within(Stretch{From: rd.Start, To: rd.End}).isEmpty() {
			times.add(u.wanted, 0)
		}
	}
	return times
}
