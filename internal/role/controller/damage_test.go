package controller_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// No node runs that could make up for the entry, and no new term restates it.
func TestAFollowerWithADamagedEntryCatchesUpFromItsLeader(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 1)
	f.awaitGroup(3)
	f.awaitPlan(2)
	leader, c := f.leader(), f.controllers[0]
	if c == leader {
		c = f.controllers[1]
	}
	hasThePlan := func() bool { return c.control.Plan().Hash() == leader.control.Plan().Hash() }
	f.until("the follower to have version 2", hasThePlan)
	f.kill(c, f.members[0])
	path := filepath.Join(c.dir, "raft.db")
	db, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(db, []byte("metric_"), []byte("metrik_")), 0o600))

	f.start(c)
	require.FileExists(t, filepath.Join(c.dir, "damaged", "raft.db"))
	f.until("the follower to have version 2 again", hasThePlan)
}
