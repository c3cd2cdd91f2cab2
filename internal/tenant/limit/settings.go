package limit

// Settings is all that operators have set for one tenant. Drops and Blocked need level.Grown.
type Settings struct {
	Quota
	Drops   []string `json:"drops,omitempty"`           // each a drop.Rule.Selector
	Blocked []string `json:"blocked_queries,omitempty"` // each a block.Query.Text
}

// IsZero reports whether nothing is set.
func (s Settings) IsZero() bool { return s.Quota == Quota{} && len(s.Drops)+len(s.Blocked) == 0 }
