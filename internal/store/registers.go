package store

import (
	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/register"
)

func (sh *Shard) putRegisters(puts []register.Put, res *batch.Result) {
	for i, p := range puts {
		if !sh.registers.Apply(p) {
			res.Rejects = append(res.Rejects, batch.Reject{Index: i, Cause: batch.Conflict})
			continue
		}
		sh.lastPut = sh.history.Last.Index
	}
}

// Registers returns the registers that were written after a revision.
func (sh *Shard) Registers(since uint64) (register.Changes, error) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.registers.Since(since), sh.wrap(sh.err)
}

// LastPut returns the index of the last entry that wrote a register. It is 0 if none has since the shard was opened.
func (sh *Shard) LastPut() uint64 {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.lastPut
}
