package kernel

import (
	"slices"
	"strings"
)

// WithoutDoubt serves a caller that keeps values as plain floats. A rate of a metric that is not named like a counter raises a
// note at each step that has a float. If the later stages keep just those steps, it returns that note and a program which leaves it
// to the caller. Otherwise it returns p and "".
func (p *Program) WithoutDoubt() (*Program, string) {
	changesSteps := func(s stage) bool { return s.call != nil || s.reduce != nil || s.empty }
	if p.notCounter == "" || p.inner != nil || slices.ContainsFunc(p.stages, changesSteps) || strings.ContainsAny(p.text, "<=>") {
		return p, ""
	}
	plain := *p
	plain.notCounter = ""
	return &plain, p.notCounter
}
