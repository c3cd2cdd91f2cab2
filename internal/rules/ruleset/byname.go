package ruleset

// WithoutByName removes the label that ByName adds.
func WithoutByName(query string) string { return withLabel(query, nameLabel, "") }
