package widen

import (
	"context"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/fleet"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/suite"
)

// breakpoints is a cluster whose nodes pause themselves at a chosen moment of a move.
type breakpoints struct {
	*rig.Cluster
	dir string
}

func startWithBreakpoints(t *testing.T, o rig.Options) breakpoints {
	dir := t.TempDir()
	o.Flags = map[string][]string{"node": {"--test-breakpoints", dir, "--test-checkpoint-every", "3s"}}
	return breakpoints{rig.Start(t, o), dir}
}

// moveUntil begins moves until a node has paused at a moment of a new one, and returns that node. A move can be cancelled before
// then, since the fault before may still be having effects.
func (b breakpoints) moveUntil(moment string, shards int) (paused *fleet.Process) {
	b.T.Helper()
	past := rig.File(b.T, moment, strconv.FormatUint(gridOf(b.Cluster, moving).Generation, 10))
	require.NoError(b.T, os.Rename(past, filepath.Join(b.dir, moment)))
	ctx, stop := context.WithCancel(b.T.Context())
	var asking sync.WaitGroup
	b.T.Cleanup(asking.Wait)
	defer stop()
	asking.Go(func() {
		for pulse.Sleep(ctx, 200*time.Millisecond) {
			b.Post("/api/v1/admin/widen", url.Values{"metric": {moving}, "shards": {strconv.Itoa(shards)}})
		}
	})
	rig.Until(b.T, "a node reaches "+moment, func() bool {
		i := slices.IndexFunc(b.Nodes, func(p *fleet.Process) bool { return os.Remove(filepath.Join(b.dir, p.ID)) == nil })
		if i >= 0 {
			paused = b.Nodes[i]
		}
		return i >= 0
	})
	rig.Until(b.T, paused.ID+" has paused", func() bool { // An earlier SIGCONT would be lost.
		var status syscall.WaitStatus
		pid, _ := syscall.Wait4(paused.PID(), &status, syscall.WUNTRACED|syscall.WNOHANG, nil)
		return pid > 0
	})
	return paused
}

func (b breakpoints) awaitEnd() {
	b.T.Helper()
	rig.Until(b.T, "the move ends", func() bool {
		if b.Get("/api/v1/cluster").Code != http.StatusOK {
			return false
		}
		st := b.Status()
		return st.Leader != "" && len(st.Moves) == 0
	})
}

// A step is sent by the coordinator's primary, or a Load by a source's. It commits on the primary of the shard that it is for.
func TestAMoveSurvivesAFaultAtEveryStep(t *testing.T) {
	t.Parallel()
	for _, group := range []struct {
		moments   []string
		isDecided bool
		isSwitch  bool // the default suite tries only these, with a kill
	}{
		{moments: []string{"sending-begin", "sending-load", "warming", "sending-freeze"}},
		{moments: []string{"committed-plan", "committed-begin", "committed-load", "committed-freeze"}},
		{moments: []string{"sending-last-load", "committed-last-load", "sending-decide"}, isSwitch: true},
		{moments: []string{"committed-decide", "sending-release", "committed-release", "sending-open", "committed-open", "sending-finish", "committed-finish"}, isDecided: true},
	} {
		for _, fault := range []string{"kill", "pause"} {
			t.Run(fault+" from "+group.moments[0], func(t *testing.T) {
				if !group.isSwitch || fault == "pause" {
					suite.Large(t)
				}
				rig.Parallel(t)
				testFaults(t, group.moments, group.isDecided, fault == "kill")
			})
		}
	}
}

func testFaults(t *testing.T, moments []string, isDecided, kills bool) {
	b := startWithBreakpoints(t, rig.Options{Nodes: 4, Gateways: 2, Shards: 8, Spread: 2})
	l := startLoad(b.Cluster, true)
	for _, moment := range moments {
		before := gridOf(b.Cluster, moving).Generation
		victim := b.moveUntil(moment, 4)
		t.Logf("%s: %s has reached %s", time.Now().Format(time.StampMilli), victim.ID, moment)
		if kills {
			victim.Kill()
		}
		l.requireProgress() // so the others have taken over, and no write is left waiting
		if kills {
			require.NoError(t, victim.Start())
		} else {
			victim.Signal(syscall.SIGCONT)
		}
		b.AwaitWhole()
		b.awaitEnd()
		l.requireProgress()
		if isDecided {
			require.Greater(t, gridOf(b.Cluster, moving).Generation, before, "a move that is decided switches")
		}
	}
	rig.Until(t, "a further move succeeds", func() bool { return b.Run("widen", moving, "--shards", "4").Code == 0 })
	l.requireProgress()
}

func TestAMoveNeedsNoController(t *testing.T) {
	rig.Parallel(t)
	b := startWithBreakpoints(t, rig.Options{Gateways: 2, Shards: 8, Spread: 2})
	l := startLoad(b.Cluster, true)
	node := b.moveUntil("sending-begin", 4)
	node.Signal(syscall.SIGCONT)
	b.Controllers[0].Kill()
	rig.Until(t, "the metric has moved", func() bool { return total(b.Cluster, "tidemark_widen_pause_seconds_count") == 1 })
	l.requireProgress()
	b.Restart(b.Controllers[0])
	rig.Until(t, "the nodes have told the controller", func() bool { return gridOf(b.Cluster, moving).Generation == 1 })
	l.requireProgress()
}

// A node that is paused before the switch keeps a move waiting, since it has replicas of the targets.
func TestAMoveCanBeCancelledUntilItIsDecided(t *testing.T) {
	rig.Parallel(t)
	b := startWithBreakpoints(t, rig.Options{Shards: 8, Spread: 2})
	end := rig.Now(1)
	b.Write(oneSource(moving, 40, end)...)
	for generation, c := range []struct {
		moment string
		code   int
	}{{"sending-load", 0}, {"committed-decide", 2}} {
		paused := b.moveUntil(c.moment, 4)
		var out rig.Output
		rig.Until(t, "the shards have other primaries", func() bool {
			out = b.Run("widen", moving, "--cancel")
			return out.Code == 0 || out.Code == 2
		})
		require.Equal(t, c.code, out.Code, out.Err)
		paused.Signal(syscall.SIGCONT)
		b.AwaitWhole()
		b.awaitEnd()
		require.EqualValues(t, generation, gridOf(b.Cluster, moving).Generation)
		b.Check(rig.Query{Expr: `sum(sum_over_time({job="state"}[2h]))`, End: end})
	}
}
