package store

import "fmt"

// Each file is mapped, and the kernel limits a process's mappings. Past that limit Go's own allocator fails too.
const (
	// Past maxFiles, a shard's old files merge whatever they span. With many shards they do so sooner, down to minFiles.
	maxFiles, minFiles = 40, 2
	// With fewer files than this, compaction rewrites the same samples too often.
	fewFiles = 6
)

// fileBudget returns how many files a shard may keep. A quarter of the mappings is left for the runtime, for copies, and
// for deleted files that the collector has yet to unmap.
func (s *Store) fileBudget() int {
	return int(min(max(s.maxMappings/4*3/max(s.shards.Load(), 1), minFiles), maxFiles))
}

// Cramped returns an error if the kernel allows too few mappings for the shards that are open.
func (s *Store) Cramped() error {
	if s.fileBudget() >= fewFiles {
		return nil
	}
	shards := s.shards.Load()
	return fmt.Errorf("%d shards are too many for vm.max_map_count=%d: raise it to %d and restart, or add nodes", shards, s.maxMappings, shards*maxFiles/3*4)
}

// mayMap returns an error if another file could use up the mappings.
func (s *Store) mayMap() error {
	if err := s.Cramped(); err != nil && s.Stats().Files >= s.maxMappings/8*7 {
		return err
	}
	return nil
}
