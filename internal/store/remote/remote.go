// Package remote saves a shard to the bucket, brings it back, and lets its old files leave their samples there.
//
// A remote file has its samples in the bucket, and all else in a local stub. docs/internals/remote-files.md tells the whole story.
//
//	snapshot.go  a published checkpoint as objects, which an Inventory names, and from which restore.go makes a shard again
//	offload.go   the primary makes remote files of old ones, for its next snapshot, and divide.go takes the old part of a file
//	follow.go    each replica adopts those that a saved inventory names, and drops what it has read back from them
//	rebuild.go   a file whose object is lost is made again from another copy, such as those of kept.go
//
// The package works on whole files, and knows nothing of live series. It sees the store through the interfaces Disk and Shard.
// Queries read remote files through package objects, and entries never do: see package evidence.
package remote

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/store/change"
	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
)

// Disk is what a Tier sees of its store.
type Disk interface {
	// Keepers returns those of the open shards.
	Keepers() []*Keeper

	// TmpDir is the folder for unfinished files.
	TmpDir() string
	// OpenSegment maps a file.
	OpenSegment(path string) (*segment.Segment, error)
	// Spool writes a segment to TmpDir, syncs it, and maps it. The caller moves or removes it.
	Spool(fill func(io.Writer) error) (path string, _ *segment.Segment, _ error)
	// Reserve takes room for as much as some files have, if the disk has that many SpareBytes.
	Reserve(files []*shardfile.File) (release func(), fits bool)
	SpareBytes() int64
	// FileBudget is how many remote files a shard may keep.
	FileBudget() int
	MergeOptions(floor int64, dense bool) segment.MergeOptions
	// AllCold reports whether some of a shard's files are all old enough to be packed densely.
	AllCold(some, files []*shardfile.File) bool

	// Compress appends data to dst as Decompress reads it.
	Compress(dst, data []byte) []byte
	Decompress(packed []byte) ([]byte, error)
}

// Shard is what a Keeper sees of its shard. The methods take the shard's locks themselves.
type Shard interface {
	// Files returns the present ones, and tells of the published checkpoint. It fails once the shard has closed.
	Files() ([]*shardfile.File, Published, error)
	// Pin returns the published checkpoint. Its State is nil unless withState.
	Pin(withState bool) (*Checkpoint, error)
	// Position is that of the last entry applied.
	Position() cluster.Position
	// Deleting reports whether a deletion has been applied that no published checkpoint has yet.
	Deleting() bool
	// Replace swaps some published files for others with the same samples. It returns false if an old one has gone, or if an
	// entry after the index removed may take samples out of the files.
	Replace(old []*shardfile.File, added []shardfile.Spooled, removed uint64) (bool, error)
	// Example returns the labels of some series in a range that one of the keys is of, for a message.
	Example(keys []segment.Key, in segment.Range) (string, error)
	// ReportDamage is for an error that says that this copy of the shard is corrupt. Scrub asks the store to look for such damage.
	ReportDamage(err error)
	Scrub()
}

// Published tells of a shard's published checkpoint.
type Published struct {
	Position cluster.Position
	Floor    int64
	Horizon  batch.Horizon
}

// Checkpoint is a shard's published checkpoint at one instant.
type Checkpoint struct {
	Published
	Files []*shardfile.File
	State []byte // compressed
	Moves widen.State

	Deletions shardfile.Deletions // up to the checkpoint
	Deleting  bool                // a later deletion has been applied
	Dropped   uint64              // the index of the last entry that dropped series of a moved metric
	Purged    bool                // the files have nothing of the metrics that have moved away
	History   change.History      // which may go beyond the checkpoint
}

// Tier is the remote files of all of a store's shards.
type Tier struct {
	disk    Disk
	log     *slog.Logger
	fetcher *objects.Fetcher
	bucket  atomic.Pointer[bucket] // or nil
	// offloadBytes is the memory that workspaces have reserved.
	offloadBytes    atomic.Int64
	maxOffloadBytes int64
}

// NewTier takes the memory through which files may leave a disk that has no room to spare. 0 is 1 GiB.
func NewTier(disk Disk, fetcher *objects.Fetcher, maxOffloadBytes int64, log *slog.Logger) *Tier {
	return &Tier{disk: disk, log: log, fetcher: fetcher, maxOffloadBytes: cmp.Or(maxOffloadBytes, shardfile.MaxBytes)}
}

// Close ends the use of the disk.
func (t *Tier) Close() { t.fetcher.Close() }

