package leader

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
)

// Finalize asks the members to record the newest level that any of them has. It changes nothing unless all are up and have it.
func Finalize(now time.Time) Edit {
	return func(l *Leader, m *cluster.Map) error {
		newest := m.Target
		for _, mb := range m.Members {
			if !mb.WrittenOff {
				newest = max(newest, mb.NewestLevel)
			}
		}
		if newest <= m.Level() {
			return nil
		}
		earlier := nameMembers(m, func(mb cluster.Member) bool { return mb.NewestLevel < newest })
		if earlier != "" {
			return fault.Invalid("nothing has changed: level %d needs a later release on %s", newest, earlier)
		}
		silent := nameMembers(m, func(mb cluster.Member) bool { return !l.sessions[mb.ID].fresh(now) })
		if silent != "" {
			return fault.Refused("nothing has changed: every member must be up, so start or decommission %s", silent)
		}
		m.Target = newest
		return nil
	}
}

// Unfinalized names the members whose folders do not record the target level yet.
func Unfinalized(m *cluster.Map) string {
	return nameMembers(m, func(mb cluster.Member) bool { return mb.FolderLevel < m.Target })
}

// nameMembers lists the first few members that match, for an operator. Those that are written off hold nothing up.
func nameMembers(m *cluster.Map, match func(cluster.Member) bool) string {
	const most = 5
	var ids []string
	for id, mb := range m.Members {
		if !mb.WrittenOff && match(mb) {
			ids = append(ids, string(id))
		}
	}
	slices.Sort(ids)
	if len(ids) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(ids[:most], ", "), len(ids)-most)
	}
	return strings.Join(ids, ", ")
}

// noteUntagged sets Upgraded in a map that only releases up to 0.3.0 have written.
func noteUntagged(now time.Time, m *cluster.Map) {
	if m.Reached == 0 && nameMembers(m, func(mb cluster.Member) bool { return mb.NewestLevel > 0 }) == "" {
		m.Upgraded = now.UnixMilli()
	}
}

// raiseLevel moves a map to the highest level that every member's folder records. A member that is down counts with what it last said.
// A new cluster has no release to go back to, so it begins at the highest level that all of its members have.
func raiseLevel(m *cluster.Map, isNew bool) {
	// A map below level.Oldest is in a folder that an operator has raised. A member that is still down must be raised too before it can join.
	m.Reached = m.Level()
	var levels []level.Level
	for _, mb := range m.Members {
		switch {
		case isNew:
			levels = append(levels, mb.NewestLevel)
		case !mb.WrittenOff:
			levels = append(levels, mb.FolderLevel)
		}
	}
	if len(levels) > 0 {
		m.Reached = max(m.Reached, slices.Min(levels))
	}
	m.Target = max(m.Target, m.Reached)
}
