package store

import (
	"slices"

	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/segment"
)

// A deletion cannot read a remote file's samples, so the life that it leaves a series ends where the deletion begins, and not at a
// sample. A life that has both its ends from deletions is a sliver. It may have no sample at all, which only a read can tell.

// slivers returns the series that have one within a range.
func (sh *Shard) slivers(in segment.Range) (map[segment.Key]bool, error) {
	var cuts deletions
	files, p, err := sh.view()
	if err != nil || p.horizon.Index == 0 {
		return nil, err
	}
	sh.reading(func() { cuts = sh.deletions })
	keys := map[segment.Key]bool{}
	for _, f := range files {
		if !f.Retired.Overlaps(in.MinT, min(in.MaxT, p.horizon.Time)) || !cuts.endAndBeginIn(f.Retired) {
			continue
		}
		listed, err := f.sliversOf(cuts)
		if err != nil {
			return nil, f.wrap(err)
		}
		for _, k := range listed {
			keys[k] = true
		}
	}
	return keys, nil
}

// endAndBeginIn reports whether a range can hold a sliver.
func (ds deletions) endAndBeginIn(r segment.Range) bool {
	return slices.ContainsFunc(ds, func(d deletion) bool { return r.MinT-1 <= d.MaxT && d.MaxT < r.MaxT }) &&
		slices.ContainsFunc(ds, func(d deletion) bool { return r.MinT < d.MinT && d.MinT-1 <= r.MaxT })
}

// sliversOf reads the catalog only once, since a deletion that leaves another sliver makes a new file.
func (f *file) sliversOf(cuts deletions) (keys []segment.Key, _ error) {
	if known := f.slivers.Load(); known != nil {
		return *known, nil
	}
	err := f.Select(nil, f.Retired.MinT, f.Retired.MaxT, func(e segment.Entry) {
		begins := func(d deletion) bool { return d.MaxT == e.MinT-1 }
		ends := func(d deletion) bool { return d.MinT <= e.MaxT+1 && e.MaxT-dedup.LongestDelay < d.MinT } // see withDelay
		if slices.ContainsFunc(cuts, begins) && slices.ContainsFunc(cuts, ends) {
			keys = append(keys, e.Key)
		}
	})
	if err == nil {
		f.slivers.Store(&keys)
	}
	return keys, err
}
