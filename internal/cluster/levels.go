package cluster

import "harborline.example/tidemark/internal/level"

// Levels is how far a cluster is in an upgrade. Neither level ever falls.
type Levels struct {
	// Reached is recorded in every member's folder. A map that an old release stored has less than level.Oldest, so read it through Level.
	Reached level.Level `json:"level,omitempty"`
	// Target is what members are to record. `tidemark upgrade finalize` raises it.
	Target level.Level `json:"target_level,omitempty"`
	// Upgraded is when the cluster went from a release up to 0.3.0 straight to level.Mended or above, in Unix milliseconds, or 0.
	Upgraded int64 `json:"upgraded,omitempty"`
}

// Level returns the feature level. A member may use a format only if this is at least the level that introduced it.
func (l Levels) Level() level.Level { return max(l.Reached, level.Oldest) }

func laterLevels(a, b Levels) Levels {
	return Levels{Reached: max(a.Reached, b.Reached), Target: max(a.Target, b.Target), Upgraded: max(a.Upgraded, b.Upgraded)}
}

// Build is what a member says of the program that it runs.
type Build struct {
	Release     string      `json:"release,omitempty"`
	NewestLevel level.Level `json:"newest_level,omitempty"`
	// FolderLevel is what its data folder records. It can go back to any release that has this level.
	FolderLevel level.Level `json:"folder_level,omitempty"`
}

// ShowLevels passes the levels of m, which may be nil, to a process's tracker.
func (m *Map) ShowLevels(t *level.Tracker) error {
	if m == nil {
		return nil
	}
	return t.Follow(m.Level(), m.Target)
}
