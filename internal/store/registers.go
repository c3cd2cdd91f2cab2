package store

import (
	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/register"
)

func (sh *Shard) putRegisters(puts []register.Put, res *batch.Result) {
	for i, p := range puts {
		if !sh.registers.Apply(p) {
			res.Rejects = append(res.Rejects, batch.Reject{Index: i, Cause: batch.Conflict})
		}
	}
}

// Registers returns the registers that were written after a revision. Registers are small values that the shard's log replicates
// beside its samples: see package register.
func (sh *Shard) Registers(since uint64) (register.Changes, error) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.registers.Since(since), sh.wrap(sh.err)
}
