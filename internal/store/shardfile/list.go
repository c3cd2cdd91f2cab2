package shardfile

import (
	"slices"

	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/segment"
)

// Load adds to dst the samples that some files have under a key in [mint, maxt].
func Load(files []*File, key segment.Key, mint, maxt int64, dst *block.Samples) error {
	for _, f := range files {
		if f.Overlaps(mint, maxt) {
			if err := f.Load(key, mint, maxt, dst); err != nil {
				return f.Wrap(err)
			}
		}
	}
	return nil
}

// LoadLocal is Load without the remote ones.
func LoadLocal(files []*File, key segment.Key, mint, maxt int64, dst *block.Samples) error {
	for i, f := range files {
		if !f.Remote() {
			if err := Load(files[i:i+1], key, mint, maxt, dst); err != nil {
				return err
			}
		}
	}
	return nil
}

// RequireLocal returns segment.ErrRemote if a load of a series would read the bucket.
func RequireLocal(files []*File, key segment.Key, in segment.Range) error {
	for _, f := range files {
		if needs, err := f.NeedsObject(key, in); err != nil {
			return f.Wrap(err)
		} else if needs {
			return segment.ErrRemote
		}
	}
	return nil
}

// FetchSoon is objects.Source.FetchSoon for all of some files.
func FetchSoon(files []*File, key segment.Key, in segment.Range) bool {
	allReady := true
	for _, f := range files {
		if f.Remote() {
			ready, err := f.Source.FetchSoon(key, in)
			allReady = allReady && ready && err == nil
		}
	}
	return allReady
}

// RemoteOf returns the remote ones among some files.
func RemoteOf(files []*File) []*File {
	return slices.DeleteFunc(slices.Clone(files), func(f *File) bool { return !f.Remote() })
}

// LocalOf returns the others.
func LocalOf(files []*File) []*File { return slices.DeleteFunc(slices.Clone(files), (*File).Remote) }

// WholeSize adds up that of some files.
func WholeSize(files []*File) (size int64) {
	for _, f := range files {
		size += f.WholeSize()
	}
	return size
}

// ContainsAll reports whether some files are all among others.
func ContainsAll(files, some []*File) bool {
	return !slices.ContainsFunc(some, func(f *File) bool { return !slices.Contains(files, f) })
}

// MayRepeat returns those of some files that can have any of a stretch's samples.
func MayRepeat(files []*File, s Stretch) (segments []*segment.Segment) {
	for _, f := range files {
		if f.Holding().SharesEntries(s) && f.Overlaps(s.Samples.MinT, s.Samples.MaxT) {
			segments = append(segments, f.Segment)
		}
	}
	return segments
}

// UpTo returns the files that belong to the checkpoint at an index.
func UpTo(files []*File, index uint64) []*File {
	if i := slices.IndexFunc(files, func(f *File) bool { return f.Index > index }); i >= 0 {
		return files[:i:i]
	}
	return files
}
