package client

// Trace is the part of an answer's member "tidemark" that the checks read.
type Trace struct {
	Version uint64 `json:"plan_version"`
	Path    string
	Leaves  []LeafTrace
}

// LeafTrace says what answered one leaf of a query.
type LeafTrace struct {
	Summary     uint64 // 0 if none did
	Coverage    struct{ From, To int64 }
	CachedSteps int `json:"cached_steps"`
}

// Covers reports whether the summary's coverage includes a range.
func (l LeafTrace) Covers(start, end int64) bool {
	return l.Coverage.From <= start && end <= l.Coverage.To
}
