package host

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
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
