package store

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"harborline.example/tidemark/internal/store/pairs"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/turn"
	"harborline.example/tidemark/internal/wire"
)

// A remote file has its samples in the bucket, and all else in a local stub. docs/internals/remote-files.md tells the whole story.
//
//	remote_offload.go  the primary makes remote files of old ones, for its next snapshot
//	remote_follow.go   each replica adopts those that a saved inventory names, and drops what it has read back from them
//	remote_read.go     reads fetch parts of the objects, and remote_ahead.go guesses which come next
//	remote_rebuild.go  a file whose object is lost is made again from another copy, such as those of remote_kept.go
//	remote_horizon.go  Apply never reads the bucket, since the primary puts what it would need into the entry

const defaultCacheBytes = 4 << 30

// bucket is what UseBucket was given.
type bucket struct {
	objects        Objects
	localRetention time.Duration
}

// UseBucket says where remote files are. Files leave the disk once they are older than localRetention, unless that is 0.
func (s *Store) UseBucket(objects Objects, localRetention time.Duration) {
	s.bucket.Store(&bucket{objects, localRetention})
}

func (s *Store) localRetention() time.Duration {
	if b := s.bucket.Load(); b != nil {
		return b.localRetention
	}
	return 0
}

func (sh *Shard) objects() shardObjects {
	return shardObjects{cmp.Or(sh.store.bucket.Load(), new(bucket)).objects, sh.id}
}

// samplesObject returns the object of a remote file's samples, and the zero value for a local file.
func (f *file) samplesObject() Object {
	if !f.Remote() {
		return Object{}
	}
	return readObject(wire.NewReader(f.Object()))
}

// wholeSize counts a remote file's samples too.
func (f *file) wholeSize() int64 { return f.Size() + f.samplesObject().Size }

// attachSources must be called before readers see some files.
func (sh *Shard) attachSources(files []*file) {
	for _, f := range files {
		if f.Remote() && f.source == nil {
			f.source = &partSource{sh: sh, stub: f.Segment, object: f.samplesObject(), serial: sh.store.fetcher.serials.Add(1)}
			f.SetSource(f.source)
		}
	}
}

// requireLocal returns segment.ErrRemote if a load of a series would read the bucket.
func requireLocal(files []*file, key segment.Key, in segment.Range) error {
	for _, f := range files {
		if needs, err := f.NeedsObject(key, in); err != nil {
			return f.wrap(err)
		} else if needs {
			return segment.ErrRemote
		}
	}
	return nil
}

// RemoteUntil reports whether a load of a series up to a time may read the bucket.
func (sh *Shard) RemoteUntil(s Series, maxt int64) bool {
	files, p, _ := sh.view()
	if p.horizon.Index == 0 {
		return false
	}
	in := segment.Range{MinT: p.floor, MaxT: maxt}
	replicas, err := sh.namedReplicas(s.key, in)
	isRemote := func(r turn.Replica) bool { return requireLocal(files, pairs.StreamKey(s.key, r), in) != nil }
	return err != nil || slices.ContainsFunc(append(replicas, turn.Unnamed), isRemote)
}

// loadLocalFiles is loadFiles without the remote ones.
func loadLocalFiles(files []*file, key segment.Key, mint, maxt int64, dst *Samples) error {
	for i, f := range files {
		if !f.Remote() {
			if err := loadFiles(files[i:i+1], key, mint, maxt, dst); err != nil {
				return err
			}
		}
	}
	return nil
}

// RemoteUsage is the size of remote files. Their stubs count in Usage.
type RemoteUsage struct{ Files, Bytes, Samples int64 }

// RemoteUsage returns that of the shard.
func (sh *Shard) RemoteUsage() (u RemoteUsage) {
	files, _, _ := sh.view()
	for _, f := range files {
		if f.Remote() {
			u.Files++
			u.Bytes += f.samplesObject().Size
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
