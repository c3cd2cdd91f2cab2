// Package ruleset reads rule files, and compiles their groups for evaluation. It has no I/O.
//
// A file is Prometheus' own format, or the Operator's PrometheusRule manifests. Prometheus' rulefmt judges each rule.
//
// Begin with ParseFile (parse.go), which returns each GroupSpec as written, and Compile (group.go), which makes a Group of it.
// inputs.go finds which rules read the results of which others.
package ruleset

import "github.com/prometheus/common/model"

// GroupSpec is a group as its author wrote it.
type GroupSpec struct {
	Name        string            `json:"name" yaml:"name"`
	Interval    model.Duration    `json:"interval,omitempty" yaml:"interval,omitempty"`
	QueryOffset model.Duration    `json:"query_offset,omitempty" yaml:"query_offset,omitempty"`
	Limit       int               `json:"limit,omitempty" yaml:"limit,omitempty"`
	Labels      map[string]string `json:"labels,omitempty" yaml:"labels,omitempty"`
	Rules       []RuleSpec        `json:"rules" yaml:"rules"`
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
