package ruleset

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// RawInputs follows a selector back through the recording rules that write its series. It returns the selectors that those rules
// read, directly or not, with no function of counters such as rate in between. For the rule `a = sum(b) / sum(rate(c[5m]))`, the
// raw input of a is b.
func (x Index) RawInputs(selector []*labels.Matcher) (inputs [][]*labels.Matcher) {
	var followed []*Rule
	follow := func(matchers []*labels.Matcher) {
		for _, metric := range x.metricsOf(matchers, false) {
			for _, r := range x.Writers(metric, matchers) {
				if len(r.rawInputs) > 0 && !slices.Contains(followed, r) {
					followed = append(followed, r)
					inputs = append(inputs, r.rawInputs...)
				}
			}
		}
	}
	follow(selector)
	for i := 0; i < len(inputs); i++ { // The list grows meanwhile.
		follow(inputs[i])
	}
	return inputs
}
