// Package ruleset reads rule files, and compiles their groups for evaluation. It has no I/O.
//
// A file is Prometheus' own format, or the Operator's PrometheusRule manifests. Prometheus' rulefmt judges each rule.
package ruleset

import (
	"slices"

	"github.com/prometheus/common/model"

	"harborline.example/tidemark/internal/level"
)

// DefaultOffset is how far a group that records runs behind, in milliseconds, unless it sets query_offset. Remote write
// arrives seconds after the scrape, so a rate that is evaluated at once lacks the newest scrapes, and would need a repair.
const DefaultOffset = 15_000

// GroupSpec is a group as its author wrote it.
type GroupSpec struct {
	Name        string            `json:"name" yaml:"name"`
	Interval    model.Duration    `json:"interval,omitempty" yaml:"interval,omitempty"`
	QueryOffset *model.Duration   `json:"query_offset,omitempty" yaml:"query_offset,omitempty"`
	Limit       int               `json:"limit,omitempty" yaml:"limit,omitempty"`
	Labels      map[string]string `json:"labels,omitempty" yaml:"labels,omitempty"`
	Rules       []RuleSpec        `json:"rules" yaml:"rules"`

	delayed bool // it runs DefaultOffset behind
}

// At returns the spec with the defaults of a feature level. They are never stored.
func (s GroupSpec) At(l level.Level) GroupSpec {
	records := slices.ContainsFunc(s.Rules, func(r RuleSpec) bool { return r.Record != "" })
	s.delayed = l >= level.Grown && records && s.QueryOffset == nil
	return s
}

// Offsets returns the Offset and the Delay of the compiled Group.
func (s GroupSpec) Offsets() (offset, delay int64) {
	switch {
	case s.delayed:
		return DefaultOffset, DefaultOffset
	case s.QueryOffset != nil:
		return millis(*s.QueryOffset), 0
	}
	return 0, 0
}

// RuleSpec has the fields of rulefmt.Rule, and fixes their names in the stored JSON.
type RuleSpec struct {
	Record        string            `json:"record,omitempty" yaml:"record,omitempty"`
	Alert         string            `json:"alert,omitempty" yaml:"alert,omitempty"`
	Expr          string            `json:"expr" yaml:"expr"`
	For           model.Duration    `json:"for,omitempty" yaml:"for,omitempty"`
	KeepFiringFor model.Duration    `json:"keep_firing_for,omitempty" yaml:"keep_firing_for,omitempty"`
	Labels        map[string]string `json:"labels,omitempty" yaml:"labels,omitempty"`
	Annotations   map[string]string `json:"annotations,omitempty" yaml:"annotations,omitempty"`
}
