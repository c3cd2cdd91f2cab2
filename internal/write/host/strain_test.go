package host

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
)

func TestANodeThatCannotCheckpointIsLeftOutUntilItCan(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*rig) (mend func()){
		"they fail": func(r *rig) func() {
			tmp := filepath.Join(r.nodes[0].dir, "store", "tmp")
			require.NoError(r.tb, os.RemoveAll(tmp))
			require.NoError(r.tb, os.WriteFile(tmp, nil, 0o600))
			return func() { require.NoError(r.tb, os.Remove(tmp)) }
		},
		"they hang": func(r *rig) func() {
			turns := r.host(0).publishing
			for range cap(turns) {
				turns <- struct{}{}
			}
			return func() {
				for range cap(turns) {
					<-turns
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 3, 1, func(cfg *Config) { cfg.MaxLogBytes = 8 << 10 })
			r.heal()
			// Each write waits for the disk, so a few long ones fill the log. None takes it from refuseLimit past strainLimit.
			padding := batch.Frame{{Data: sampleEntry(strings.Repeat("x", 1000), 1)}}
			func() {
				defer spoil(r)()
				r.eventually("n0 is out", func() bool {
					r.send(padding)
					r.tryWrite(r.shards())
					return !r.control.Map().Shards[0].View.Has("n0")
				})
				r.write()
			}()
			r.heal()
		})
	}
}

func TestCheckpointsThatFailedOnAFullDiskAreForgottenOnceItHasRoom(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	r := newRig(t, 1, 1, func(cfg *Config) {
		cfg.Space = func(string) (Space, error) {
			if full.Load() {
				return Space{Size: 1 << 30}, nil
			}
			return Space{Size: 1 << 30, Free: 1 << 29}, nil
		}
	})
	r.write()
	h, tmp := r.host(0), filepath.Join(r.nodes[0].dir, "store", "tmp")
	full.Store(true)
	r.eventually("it is short of room", func() bool { return !h.capacity.suffices(h.cfg.ID) })
	s := h.slots.get(0)
	func() {
		s.checkpointing.Lock()
		defer s.checkpointing.Unlock()
		require.NoError(t, os.RemoveAll(tmp))
		require.NoError(t, os.WriteFile(tmp, nil, 0o600))
		require.Error(t, h.checkpointLocked(s))
		require.NoError(t, os.Remove(tmp))
	}()
	require.Positive(t, h.strain.failingUntil.Load())
	full.Store(false)
	r.eventually("the failure no longer counts", func() bool { return h.strain.failingUntil.Load() == 0 })
}
