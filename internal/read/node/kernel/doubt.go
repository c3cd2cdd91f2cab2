package kernel

import (
	"slices"
	"strings"
)

// WithoutDoubt serves a caller that keeps values as plain floats, with no notes. The doubt is Prometheus' info that a metric
// under rate or increase is not named like a counter. If that info is raised at exactly the steps that have a value,
// WithoutDoubt returns a program that does not raise it, and the text for the caller to attach. Otherwise it returns p and
// "".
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
	return p.metric != "" && p.inner == nil && !slices.ContainsFunc(p.stages, changesSteps) && !strings.ContainsAny(p.text, "<=>")
}
