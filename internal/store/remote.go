package store

import (
	"io"
	"math"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/pairs"
	"harborline.example/tidemark/internal/store/remote"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/store/turn"
)

// This file connects package remote to a store and its shards.

// Remote returns the keeper of the shard's remote files and snapshots.
func (sh *Shard) Remote() *remote.Keeper { return sh.remote }

// DamagedObject returns an error that names an object which was lately found missing or damaged, or nil.
func (s *Store) DamagedObject() error { return s.tier.DamagedObject() }

// UseBucket says where remote files are. Files leave the disk once they are older than localRetention, unless that is 0.
func (s *Store) UseBucket(reader objects.Reader, localRetention time.Duration) {
	s.tier.UseBucket(reader, localRetention)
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

// spareBytes returns how much more of the disk the store's own work may use.
func (s *Store) spareBytes() int64 {
	if s.spare == nil {
		return math.MaxInt64
	}
	return s.spare() - s.merging.Load()
}

// pinned is the published checkpoint at one instant.
type pinned struct {
	*published
	files []*shardfile.File
}

// pinLocked leaves out the state's bytes unless withState. The caller holds disk.
func (sh *Shard) pinLocked(withState bool) (pinned, error) {
	files, p, err := sh.view()
	if err != nil {
		return pinned{}, err
	}
	cp := pinned{&p, sh.publishedFiles(&p, files)}
	if withState {
		if cp.published, err = p.withState(sh.dir); err != nil {
			sh.store.scrubs.request(&sh.wantsScrub) // which reports damage
		}
	}
	return cp, err
}

// diskForRemote is remote.Disk.
type diskForRemote struct{ s *Store }

func (d diskForRemote) TmpDir() string { return d.s.tmpDir() }
func (d diskForRemote) OpenSegment(path string) (*segment.Segment, error) {
	return d.s.openSegment(path)
}
func (d diskForRemote) Reserve(files []*shardfile.File) (func(), bool) { return d.s.reserve(files) }
func (d diskForRemote) SpareBytes() int64                              { return d.s.spareBytes() }
func (d diskForRemote) FileBudget() int                                { return d.s.fileBudget() }
func (d diskForRemote) AllCold(some, files []*shardfile.File) bool     { return d.s.allCold(some, files) }
func (d diskForRemote) Decompress(packed []byte) ([]byte, error) {
	return d.s.decoder.DecodeAll(packed, nil)
}

func (d diskForRemote) Spool(fill func(io.Writer) error) (string, *segment.Segment, error) {
	return d.s.spool(fill)
}

func (d diskForRemote) Keepers() (all []*remote.Keeper) {
	for _, sh := range d.s.openShards() {
		all = append(all, sh.remote)
	}
	return all
}

// shardForRemote is remote.Shard.
type shardForRemote struct{ sh *Shard }

func (v shardForRemote) Position() cluster.Position { return v.sh.Position() }
func (v shardForRemote) Deleting() bool             { return v.sh.Deleting() }
func (v shardForRemote) ReportDamage(err error)     { v.sh.store.report(v.sh, "offload", err) }
func (v shardForRemote) Scrub()                     { v.sh.store.scrubs.request(&v.sh.wantsScrub) }

func (p *published) forRemote() remote.Published {
	return remote.Published{Position: p.position, Floor: p.floor, Horizon: p.horizon}
}

func (v shardForRemote) Files() ([]*shardfile.File, remote.Published, error) {
	files, p, err := v.sh.view()
	return files, p.forRemote(), err
}

func (v shardForRemote) Pin(withState bool) (*remote.Checkpoint, error) {
	sh := v.sh
	sh.disk.Lock()
	defer sh.disk.Unlock()
	p, err := sh.pinLocked(withState)
	if err != nil {
		return nil, err
	}
	cp := &remote.Checkpoint{Published: p.forRemote(), Files: p.files, State: p.state, Moves: p.moves, Deleting: sh.Deleting()}
	sh.reading(func() {
		cp.History = sh.history
		cp.Deletions = slices.DeleteFunc(slices.Clone(sh.deletions), func(d shardfile.Deletion) bool { return d.Index > p.position.Index })
		cp.Dropped = sh.moves.DroppedAt
		cp.Purged = sh.mover.AllPurged(sh.published.position.Index, sh.deletions.Last())
	})
	return cp, nil
}

func (v shardForRemote) Replace(old []*shardfile.File, added []shardfile.Spooled, removed uint64) (bool, error) {
	sh := v.sh
	sh.compacting.Lock()
	defer sh.compacting.Unlock()
	files, _, err := sh.view()
	if err != nil {
		return false, err
	}
	unchanged := shardfile.ContainsAll(files, old) && sh.LastRemoval() == removed
	if !unchanged || !sh.mayCompact() {
		return false, nil
	}
	return true, sh.replace(old, added...)
}

func (v shardForRemote) Example(keys []segment.Key, in segment.Range) (example string, err error) {
	streams := segment.Removal{Keys: keys}
	_, err = keysWhere(v.sh.Selection(nil, in.MinT, in.MaxT), func(s *Series) bool {
		if example == "" && len(streams.Variants(s.key)) > 0 {
			example = s.Labels().String()
		}
		return false
	})
	return example, err
}

func (d diskForRemote) Compress(dst, data []byte) []byte {
	encoder := d.s.encoders.Get().(*zstd.Encoder)
	defer d.s.encoders.Put(encoder)
	return encoder.EncodeAll(data, dst)
}

func (d diskForRemote) MergeOptions(floor int64, dense bool) segment.MergeOptions {
	return d.s.mergeOptions(floor, dense)
}
