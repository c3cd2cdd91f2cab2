// Package level numbers the formats that members share, so that consecutive releases can run together.
//
// A cluster is at one level, which its map states. A member sends and stores only what that level has, even if its release knows
// more. Two invariants make an upgrade safe at every moment:
//
//  1. The cluster's level rises only once every member's folder records the new level.
//  2. A release opens no folder, takes no map and talks to no peer that is at a level above Newest. Below Oldest it talks to
//     no peer either, and opens a folder only when an operator raises it.
//
// So a member whose folder opens under the previous release holds nothing that this release cannot read.
// CONTRIBUTING.md says how to add a level.
package level

import (
	"fmt"

	"harborline.example/tidemark/internal/wire"
)

// A Level names a set of methods, required fields, kinds of log entries and file sections.
type Level uint32

const (
	// Tagged is the level of 0.4.0. Earlier releases have none.
	Tagged Level = 1
	// Mended is the level of 0.5.0.
	Mended Level = 2
	// Grown is the level of 0.6.0.
	Grown Level = 3
	// Repaired has the messages, files and results of log entries that are newer than 0.6.0.
	Repaired Level = 4
)

// This release can work in a cluster at any level from Oldest to Newest. It reads the stored data of all earlier levels too.
const (
	Oldest = Mended
	Newest = Repaired
)

// HowToReachOldest tells an operator what to do about a cluster below Oldest.
func HowToReachOldest() string {
	return fmt.Sprintf("To upgrade with no outage, run 0.5.0 on every member and `tidemark upgrade finalize` first. "+
		"Or stop every member, and start each once with --raise-level=%d, which cannot be undone", Oldest)
}

// Check fails with wire.ErrVersion if only a later release can work at l.
func (l Level) Check() error {
	if l > Newest {
		return wire.Unsupported("a feature level (%d)", l)
	}
	return nil
}
