package store

import (
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
)

// A deletion cannot read a remote file's samples, so the life that it leaves a series ends where the deletion begins, and not at a
// sample. A life that has both its ends from deletions is a sliver. It may have no sample at all, which only a read can tell.

// slivers returns the series that have one within a range.
func (sh *Shard) slivers(in segment.Range) (map[segment.Key]bool, error) {
	var cuts shardfile.Deletions
	files, p, err := sh.view()
	if err != nil || p.horizon.Index == 0 {
		return nil, err
	}
	sh.reading(func() { cuts = sh.deletions })
	keys := map[segment.Key]bool{}
	for _, f := range files {
		if !f.Retired.Overlaps(in.MinT, min(in.MaxT, p.horizon.Time)) || !cuts.EndAndBeginIn(f.Retired) {
			continue
		}
		listed, err := f.SliversOf(cuts)
		if err != nil {
			return nil, f.Wrap(err)
		}
		for _, k := range listed {
			keys[k] = true
		}
	}
	return keys, nil
}
