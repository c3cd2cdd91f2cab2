package host

import (
	"errors"
	"math"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/storetest"
)

// sampleFiles returns how many files of samples a node has.
func (r *rig) sampleFiles(i int) int {
	files, err := filepath.Glob(filepath.Join(r.nodes[i].dir, "store", "*", "*.seg"))
	require.NoError(r.tb, err)
	return len(files)
}

// fileAll checkpoints shard 0 on every node.
func (r *rig) fileAll() {
	for i := range r.nodes {
		s := r.host(i).slots.get(0)
		r.eventually("the shard is in files", func() bool {
			s.checkpointing.Lock()
			defer s.checkpointing.Unlock()
			return r.host(i).checkpointLocked(s) == nil || r.sampleFiles(i) > 0
		})
	}
}

// expireAll puts the floor past every sample so far, with a retention for which sweeps are five minutes apart.
func (r *rig) expireAll() {
	r.clock += 1000
	r.control.edit(func(m *cluster.Map) { m.Clock, m.Floor = r.clock+(24*time.Hour).Milliseconds(), r.clock })
}

func TestFullDisksTakeNoSamplesAndStillExpireTheOldOnes(t *testing.T) {
	t.Parallel()
	var full atomic.Int32 // how many of the nodes' disks are
	r := newRig(t, 3, 1, func(cfg *Config) {
		cfg.Space = func(string) (Space, error) {
			if int32(cfg.ID[1]-'0') >= 3-full.Load() {
				return Space{Size: 1 << 30, Free: 1 << 20}, nil
			}
			return Space{Size: 1 << 30, Free: 1 << 29}, nil
		}
	})
	r.control.edit(func(m *cluster.Map) { m.Clock, m.Floor = (24 * time.Hour).Milliseconds(), 0 })
	r.write()
	r.heal()
	r.eventually("the first floor is logged", func() bool { return r.host(0).Held(0).Floor() == 0 })
	r.fileAll()

	full.Store(1)
	r.eventually("the primary knows of one full disk", r.host(0).capacity.anyShort.Load)
	require.NotEmpty(t, r.host(2).Troubles())
	r.write()

	full.Store(2) // both backups'
	r.eventually("samples are refused", func() bool { return r.send(batch.Frame{{Data: sampleEntry("other", 1)}})[0].Cause == noRoom })
	full.Store(3)
	r.expireAll()
	r.eventually("the expired files have gone", func() bool {
		return !slices.ContainsFunc([]int{0, 1, 2}, func(i int) bool { return r.sampleFiles(i) > 0 })
	})
	full.Store(0)
	r.write()
}

// It is not parallel, since it stops the process's own collections.
func TestDeletedFilesGiveTheirRoomBackBeforeTheDiskIsFull(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	r := newRig(t, 1, 1, func(cfg *Config) {
		cfg.Space = func(string) (Space, error) { return Space{Size: 1 << 20, Free: 1 << 20}, nil }
	})
	h := r.host(0)
	const moved = 9
	shard := storetest.Open(t, h.cfg.Store, moved)
	for at := range int64(10_000) {
		shard.Append(labels.FromStrings("__name__", "m"), at, math.Sqrt(float64(at)))
	}
	shard.Flush()
	require.Positive(t, h.cfg.Store.MappedBytes())
	require.NoError(t, h.cfg.Store.Drop(moved))
	r.eventually("it is unmapped", func() bool { return h.cfg.Store.MappedBytes() == 0 })
	require.Empty(t, h.Troubles())
}

func TestADiskThatGivesNoSizeIsNotFull(t *testing.T) {
	t.Parallel()
	var asked atomic.Int32
	r := newRig(t, 1, 1, func(cfg *Config) {
		cfg.Space = func(string) (Space, error) { asked.Add(1); return Space{}, nil }
	})
	r.write()
	asked.Store(0)
	r.eventually("it has looked at the disk again", func() bool { return asked.Load() >= 2 })
	require.Empty(t, r.tryWrite(r.shards()))
}

func TestTheLogShrinksWithTheFreeSpace(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, func(cfg *Config) {
		cfg.Space = func(string) (Space, error) { return Space{Size: 1 << 30, Free: 192 << 20}, nil }
	})
	r.eventually("a checkpoint of the longest log fits", func() bool { return refuseLimit*r.host(0).limit.Load() < 128<<20 })
}

func TestANewHolderCopiesNothingOntoAFullDisk(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	full.Store(true)
	r := newRig(t, 4, 1, func(cfg *Config) {
		cfg.Space = func(string) (Space, error) {
			if cfg.ID == "n3" && full.Load() {
				return Space{Size: 1 << 30, Free: 1 << 20}, nil
			}
			return Space{Size: 1 << 30, Free: 1 << 29}, nil
		}
	})
	r.write()
	r.heal()
	source := r.host(0).slots.get(0)
	source.checkpointing.Lock()
	err := r.host(0).checkpointLocked(source)
	source.checkpointing.Unlock()
	require.NoError(t, err)
	r.control.down.Store(true) // so that the new holder stays outside the view
	r.control.edit(func(m *cluster.Map) {
		m.Shards[0].Replicas = append(slices.Clone(m.Shards[0].Replicas), "n3")
		m.Shards[0].Joining = "n3"
	})
	download := func() error {
		m, s := r.control.Map(), r.host(3).slots.get(0)
		s.importing.Lock()
		defer s.importing.Unlock()
		return r.host(3).download(m.Cluster, s, m.Members["n0"])
	}
	r.eventually("the copy is refused", func() bool { return errors.Is(download(), errNoRoomForCopy) })
	require.Zero(t, testutil.ToFloat64(r.host(3).metrics.copiedBytes))
	full.Store(false)
	require.NoError(t, r.host(3).checkRoomForCopy(0))
}
