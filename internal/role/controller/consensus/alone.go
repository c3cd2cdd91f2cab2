package consensus

import (
	"errors"
	"os"
	"path/filepath"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/wire"
)

// A controller with an empty disk and no --peers founds a group of one, unless it hears of an existing group first. If its real
// group was only silent just then, there are two groups. Raft would take their logs for one, since both begin with the same
// terms, and this member would go on believing that it is a majority by itself. So when the real group calls, the member discards
// its own log and starts again, provided that nothing has happened in it yet.

// aloneKey marks a log that this member began as a group of one.
const aloneKey = "TidemarkFoundedAlone"

// claimedFile says that a group has counted this member as one of theirs, when it gave its own log up. That group may be
// silent again at its next start, as it is during an election, so it never founds one alone.
const claimedFile = "claimed"

// ErrStartAgain is why a member stops that has founded a group of one by mistake, or whose log has diverged. Close empties its
// folder, and the next Start joins the real group.
var ErrStartAgain = errors.New("this controller's log is not that of the group in which it has a seat")

// claimed is called when another controller counts this one as a member of its group. If this member has founded a group by
// mistake, claimed stops it with ErrStartAgain, and fails.
func (g *Group) claimed() error {
	if !g.provisional() {
		return nil
	}
	g.stop(ErrStartAgain)
	return fault.Refused("controller %s is starting again", g.cfg.Self.ID)
}

// provisional reports whether this member has founded a group in which nothing has happened yet.
func (g *Group) provisional() bool {
	return g.alone.Load() && g.Cluster() == "" && len(g.Servers()) == 1
}

func wasClaimed(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, claimedFile))
	return err == nil
}

func markClaimed(dir string) error {
	return errors.Join(os.WriteFile(filepath.Join(dir, claimedFile), nil, 0o600), wire.SyncDir(dir))
}

func discard(dir string) error {
	if err := markClaimed(dir); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(filepath.Join(dir, snapshotsDir)), os.Remove(filepath.Join(dir, logFile)), wire.SyncDir(dir))
}
