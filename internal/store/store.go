package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/contain"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/store/exemplars"
	"harborline.example/tidemark/internal/store/kept"
	"harborline.example/tidemark/internal/store/labelpool"
	"harborline.example/tidemark/internal/store/moves"
	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/pairs"
	"harborline.example/tidemark/internal/store/remote"
	"harborline.example/tidemark/internal/wire"
)

// Options configures a Store. The zero value works.
type Options struct {
	// OnDamage is told, on a background goroutine and perhaps more than once, of damage that a scrub or a compaction
	// finds. The shard goes on serving what is undamaged. OnDamage must not close the Store.
	OnDamage func(id cluster.ShardID, err error)
	// MaxMetadataBytes is shared equally by the open shards, and 0 is no limit. Descriptions beyond a primary's share
	// are dropped by all replicas.
	MaxMetadataBytes int64
	// MaxExemplarBytes is shared by the open shards, as exemplar.Share says. 0 is no limit.
	MaxExemplarBytes int64
	// MaxMappings is the kernel's limit for the process, and 0 is none.
	MaxMappings int64
	// DenseAfter is how much older than a shard's newest sample a file must be, to be packed smaller and slower to read. 0 is 32 days.
	DenseAfter time.Duration
	// Spare returns the bytes of the disk that merges may use. By default there is no limit.
	Spare func() int64
	// CacheBytes is the disk for parts of remote files. 0 is 4 GiB.
	CacheBytes int64
	// MaxOffloadBytes is the memory through which files may leave a disk that has no room to spare. 0 is 1 GiB.
	MaxOffloadBytes int64
	// MaxMergeBytes is the memory that one merge may take for the labels of retired series. With less it reads them more often. 0 is no limit.
	MaxMergeBytes int64
	// MaxIndexBytes bounds indexes and tails, and 0 is no limit. They get what Budget has free, and at least a sixteenth of this.
	MaxIndexBytes int64
	Budget        *memory.Budget
	// Level returns the cluster's feature level, which decides the formats that are written. By default it is level.Newest.
	Level func() level.Level
	// Now returns the cluster's time, with which the times of samples are compared. By default it is time.Now.
	Now func() time.Time
	// Waiting, if set, is called when a read begins to wait for the bucket, and done when it goes on.
	Waiting func() (done func())
	// SyncDir stands in for wire.SyncDir where the folders of shards are opened and dropped. It is for tests.
	SyncDir    func(dir string) error
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Store owns one directory, with a directory for each shard in it.
type Store struct {
	dir, tmp string
	log      *slog.Logger
	guard    *contain.Guard // for entries
	onDamage func(cluster.ShardID, error)
	syncDir  func(string) error
	spare    func() int64
	level    func() level.Level
	now      func() time.Time
	merging  atomic.Int64  // bytes of the files that are being merged
	expired  atomic.Bool   // see HasExpired
	mapped   *atomic.Int64 // see MappedBytes
	decoder  *zstd.Decoder

	scratch, samples, encoders sync.Pool
	merged, evictedExemplars   prometheus.Counter

	ctx                 context.Context // ends at Close
	cancel              context.CancelFunc
	workers             sync.WaitGroup
	compactions, scrubs chore

	denseAfter               time.Duration
	maxMetadata, maxMappings int64
	maxMerge                 int64
	shards                   atomic.Int64 // len(open)
	exemplarBudget           *exemplars.Budget
	kept                     *kept.Budget
	findings                 findings
	labelSeed                maphash.Seed // of each index.Strips
	dictionaries             labelpool.Dictionaries

	tier        *remote.Tier
	hasHorizons atomic.Bool // some shard has had one

	mu   sync.Mutex
	open map[cluster.ShardID]*Shard

	importing sync.Mutex
	imports   map[cluster.ShardID]bool // in progress
}

// Now is Options.Now.
func (s *Store) Now() time.Time { return s.now() }

// Now is Options.Now.
func (sh *Shard) Now() time.Time { return sh.store.now() }

// Open uses dir, creating it if need be. It opens no shard.
func Open(dir string, opts Options) (*Store, error) {
	s := &Store{
		dir: dir, tmp: filepath.Join(dir, "tmp"), log: cmp.Or(opts.Logger, slog.New(slog.DiscardHandler)),
		onDamage: opts.OnDamage, spare: opts.Spare, syncDir: wire.SyncDir,
		mapped:      new(atomic.Int64),
		scratch:     sync.Pool{New: func() any { return new(scratch) }},
		samples:     sync.Pool{New: func() any { return new(Samples) }},
		encoders:    sync.Pool{New: newEncoder},
		compactions: make(chore, compactors), scrubs: make(chore, 1),
		open: map[cluster.ShardID]*Shard{}, imports: map[cluster.ShardID]bool{}, maxMetadata: cmp.Or(opts.MaxMetadataBytes, math.MaxInt64),
		maxMappings: cmp.Or(opts.MaxMappings, math.MaxInt64), maxMerge: opts.MaxMergeBytes,
	}
	s.kept = kept.New(opts.Budget, cmp.Or(opts.MaxIndexBytes, math.MaxInt64/4))
	s.guard = contain.NewGuard()
	s.guard.Register(opts.Registerer, "entry")
	s.labelSeed = maphash.MakeSeed()
	s.denseAfter = cmp.Or(opts.DenseAfter, defaultDenseAfter)
	s.exemplarBudget = exemplars.NewBudget(opts.MaxExemplarBytes, s.exemplarKeepers)
	s.level = opts.Level
	if s.level == nil {
		s.level = func() level.Level { return level.Newest }
	}
	s.now = opts.Now
	if s.now == nil {
		s.now = time.Now
	}
	if opts.SyncDir != nil {
		s.syncDir = opts.SyncDir
	}
	var decErr error
	s.decoder, decErr = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(4<<30))
	if err := errors.Join(decErr, os.MkdirAll(dir, 0o700), os.RemoveAll(s.tmp),
		wire.SyncDir(dir), wire.SyncDir(filepath.Dir(filepath.Clean(dir)))); err != nil {
		return nil, fmt.Errorf("open the store: %w", err)
	}
	s.tmpDir()
	s.ctx, s.cancel = context.WithCancel(context.Background())
	fetcher := objects.NewFetcher(s.ctx, objects.Options{CacheBytes: opts.CacheBytes, Dir: s.tmpDir, Spare: s.spareBytes, Waiting: opts.Waiting, Registerer: opts.Registerer})
	s.tier = remote.NewTier(diskForRemote{s}, fetcher, opts.MaxOffloadBytes, s.log)
	s.register(promauto.With(opts.Registerer))
	for range compactors {
		s.workers.Go(s.compactLoop)
	}
	s.workers.Go(s.scrubLoop)
	return s, nil
}

