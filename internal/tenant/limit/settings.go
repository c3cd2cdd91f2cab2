package limit

import "harborline.example/tidemark/internal/tenant/promote"

// Settings is all that operators have set for one tenant. All but the Quota needs level.Grown.
type Settings struct {
	Quota
	Drops    []string         `json:"drops,omitempty"`           // each a drop.Rule.Selector
	Blocked  []string         `json:"blocked_queries,omitempty"` // each a block.Query.Text
	Promoted promote.Schedule `json:"promoted_attributes,omitempty"`
}

// IsZero reports whether nothing is set.
func (s Settings) IsZero() bool {
	return s.Quota == Quota{} && len(s.Drops)+len(s.Blocked)+len(s.Promoted) == 0
}
