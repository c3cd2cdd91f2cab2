package backup

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// pass is where some of a group's series are written. takes sees their labels with the external ones, and nil takes all.
type pass struct {
	path  string
	takes func(labels.Labels) bool
}

// passesOf returns how a group is written. A Prometheus' late samples lie among its others as a second replica's would,
// so unless a label names a replica they are no history, of which a shard may leave some out.
func passesOf(group []Block, keepsReplica bool) []pass {
	late := !slices.ContainsFunc(group, func(b Block) bool { return !b.late() })
	unnamed := func(lset labels.Labels) bool { return labels.Equal(lset, withoutReplica(lset)) }
	switch {
	case late && keepsReplica:
		return []pass{{path: plainPath}}
	case late:
		return []pass{{plainPath, unnamed}, {writePath, func(lset labels.Labels) bool { return !unnamed(lset) }}}
	case keepsReplica:
		return []pass{{path: writePath + keepReplica}}
	}
	return []pass{{path: writePath}}
}