// tmpDir returns the folder for unfinished files. It is made when it is needed, so that the store opens on a full disk and outlives
// whatever cleans such folders away. If that fails, so does its use.
func (s *Store) tmpDir() string {
	_ = os.Mkdir(s.tmp, 0o700)
	return s.tmp
}

func (s *Store) register(with promauto.Factory) {
	gauge := func(name, help string, pick func(Usage) int64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_store_" + name, Help: help}, func() float64 { return float64(pick(s.Stats())) })
	}
	gauge("live_series", "Series that have been written recently, in all shards held here.", func(u Usage) int64 { return u.Series })
	gauge("live_streams", "Streams of live series: one for each replica of a pair that writes one.", func(u Usage) int64 { return u.Streams })
	gauge("files", "Segment files in use.", func(u Usage) int64 { return u.Files })
	gauge("file_bytes", "Size of the files in use.", func(u Usage) int64 { return u.Bytes })
	gauge("file_samples", "Samples in the files in use.", func(u Usage) int64 { return u.Samples })
	gauge("unflushed_bytes", "Memory held by samples that are in no file yet.", func(u Usage) int64 { return u.Unflushed })
	s.registerExemplars(with)
	s.tier.Register(with)
	s.merged = with.NewCounter(prometheus.CounterOpts{Name: "tidemark_store_compacted_bytes_total", Help: "Bytes written by compaction."})
}

// Close closes every shard and stops background work. It takes no checkpoint.
func (s *Store) Close() error {
	s.cancel()
	for _, sh := range s.openShards() {
		s.closeShard(sh.id)
	}
	s.workers.Wait()
	s.tier.Close()
	return nil
}

func (s *Store) shardDir(id cluster.ShardID) string {
	return filepath.Join(s.dir, fmt.Sprintf("%04d", id))
}

// Shards lists the shards that have files on disk.
func (s *Store) Shards() (ids []cluster.ShardID, err error) {
	entries, err := os.ReadDir(s.dir)
	if err != nil {
		return nil, fmt.Errorf("list the shards on disk: %w", err)
	}
	for _, e := range entries {
		if id, err := strconv.ParseUint(e.Name(), 10, 32); err == nil {
			ids = append(ids, cluster.ShardID(id))
		}
	}
	return ids, nil
}

