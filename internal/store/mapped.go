package store

import (
	"runtime"

	"harborline.example/tidemark/internal/store/segment"
)

// MappedBytes returns the size of all the files that are mapped. A file that has been deleted stays mapped, and keeps its room
// on the disk, until the next garbage collection.
func (s *Store) MappedBytes() int64 { return s.mapped.Load() }

func (s *Store) openSegment(path string) (*segment.Segment, error) {
	seg, err := segment.Open(path)
	if err != nil {
		return nil, err
	}
	mapped := s.mapped // The cleanup must not keep the store, and through it the segment, alive.
	mapped.Add(seg.Size())
	runtime.AddCleanup(seg, func(size int64) { mapped.Add(-size) }, seg.Size())
	return seg, nil
}
