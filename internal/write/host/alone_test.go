package host

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASingleNodeKeepsTheEntriesThatFollowDamage(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, nil)
	for range 30 {
		r.write()
	}
	had := r.host(0).Held(0).Position().Index
	r.kill(0)
	flipBits(t, filepath.Join(r.nodes[0].dir, "wal"))
	r.start(0)
	var has uint64
	r.eventually("it answers", func() bool {
		sh, _, ok := r.host(0).BeginRead(0)
		if ok {
			has = sh.Position().Index
		}
		return ok
	})
	require.GreaterOrEqual(t, has, had)
}

func TestANodeThatWasOnceAloneIsRepairedFromItsPeers(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 1, nil)
	r.heal()
	r.kill(0)
	dir := filepath.Join(r.nodes[0].dir, "wal")
	require.NoError(t, os.CopyFS(dir+".mirror", os.DirFS(dir)))
	r.start(0)
	r.heal()
	for range 30 {
		r.write()
	}
	r.kill(0)
	flipBits(t, dir)
	r.start(0)
	r.heal()
}
