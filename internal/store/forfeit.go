package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/shardfile"
)

// Forfeit deletes a shard's files that are below a floor which its log has not reached, and reports whether there were any.
// It needs no free space, since it writes no manifest. The shard is then damaged, and only an Import mends it: entries
// from before that floor would not be applied to it as they were to its peers.
func (s *Store) Forfeit(id cluster.ShardID, floor int64) (some bool, err error) {
	for _, dir := range []string{s.shardDir(id), s.importDir(id)} {
		for _, h := range shardfile.LoadHoldings(dir).Files {
			if h.Newest() >= floor {
				continue
			}
			if failed := os.Remove(filepath.Join(dir, (&shardfile.File{Number: h.Number}).Name())); !errors.Is(failed, fs.ErrNotExist) {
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
