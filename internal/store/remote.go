package store

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/pairs"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/store/turn"
)

// A remote file has its samples in the bucket, and all else in a local stub. docs/internals/remote-files.md tells the whole story.
//
//	remote_offload.go  the primary makes remote files of old ones, for its next snapshot
//	remote_follow.go   each replica adopts those that a saved inventory names, and drops what it has read back from them
//	remote_read.go     reads fetch parts of the objects, and remote_ahead.go guesses which come next
//	remote_rebuild.go  a file whose object is lost is made again from another copy, such as those of remote_kept.go
//	remote_horizon.go  Apply never reads the bucket, since the primary puts what it would need into the entry

// bucket is what UseBucket was given.
type bucket struct {
	reader         objects.Reader
	localRetention time.Duration
}

// UseBucket says where remote files are. Files leave the disk once they are older than localRetention, unless that is 0.
func (s *Store) UseBucket(reader objects.Reader, localRetention time.Duration) {
	s.bucket.Store(&bucket{reader, localRetention})
}

func (s *Store) localRetention() time.Duration {
	if b := s.bucket.Load(); b != nil {
		return b.localRetention
	}
	return 0
}

func (sh *Shard) objects() objects.OfShard {
	return objects.OfShard{cmp.Or(sh.store.bucket.Load(), new(bucket)).reader, sh.id}
}

// attachSources must be called before readers see some files.
func (sh *Shard) attachSources(files []*shardfile.File) {
	for _, f := range files {
		if f.Remote() && f.Source == nil {
			f.Source = sh.store.fetcher.Source(fetchedShard{sh}, f.Segment, f.SamplesObject())
			f.SetSource(f.Source)
		}
	}
}

// RemoteUntil reports whether a load of a series up to a time may read the bucket.
func (sh *Shard) RemoteUntil(s Series, maxt int64) bool {
	files, p, _ := sh.view()
	if p.horizon.Index == 0 {
		return false
	}
	in := segment.Range{MinT: p.floor, MaxT: maxt}
	replicas, err := sh.namedReplicas(s.key, in)
	isRemote := func(r turn.Replica) bool { return shardfile.RequireLocal(files, pairs.StreamKey(s.key, r), in) != nil }
	return err != nil || slices.ContainsFunc(append(replicas, turn.Unnamed), isRemote)
}

// RemoteUsage is the size of remote files. Their stubs count in Usage.
type RemoteUsage struct{ Files, Bytes, Samples int64 }

// RemoteUsage returns that of the shard.
func (sh *Shard) RemoteUsage() (u RemoteUsage) {
	files, _, _ := sh.view()
	for _, f := range files {
		if f.Remote() {
			u.Files++
			u.Bytes += f.SamplesObject().Size
			u.Samples += f.Samples
		}
	}
	return u
}

func (s *Store) registerRemote(with promauto.Factory) {
	gauge := func(name, help string, pick func(RemoteUsage) int64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_store_remote_" + name, Help: help}, func() (sum float64) {
			for _, sh := range s.openShards() {
				sum += float64(pick(sh.RemoteUsage()))
			}
			return sum
		})
	}
	gauge("files", "Files whose samples are only in the bucket.", func(u RemoteUsage) int64 { return u.Files })
	gauge("bytes", "Size of those files' samples in the bucket.", func(u RemoteUsage) int64 { return u.Bytes })
	gauge("samples", "Samples in those files.", func(u RemoteUsage) int64 { return u.Samples })
}

// spareBytes returns how much more of the disk the store's own work may use.
func (s *Store) spareBytes() int64 {
	if s.spare == nil {
		return math.MaxInt64
	}
	return s.spare() - s.merging.Load()
}

// noteDamagedObject marks the remote file whose object an error says is missing or damaged, if it does.
func (sh *Shard) noteDamagedObject(err error) {
	var failure *objects.Error
	if !errors.As(err, &failure) || !failure.Lasting() {
		return
	}
	files, _, _ := sh.view()
	for _, f := range files {
		if f.SamplesObject() == failure.Object && f.RecentDamage() == nil {
			f.NoteDamage(failure)
			sh.store.log.Error("reads that need an object of the bucket are refused until it is put back", "shard", sh.id, "err", err)
		}
	}
}

// DamagedObject returns an error that names an object which was lately found missing or damaged, or nil.
func (s *Store) DamagedObject() error {
	if s.bucket.Load() == nil {
		return nil
	}
	for _, sh := range s.openShards() {
		files, _, _ := sh.view()
		for _, f := range files {
			if err := f.RecentDamage(); err != nil {
				return sh.wrap(err)
			}
		}
	}
	return nil
}

type fetchedShard struct{ sh *Shard }

func (v fetchedShard) Objects() objects.OfShard { return v.sh.objects() }
func (v fetchedShard) NoteFailure(err error)    { v.sh.noteDamagedObject(err) }
func (v fetchedShard) Sources(visit func(*objects.Source) bool) {
	files, _, _ := v.sh.view()
	for _, f := range files {
		if f.Remote() && !visit(f.Source) {
			return
		}
	}
}
