package host

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/knownbug"
)

// restartFull has the only node resume its shard on a disk that fails, and returns whether it answers before there is room again.
func (r *rig) restartFull(fill, free func()) (broken error) {
	r.kill(0)
	r.control.down.Store(true)
	r.start(0)
	fill()
	r.control.down.Store(false)
	r.eventually("a write has failed", func() bool { return r.host(0).diskFailure.Load() != nil })
	time.Sleep(time.Second)
	if !r.read(0, 0) {
		broken = errors.New("the shard does not answer")
	}
	free()
	r.heal()
	return broken
}

// A file stands where the store makes its unfinished ones, so no ballast is enough.
func TestKnownAShardThatRestartsWithNoRoomForADeletionDoesNotAnswer(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, nil)
	r.write()
	r.heal()
	tmp := filepath.Join(r.nodes[0].dir, "store", "tmp")
	fill := func() { require.NoError(t, errors.Join(os.RemoveAll(tmp), os.WriteFile(tmp, nil, 0o600))) }
	fill()
	all := batch.Deletion{Selectors: [][]*labels.Matcher{nil}, MinT: math.MinInt64, MaxT: math.MaxInt64}
	require.Equal(t, batch.Refused, r.send(batch.Frame{{Data: all.Append(nil)}})[0].Status)
	clear(r.acked)
	knownbug.Open(t, "full-disks-stop-queries-after-restart", r.restartFull(fill, func() { require.NoError(t, os.Remove(tmp)) }))
}

// This rig's nodes have no ballast, like one that has used it up or never had room for it.
func TestKnownAShardThatRestartsWithNoRoomForItsLogDoesNotAnswer(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, nil)
	r.write()
	fail := &r.nodes[0].syncErr
	knownbug.Open(t, "full-disks-stop-queries-after-restart", r.restartFull(func() { fail.Store(new(error(syscall.ENOSPC))) }, func() { fail.Store(nil) }))
}

func TestKnownALossIsNotRepairedFromACopyOnAFullDisk(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 1, nil)
	r.write()
	r.heal()
	r.nodes[0].syncErr.Store(new(error(syscall.ENOSPC)))
	r.write()
	for i := 1; i < 3; i++ {
		r.kill(i)
		require.NoError(t, os.RemoveAll(r.nodes[i].dir))
	}
	r.start(1)
	r.start(2)
	r.acked[0] = r.acked[0][:1]
	r.control.edit(func(m *cluster.Map) { m.Shards[0].View = m.GiveUp(0).View })
	var broken error
	time.Sleep(8 * time.Second)
	if !r.read(1, 0) && !r.read(2, 0) {
		broken = errors.New("the shard does not answer, although two of its nodes have room")
	}
	r.nodes[0].syncErr.Store(nil)
	r.heal()
	knownbug.Open(t, "loss-waits-for-full-survivor", broken)
}
