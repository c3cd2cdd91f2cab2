package store

import (
	"slices"

	"harborline.example/tidemark/internal/store/turn"
)

// ChoosingWork returns what the entries so far have spent on choosing among replicas.
func (sh *Shard) ChoosingWork() int { return sh.replicas.work }

// LeavesChoiceToReads reports whether some live series has a turn that is not known.
func (sh *Shard) LeavesChoiceToReads() bool {
	isUnknown := func(t turn.Turn) bool { return t.Replica == turn.Unknown }
	return slices.ContainsFunc(sh.replicas.choices, func(c *choice) bool { return c != nil && slices.ContainsFunc(c.turns, isUnknown) })
}
