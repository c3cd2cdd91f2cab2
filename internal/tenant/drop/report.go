package drop

import (
	"fmt"
	"strings"
)

// Command returns the command that adds a rule, quoted for a shell. A sender chooses the names in the selector.
func Command(tenant, selector string) string {
	if strings.ContainsAny(tenant, "!*'()") {
		tenant = quoted(tenant)
	}
	return fmt.Sprintf("tidemark drop add --tenant=%s %s", tenant, quoted(selector))
}

func quoted(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }

// List is the JSON of GET /api/v1/drops.
type List struct {
	Drops  []Listed `json:"drops"`
	Silent []string `json:"silent_gateways"` // whose counts are missing
}

// Listed is one rule of some tenant.
type Listed struct {
	Tenant string `json:"tenant"`
	Tally
}

// Preview says what a new rule would discard, and who would miss that.
type Preview struct {
	Tenant   string `json:"tenant"`
	Selector string `json:"selector"`
	// Series counts the stored series that match and have a sample in the last five minutes. Metrics has the largest of their metrics.
	Series   int64    `json:"series"`
	Metrics  []Metric `json:"metrics"`
	Examples []string `json:"examples"`

	// Dashboards have read those metrics since their gateways started.
	Dashboards []string `json:"dashboards"`
	// Rules are loaded, and may select a matching series. Each is "namespace/group/name".
	Rules []string `json:"rules"`
	// WasRead says that any query has read one of those metrics since ReadSince.
	WasRead   bool  `json:"was_read"`
	ReadSince int64 `json:"read_since_ms"`
	// Unknown says why the preview may lack series or readers.
	Unknown []string `json:"unknown"`
}

// Metric is how many series of a metric match.
type Metric struct {
	Name   string `json:"name"`
	Series int64  `json:"series"`
}

// MayBeMissed reports whether somebody has read what the rule would discard, or may have.
func (p Preview) MayBeMissed() bool {
	return p.WasRead || len(p.Dashboards)+len(p.Rules)+len(p.Unknown) > 0
}
