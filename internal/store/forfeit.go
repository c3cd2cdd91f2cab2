package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"harborline.example/tidemark/internal/cluster"
)

// Forfeit frees disk space for a copy that is behind. It deletes the shard's files that are below floor, although the copy's own
// log has not reached that floor, and reports whether there were any.
//
// Forfeit needs no free space, since it writes no manifest. The shard is then damaged, and only an Import repairs it: entries
// from before that floor would not be applied here as they were on the peers.
func (s *Store) Forfeit(id cluster.ShardID, floor int64) (some bool, err error) {
	for _, dir := range []string{s.shardDir(id), s.importDir(id)} {
		for _, h := range loadHoldings(dir).files {
			if h.newest() >= floor {
				continue
			}
			if failed := os.Remove(filepath.Join(dir, (&file{number: h.number}).name())); !errors.Is(failed, fs.ErrNotExist) {
				some, err = some || failed == nil, errors.Join(err, failed)
			}
		}
	}
	return some, err
}

// Refutes reports whether the shard is known to have applied another entry at the index of pos. A copy that has pos must then stay.
func (sh *Shard) Refutes(pos cluster.Position) bool {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.history.Refutes(pos)
}
