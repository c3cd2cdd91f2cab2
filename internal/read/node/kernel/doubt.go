package kernel

import (
	"slices"
	"strings"
)

// WithoutDoubt serves a caller that keeps values as plain floats. A rate of a metric that is not named like a counter raises a
// note at each step that has a float. If the later stages keep just those steps, it returns that note and a program which leaves it
// to the caller. Otherwise it returns p and "".
func (p *Program) WithoutDoubt() (*Program, string) {
	if p.notCounter == "" || !p.doubtFollowsValues() {
		return p, ""
	}
	plain := *p
	plain.notCounter = ""
	return &plain, p.notCounter
}

// doubtFollowsValues reports whether p.notCounter is raised at just the steps at which p gives a float.
func (p *Program) doubtFollowsValues() bool {
	changesSteps := func(s stage) bool { return s.call != nil || s.reduce != nil || s.empty }
	return p.named && p.inner == nil && !slices.ContainsFunc(p.stages, changesSteps) && !strings.ContainsAny(p.text, "<=>")
}
