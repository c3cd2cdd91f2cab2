package host

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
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
			func() {
				defer spoil(r)()
				r.eventually("n0 is out", func() bool {
					r.tryWrite(r.shards())
					return !r.control.Map().Shards[0].View.Has("n0")
				})
				r.write()
			}()
			r.heal()
		})
	}
}