// Stats sums the usage of the open shards.
func (s *Store) Stats() (u Usage) {
	for _, sh := range s.openShards() {
		one := sh.Usage()
		u = Usage{u.Series + one.Series, u.Streams + one.Streams, u.Weight + one.Weight, u.Files + one.Files, u.Bytes + one.Bytes, u.Samples + one.Samples, u.Unflushed + one.Unflushed, u.Retired + one.Retired}
	}
	return u
}

func (s *Store) openShards() []*Shard {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.open))
}

func (s *Store) newShard(id cluster.ShardID) *Shard {
	sh := &Shard{store: s, id: id, dir: s.shardDir(id), nextFile: 1, fencedAt: time.Now(), departures: new(departures), nextEvent: new(loggedEvent), state: s.emptyState(), published: nothingPublished()}
	sh.ctx, sh.cancel = context.WithCancel(s.ctx)
	sh.kept = s.kept
	sh.selecting = make(chan struct{}, runtime.GOMAXPROCS(0))
	sh.remote = s.tier.Keeper(shardForRemote{sh}, id, sh.dir)
	sh.exemplarKeeper = exemplars.NewKeeper(&sh.exemplars, &sh.moves.State)
	sh.mover = moves.NewMover(&sh.moves, shardForMoves{slotView{sh}})
	sh.chooser = pairs.NewChooser(&sh.replicas, &shardForPairs{liveForPairs{&sh.state}, sh}, sh.mu.RLocker(), &sh.floor)
	sh.arrivals.since = s.now().UnixMilli()
	sh.mu.shard = sh
	sh.mu.publish()
	return sh
}

// Open returns a shard as it was at its last published checkpoint, or empty if it has none. It first closes an earlier
// Shard of that id. ErrCorrupt means that the copy must be dropped or imported.
func (s *Store) Open(id cluster.ShardID) (*Shard, error) {
	sh, err := s.OpenToReplay(id)
	if err == nil {
		sh.EndReplay()
	}
	return sh, err
}

// OpenToReplay is Open for a shard that counts no series until EndReplay.
func (s *Store) OpenToReplay(id cluster.ShardID) (*Shard, error) {
	s.closeShard(id)
	sh := s.newShard(id)
	if err := sh.restore(); err != nil {
		sh.cancel()
		return nil, sh.wrap(err)
	}
	sh.counts.paused = true
	sh.counts.savedBirths = sh.births
	sh.arrivals.paused = true
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return nil, sh.wrap(ErrClosed)
	}
	sh.exemplarKeeper.Weigh()
	sh.raiseHorizon(sh.horizon)
	sh.remote.Attach(sh.files)
	s.open[id] = sh
	if len(sh.files) > 0 || !sh.moves.IsZero() { // Only a compaction finds out what has been purged.
		s.compactions.request(&sh.wantsCompaction)
		s.scrubs.request(&sh.wantsScrub)
	}
	s.shards.Store(int64(len(s.open)))
	return sh, nil
}

func (s *Store) closeShard(id cluster.ShardID) {
	s.mu.Lock()
	sh := s.open[id]
	delete(s.open, id)
	s.shards.Store(int64(len(s.open)))
	s.mu.Unlock()
	if sh != nil {
		sh.close()
	}
}

// Drop closes shards and deletes their files, with one fsync for all. A crash leaves all of a shard's files or none.
func (s *Store) Drop(ids ...cluster.ShardID) (err error) {
	var bins []string
	for _, id := range ids {
		s.closeShard(id)
		if s.ctx.Err() != nil {
			return ErrClosed
		}
		bin := filepath.Join(s.tmpDir(), fmt.Sprint("dropped", id))
		bins = append(bins, bin)
		if failed := errors.Join(os.RemoveAll(bin), os.Rename(s.shardDir(id), bin)); !errors.Is(failed, fs.ErrNotExist) {
			err = errors.Join(err, failed)
		}
	}
	if err == nil {
		err = s.syncDir(s.dir)
	}
	for i := 0; err == nil && i < len(bins); i++ {
		err = os.RemoveAll(bins[i])
	}
	if err != nil {
		return fmt.Errorf("drop shards %v: %w", ids, err)
	}
	return nil
}