// Keeper looks after the remote files of one shard, and its snapshots. It is safe for concurrent use.
type Keeper struct {
	tier  *Tier
	shard Shard
	id    cluster.ShardID
	dir   string

	// offloading comes before all of the shard's locks, and is the only one that is held while the bucket is read.
	offloading sync.Mutex
	offers     atomic.Pointer[[]*offer] // changed under offloading
	hasKept    atomic.Bool              // see kept.go
}

// Keeper returns one for a shard that has its files in dir.
func (t *Tier) Keeper(shard Shard, id cluster.ShardID, dir string) *Keeper {
	return &Keeper{tier: t, shard: shard, id: id, dir: dir}
}

// wrap names the shard in an error.
func (k *Keeper) wrap(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("shard %d: %w", k.id, err)
}

// bucket is what UseBucket was given.
type bucket struct {
	reader         objects.Reader
	localRetention time.Duration
}

// UseBucket says where remote files are. Files leave the disk once they are older than localRetention, unless that is 0.
func (t *Tier) UseBucket(reader objects.Reader, localRetention time.Duration) {
	t.bucket.Store(&bucket{reader, localRetention})
}

// LocalRetention is how old files may get on the disk, or 0 for no limit.
func (t *Tier) LocalRetention() time.Duration {
	if b := t.bucket.Load(); b != nil {
		return b.localRetention
	}
	return 0
}

func (k *Keeper) objects() objects.OfShard {
	return objects.OfShard{Reader: cmp.Or(k.tier.bucket.Load(), new(bucket)).reader, Shard: k.id}
}

// Attach must be called before readers see some files.
func (k *Keeper) Attach(files []*shardfile.File) {
	for _, f := range files {
		if f.Remote() && f.Source == nil {
			f.Source = k.tier.fetcher.Source(fetchedShard{k}, f.Segment, f.SamplesObject())
			f.SetSource(f.Source)
		}
	}
}

// Usage is the size of remote files. Their stubs are local files.
type Usage struct{ Files, Bytes, Samples int64 }

// Usage returns that of the shard.
func (k *Keeper) Usage() (u Usage) {
	files, _, _ := k.shard.Files()
	for _, f := range files {
		if f.Remote() {
			u.Files++
			u.Bytes += f.SamplesObject().Size
			u.Samples += f.Samples
		}
	}
	return u
}

// Register adds the metrics of remote files.
func (t *Tier) Register(with promauto.Factory) {
	gauge := func(name, help string, pick func(Usage) int64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_store_remote_" + name, Help: help}, func() (sum float64) {
			for _, k := range t.disk.Keepers() {
				sum += float64(pick(k.Usage()))
			}
			return sum
		})
	}
	gauge("files", "Files whose samples are only in the bucket.", func(u Usage) int64 { return u.Files })
	gauge("bytes", "Size of those files' samples in the bucket.", func(u Usage) int64 { return u.Bytes })
	gauge("samples", "Samples in those files.", func(u Usage) int64 { return u.Samples })
}

// noteDamagedObject marks the remote file whose object an error says is missing or damaged, if it does.
func (k *Keeper) noteDamagedObject(err error) {
	var failure *objects.Error
	if !errors.As(err, &failure) || !failure.Lasting() {
		return
	}
	files, _, _ := k.shard.Files()
	for _, f := range files {
		if f.SamplesObject() == failure.Object && f.RecentDamage() == nil {
			f.NoteDamage(failure)
			k.tier.log.Error("reads that need an object of the bucket are refused until it is put back", "shard", k.id, "err", err)
		}
	}
}

// DamagedObject returns an error that names an object which was lately found missing or damaged, or nil.
func (t *Tier) DamagedObject() error {
	if t.bucket.Load() == nil {
		return nil
	}
	for _, k := range t.disk.Keepers() {
		files, _, _ := k.shard.Files()
		for _, f := range files {
			if err := f.RecentDamage(); err != nil {
				return k.wrap(err)
			}
		}
	}
	return nil
}

// fetchedShard is objects.Shard.
type fetchedShard struct{ k *Keeper }

func (v fetchedShard) Objects() objects.OfShard { return v.k.objects() }
func (v fetchedShard) NoteFailure(err error)    { v.k.noteDamagedObject(err) }
func (v fetchedShard) Sources(visit func(*objects.Source) bool) {
	files, _, _ := v.k.shard.Files()
	for _, f := range files {
		if f.Remote() && !visit(f.Source) {
			return
		}
	}
}
