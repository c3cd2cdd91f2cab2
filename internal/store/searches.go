package store

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/wire"
)

const (
	// plainPerByte is enough for an expression like .*foo.*, which a deletion may leave to the indexes and the catalogs.
	plainPerByte = 8
	// mostApart is how many searches may go over the same series, so that each has its own plain matchers for the indexes.
	mostApart = 8
	// stepsPerMatcher is about what it takes to find a label and compare it.
	stepsPerMatcher = 4
)

// A search stands for those selectors of a deletion that look among the same series, so that it meets each series once however
// many they are. It selects the series that match shared and one of the choices.
type search struct {
	shared  []*labels.Matcher   // are plain, and go to the indexes and the catalogs
	choices [][]*labels.Matcher // what is left of each selector

	hash      resultKey        // of the choices
	perSeries int64            // the steps of trying them all
	perByte   map[string]int64 // and those for each byte of a label, by the names that they look at
}

// searchesFor returns searches that together select what some selectors do.
func searchesFor(selectors [][]*labels.Matcher, costOf func(*labels.Matcher) pattern.Cost) (all []search) {
	isPlain := func(m *labels.Matcher) bool { return costOf(m).PerByte <= plainPerByte }
	// Selectors that differ in a metric, or in the values that they list for a label, mostly have different series.
	setsApart := func(m *labels.Matcher) bool {
		return batch.AsksForStreams(m) || (onName(m) && isPlain(m)) || (costOf(m) == pattern.Cost{Steps: costOf(m).Steps} && !m.Matches(""))
	}
	for _, near := range groupedBy(selectors, setsApart) {
		groups := groupedBy(near, isPlain)
		if len(groups) > mostApart {
			groups = [][][]*labels.Matcher{near}
		}
		for _, group := range groups {
			all = append(all, searchFor(group, isPlain, costOf))
		}
	}
	return all
}

// groupedBy puts together the selectors that are equal in the matchers that count.
func groupedBy(selectors [][]*labels.Matcher, counts func(*labels.Matcher) bool) (groups [][][]*labels.Matcher) {
	places := map[string]int{}
	for _, ms := range selectors {
		key := string(wire.AppendMatchers(nil, slices.DeleteFunc(slices.Clone(ms), func(m *labels.Matcher) bool { return !counts(m) })))
		if _, known := places[key]; !known {
			places[key] = len(groups)
			groups = append(groups, nil)
		}
		groups[places[key]] = append(groups[places[key]], ms)
	}
	return groups
}

func searchFor(selectors [][]*labels.Matcher, isPlain func(*labels.Matcher) bool, costOf func(*labels.Matcher) pattern.Cost) search {
	textOf := func(m *labels.Matcher) wire.MatcherText {
		return wire.MatcherText{Type: m.Type, Name: m.Name, Value: m.Value}
	}
	inFirst := map[wire.MatcherText]int{} // how many selectors, from the first on, all have a matcher
	for i, ms := range selectors {
		for _, m := range ms {
			if inFirst[textOf(m)] == i && isPlain(m) {
				inFirst[textOf(m)]++
			}
		}
	}
	isShared := func(m *labels.Matcher) bool { return inFirst[textOf(m)] == len(selectors) }
	s := search{perByte: map[string]int64{}}
	s.shared = slices.DeleteFunc(slices.Clone(selectors[0]), func(m *labels.Matcher) bool { return !isShared(m) })
	var text []byte
	for _, ms := range selectors {
		choice := slices.DeleteFunc(slices.Clone(ms), isShared)
		for _, m := range choice {
			s.perSeries += stepsPerMatcher + int64(costOf(m).PerValue)
			s.perByte[m.Name] += int64(costOf(m).PerByte)
		}
		s.choices = append(s.choices, choice)
		text = wire.AppendMatchers(text, choice)
	}
	s.hash = resultKeyOf(text)
	return s
}
