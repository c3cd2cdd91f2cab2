package host

import (
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

// fillable is a rig whose disks can be filled: a node's log then grows only by as much as its ballast shrinks.
type fillable struct {
	*rig
	limits sync.Map // by a node's folder
}

func newFillable(t *testing.T, nodes, shards int) *fillable {
	r := new(fillable)
	r.rig = newRig(t, nodes, shards, func(cfg *Config) {
		dir := filepath.Dir(cfg.Dir)
		cfg.BallastFile = filepath.Join(dir, "ballast")
		cfg.Space = func(string) (Space, error) {
			if _, isFull := r.limits.Load(dir); isFull {
				return Space{Size: 64 << 20}, nil
			}
			return Space{Size: 64 << 20, Free: 60 << 20}, nil
		}
		cfg.Sync = func(*os.File) error {
			if limit, isFull := r.limits.Load(dir); isFull && logAndBallast(dir) > limit.(int64) {
				return syscall.ENOSPC
			}
			return nil
		}
	})
	r.write()
	r.heal()
	r.awaitBallast()
	return r
}

func sizeOfAll(pattern string) (size int64) {
	paths, _ := filepath.Glob(pattern)
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			size += info.Size()
		}
	}
	return size
}

func logAndBallast(dir string) int64 { return sizeOfAll(dir+"/wal*/*") + sizeOfAll(dir+"/ballast") }

func (r *fillable) fill(i int) { r.limits.Store(r.nodes[i].dir, logAndBallast(r.nodes[i].dir)) }

func (r *fillable) hasAllBallast(i int) bool { return sizeOfAll(r.nodes[i].dir+"/ballast") == 1<<20 }

func (r *fillable) awaitBallast() {
	for i := range r.nodes {
		r.eventually("the ballast is whole", func() bool { return r.hasAllBallast(i) })
	}
}

func (r *fillable) awaitAnswers() {
	for _, id := range r.shards() {
		r.eventually("some node answers", func() bool {
			answers := false
			for i := range r.nodes {
				answers = r.read(i, id) || answers
			}
			return answers
		})
	}
}

func TestShardsThatRestartWithNoRoomForTheirLogsAnswer(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 3} {
		r := newFillable(t, nodes, 4)
		for range 2 {
			for i := range nodes {
				r.kill(i)
			}
			for i := range nodes {
				r.fill(i)
				r.start(i)
			}
			r.awaitAnswers()
		}
		r.limits.Clear()
		r.write()
		r.awaitBallast()
	}
}

func TestALossIsRepairedFromACopyOnAFullDisk(t *testing.T) {
	t.Parallel()
	r := newFillable(t, 3, 1)
	r.fill(0)
	r.write()
	for i := 1; i < 3; i++ {
		r.kill(i)
		require.NoError(t, os.RemoveAll(r.nodes[i].dir))
	}
	r.start(1)
	r.start(2)
	r.acked[0] = r.acked[0][:1]
	r.control.edit(func(m *cluster.Map) { m.Shards[0].View = m.GiveUp(0).View })
	r.write()
	r.eventually("the nodes with room answer", func() bool { return r.read(1, 0) && r.read(2, 0) })
}

func TestANodeWhoseShardsAnswerKeepsItsBallast(t *testing.T) {
	t.Parallel()
	r := newFillable(t, 1, 1)
	r.fill(0)
	require.ErrorIs(t, r.host(0).withBallast(func() error { return syscall.ENOSPC }), syscall.ENOSPC)
	require.True(t, r.hasAllBallast(0))
}
