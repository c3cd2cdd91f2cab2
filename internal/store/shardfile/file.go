// Package shardfile describes the segments of a shard: which entries of the log each File holds, whether its samples are in the
// bucket, which files are due to merge, and which deletions have changed them. It knows nothing of live series.
//
// A shard's list of files is oldest first. It is replaced and never changed, so it may be read without a lock.
package shardfile

import (
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/wire"
)

const segmentSuffix = ".seg"

// File is one of a shard's segments. It never changes.
type File struct {
	*segment.Segment
	Number uint64 // in its name; 0 while it is only in memory
	Level  byte   // of compaction
	// It holds nothing but what entries wrote whose indexes are above after, and up to index.
	After, Index uint64

	Strips       StripIndex
	tenancy      atomic.Uint32                  // see HasOnlyDefault
	Saved        atomic.Pointer[objects.Object] // nil until a snapshot has hashed the file
	SavedCatalog atomic.Pointer[objects.Object] // likewise, the duplicate of its catalog
	slivers      atomic.Pointer[[]segment.Key]  // see SliversOf

	// These are for a remote file.
	Source  *objects.Source
	damage  atomic.Pointer[objectDamage]
	LostAt  atomic.Uint64 // the log's index when Follow first found its object lost, or 0
	WasRead atomic.Bool   // its object has been read back, and found sound
}

// InMemory reports whether a checkpoint has made the file, and has yet to write it.
func (f *File) InMemory() bool { return f.Number == 0 }

// Empty reports whether the file has neither samples nor retired series.
func (f *File) Empty() bool { return f.Samples == 0 && f.Retired.MinT > f.Retired.MaxT }

// Name is that in the shard's folder.
func (f *File) Name() string { return fmt.Sprintf("%08d%s", f.Number, segmentSuffix) }

// Newest is the last time that the file has anything to say about.
func (f *File) Newest() int64 { return max(f.MaxT, f.Retired.MaxT) }

// Wrap names the file in an error, which may be nil.
func (f *File) Wrap(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", f.Name(), err)
}

// NumberOf is the inverse of File.Name.
func NumberOf(name string) (uint64, bool) {
	digits, ok := strings.CutSuffix(name, segmentSuffix)
	n, err := strconv.ParseUint(digits, 10, 64)
	return n, ok && err == nil
}

// SamplesObject returns the object of a remote file's samples, and the zero value for a local file.
func (f *File) SamplesObject() objects.Object {
	if !f.Remote() {
		return objects.Object{}
	}
	return objects.Read(wire.NewReader(f.Object()))
}

// WholeSize counts a remote file's samples too.
func (f *File) WholeSize() int64 { return f.Size() + f.SamplesObject().Size }

// BytesOf estimates what a metric takes in a file, or in its object if it is remote.
func (f *File) BytesOf(metric string) (int64, error) {
	size := f.Size()
	if f.Remote() {
		size = f.SamplesObject().Size
	}
	share, err := f.ShareOf(segment.MetricHash(metric), size)
	return int64(share * float64(f.WholeSize())), f.Wrap(err)
}

// SizeWithout estimates what a file takes on the disk after a purge.
func (f *File) SizeWithout(metric string) (int64, error) {
	if f.Remote() {
		return f.Size(), nil
	}
	freed, err := f.BytesOf(metric)
	return f.Size() - freed, err
}

// The values of File.tenancy.
const (
	unknownTenancy = iota
	onlyDefault
	otherTenants
)

// HasOnlyDefault reports whether all of the file's retired series are the default tenant's.
func (f *File) HasOnlyDefault() (bool, error) {
	if f.tenancy.Load() == unknownTenancy {
		found := uint32(onlyDefault)
		_, err := f.Values(segment.NameLabel, nil, f.Retired, func(name string) {
			if tenant.IsReserved(name) {
				found = otherTenants
			}
		})
		if err != nil {
			return false, err
		}
		f.tenancy.Store(found)
	}
	return f.tenancy.Load() == onlyDefault, nil
}

// Spooled is a file that is still in the temporary directory.
type Spooled struct {
	Path string
	File *File
}

// objectDamage is what was found wrong with a remote file's object.
type objectDamage struct {
	err *objects.Error
	at  time.Time
}

// RecentDamage returns what was lately found wrong with the object. It forgets, since an operator may have put the object back.
func (f *File) RecentDamage() error {
	const remembered = time.Hour
	if d := f.damage.Load(); d != nil && time.Since(d.at) < remembered {
		return d.err
	}
	return nil
}

// NoteDamage says that a remote file's object is missing or damaged.
func (f *File) NoteDamage(err *objects.Error) { f.damage.Store(&objectDamage{err, time.Now()}) }
