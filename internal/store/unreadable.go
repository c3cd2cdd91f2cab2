package store

import (
	"errors"
	"fmt"
	"os"

	"harborline.example/tidemark/internal/cluster"
)

// OpenOrSetAside is Open for a shard whose loss an operator has accepted, under an epoch. If its checkpoint is unreadable, the shard
// begins empty. Its folder may have the last copy of some samples, so that is only renamed.
func (s *Store) OpenOrSetAside(id cluster.ShardID, epoch uint32) (*Shard, error) {
	sh, err := s.Open(id)
	if !errors.Is(err, ErrCorrupt) {
		return sh, err
	}
	aside := fmt.Sprintf("%s.unreadable-%d", s.shardDir(id), epoch)
	if err := errors.Join(os.Rename(s.shardDir(id), aside), s.syncDir(s.dir)); err != nil {
		return nil, fmt.Errorf("shard %d: %w", id, err)
	}
	s.log.Warn("an unreadable copy of a shard is given up; delete its folder once it is of no use", "shard", id, "folder", aside)
	return s.Open(id)
}
