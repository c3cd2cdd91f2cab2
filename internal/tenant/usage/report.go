package usage

import (
	"harborline.example/tidemark/internal/tenant/drop"
	"harborline.example/tidemark/internal/tenant/limit"
	"harborline.example/tidemark/internal/tenant/promote"
)

// List is the JSON of GET /api/v1/tenants.
type List struct {
	Tenants []Tenant `json:"tenants"` // those with the most series first
	// DefaultQuota has the limits of a tenant that sets none of its own.
	DefaultQuota    limit.Quota     `json:"default_quota,omitzero"`
	DefaultPromoted *promote.Change `json:"default_promoted_attributes,omitempty"`
	Silent          []string        `json:"silent_gateways"`
}

// Tenant is what one tenant has and does.
type Tenant struct {
	Name   string `json:"name"`
	Series int64  `json:"series"` // that have not ended
	Bytes  int64  `json:"bytes"`  // an estimate of one copy of its files
	Rates
	Quota limit.Quota `json:"quota"` // with the limits that it takes from the default
	// AboveQuota is true if Series is. AboveSince is then 0 for the first seconds, and until an upgrade from 0.5.0 is finalized.
	AboveQuota bool  `json:"above_quota,omitempty"`
	AboveSince int64 `json:"above_since_ms,omitempty"`
	// Refusals has the last one of each quota, if that was in the last 15 minutes.
	Refusals []Refusal    `json:"refusals,omitempty"`
	Drops    []drop.Tally `json:"drops,omitempty"`
	Blocked  []string     `json:"blocked_queries,omitempty"`
	// Promoted is the tenant's own newest choice of OTLP resource attributes.
	Promoted *promote.Change `json:"promoted_attributes,omitempty"`
}

// Costs is the JSON of GET /api/v1/tenants/costs.
type Costs struct {
	Tenant string `json:"tenant"`
	// Since is the time from which every gateway that answered knows what has been read.
	Since      int64          `json:"since_ms"`
	Metrics    []UnreadMetric `json:"unread_metrics"` // the largest first
	Labels     []UnreadLabel  `json:"unread_labels"`  // those that would save the most first
	Dashboards []Dashboard    `json:"dashboards"`     // the costliest first
	Silent     []string       `json:"silent_gateways"`
	Drops      []ProposedDrop `json:"proposed_drops"` // those that would save the most first
}

// ProposedDrop is a drop rule for an UnreadMetric that senders write.
type ProposedDrop struct {
	Selector string `json:"selector"`
	Series   int64  `json:"series"`
	Memory   int64  `json:"memory_bytes"` // of those series on all their nodes, without samples and indexes
}

// UnreadMetric is a metric that no query or rule has selected.
type UnreadMetric struct {
	Name   string `json:"name"`
	Series int64  `json:"series"`
	Bytes  int64  `json:"bytes"`
}

// UnreadLabel is a label by which no query or rule has filtered, grouped or shown a metric that they do read.
type UnreadLabel struct {
	Metric string `json:"metric"`
	Label  string `json:"label"`
	Series int64  `json:"series"` // that the metric would have fewer without it
	Bytes  int64  `json:"bytes"`  // of those
}

// Set is the JSON of POST /api/v1/admin/tenants.
type Set struct {
	limit.Quota
	// InForce is set if the default quota adds limits to the tenant's own.
	InForce  *limit.Quota    `json:"in_force,omitempty"`
	Promoted *promote.Change `json:"promoted_attributes,omitempty"`
}
