package host

import (
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/write/wal"
)

func shortLog(cfg *Config) { cfg.CheckpointEvery, cfg.MaxLogBytes = 400*time.Millisecond, 64<<10 }

// trimmed writes until no node could bring a peer up from nothing by its log alone.
func (r *rig) trimmed() {
	r.eventually("no log holds the first entry", func() bool {
		r.write()
		return !slices.ContainsFunc(r.nodes, (*node).hasFirstSegment)
	})
}

func (n *node) hasFirstSegment() bool {
	_, err := os.Stat(filepath.Join(n.dir, "wal", "0000000000000000.wal"))
	return err == nil
}

func TestKilledNodesLoseNothingUnderLoad(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 6, shortLog)
	r.heal()
	r.load()
	for i := range 2 {
		r.write()
		r.kill(i)
		r.write()
		r.start(i)
		r.heal()
	}
}

func TestWholeClusterRestarts(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 2, 3} {
		r := newRig(t, nodes, 6, nil)
		r.write()
		stop := r.load()
		r.write()
		for i := range nodes {
			r.kill(i)
		}
		for i := range nodes {
			r.start(i)
		}
		r.write()
		stop()
		r.heal()
	}
}

func TestEmptyAndOldDisksCatchUpBeforeAnswering(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 6, shortLog)
	r.write()
	r.heal()
	n, old := r.nodes[0], t.TempDir()
	r.kill(0)
	require.NoError(t, os.CopyFS(old, os.DirFS(n.dir)))
	r.start(0)
	r.heal()
	r.trimmed()
	r.load()
	for _, dir := range []string{old, t.TempDir()} {
		r.kill(0)
		n.dir = dir
		r.start(0)
		r.heal()
		require.Positive(t, testutil.ToFloat64(r.host(0).metrics.copies))
	}
}

func flipBits(t *testing.T, dir string) {
	require.NoError(t, filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() {
			return err
		}
		b, err := os.ReadFile(path)
		if err != nil || len(b) == 0 {
			return err
		}
		b[len(b)/2] ^= 0x10
		return os.WriteFile(path, b, 0o600)
	}))
}

func TestDamageIsRepairedFromAPeer(t *testing.T) {
	t.Parallel()
	for dir, tune := range map[string]func(*Config){"wal": nil, "store": shortLog} {
		r := newRig(t, 3, 3, tune)
		r.heal()
		for range 10 {
			r.write()
		}
		if tune != nil {
			r.trimmed()
		}
		r.kill(1)
		flipBits(t, filepath.Join(r.nodes[1].dir, dir))
		r.start(1)
		require.Equal(t, dir == "wal", r.host(1).log.Damaged())
		r.heal()

		before := r.held(0, 0)
		r.host(0).Damaged(0, syscall.EIO)
		r.eventually("the copy is replaced", func() bool { return r.held(0, 0) != before })
		r.write()
		r.heal()
	}
}

func TestFailedFsyncIsNeverAcknowledged(t *testing.T) {
	t.Parallel()
	full := error(syscall.ENOSPC)
	r := newRig(t, 3, 3, nil)
	r.write()
	r.heal()

	// Without a controller no one can be left out, so the one bad disk must hold up every shard.
	r.control.down.Store(true)
	r.nodes[0].syncErr.Store(&full)
	var troubles []string
	r.eventually("the node tells of it, as it does for a moment after each failure", func() bool {
		require.Len(t, r.tryWrite(r.shards()), 3)
		troubles = r.host(0).Troubles()
		return len(troubles) > 0
	})
	require.Contains(t, troubles[0], "no space left on device")
	r.control.down.Store(false)
	r.write()
	for _, s := range r.control.Map().Shards {
		require.False(t, s.View.Has("n0"))
	}
	r.nodes[0].syncErr.Store(nil)
	r.heal()
}

func TestWithoutControllersReadsGoOnAndABackupRejoins(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 1, nil)
	r.write()
	r.heal()
	r.control.down.Store(true)
	r.load()
	r.kill(1)
	r.start(1)
	r.write()
	r.eventually("the backup answers", func() bool { return r.readAll(1) })

	r.kill(0)
	r.start(0)
	r.eventually("all three answer", func() bool { return r.readAll(0) && r.readAll(1) && r.readAll(2) })
	require.NotEmpty(t, r.tryWrite(r.shards()), "a restarted primary led again in its old epoch")
	r.control.down.Store(false)
	r.write()
}

func TestShardsMoveAndLeavingHandsOver(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4, 6, shortLog)
	r.trimmed()
	r.load()
	r.control.edit(func(m *cluster.Map) {
		for i := range m.Shards {
			m.Shards[i].Replicas = []cluster.ID{"n3", "n1", "n2"}
		}
	})
	r.heal()
	require.False(t, r.read(0, 0))
	r.eventually("n3 has opened the epochs that the map gives it", func() bool { return len(r.host(3).Loads()) == 6 })

	r.host(3).Leave(t.Context())
	for _, s := range r.control.Map().Shards {
		require.ElementsMatch(t, []cluster.ID{"n1", "n2"}, s.View.InSync)
		require.Empty(t, s.View.Dropped)
	}
	r.kill(3)
	r.write()
}

func TestLogStaysBounded(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 4, func(cfg *Config) { cfg.MaxLogBytes = 8 << 10 })
	for range 300 { // more than the log may hold, so the writer is made to wait for checkpoints
		r.write()
		require.Less(t, r.host(0).log.Size(), int64(25<<10))
	}
	r.eventually("the log is trimmed", func() bool { return r.host(0).log.Size() <= 10<<10 })
	r.kill(0)
	r.start(0)
	r.heal()
}

func TestAStuckShardDoesNotPinTheLog(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 2, func(cfg *Config) { cfg.MaxLogBytes, cfg.CheckpointEvery = 8<<10, time.Second })
	r.control.edit(func(m *cluster.Map) { m.Shards[1].Replicas = []cluster.ID{"n0", "n1"} })
	r.heal()
	r.write() // so that the last views have opened
	r.control.down.Store(true)
	r.kill(2)
	require.NotEmpty(t, r.tryWrite([]cluster.ShardID{0}), "the entry is logged and can be neither committed nor checkpointed")
	r.eventually("the first segment is gone", func() bool {
		r.tryWrite([]cluster.ShardID{1})
		return !r.nodes[0].hasFirstSegment()
	})
	require.Positive(t, r.host(0).log.Backlog(0, r.held(0, 0).Durable().Index).Entries)
	r.kill(0)
	r.start(0)
	r.start(2)
	r.control.down.Store(false)
	r.heal()
}

func TestSweepsMoveTheFloorOnEveryReplica(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 3, nil)
	r.write()
	r.heal()
	r.control.edit(func(m *cluster.Map) { m.Clock, m.Floor = 2000, 1000 })
	r.eventually("all floors have moved", func() bool {
		return !slices.ContainsFunc(r.nodes, func(n *node) bool { return n.host.Load().Held(1).Floor() != 1000 })
	})
	out := r.send(batch.Frame{{Shard: 1, Data: sampleEntry("up", 999)}})[0]
	require.Equal(t, []batch.Reject{{Cause: batch.TooOld}}, out.Result.Rejects)
}

func TestARewindLowersTheFloorOnEveryReplica(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 1, nil)
	for rewinds, floor := range []int64{9000, 1000} {
		r.control.edit(func(m *cluster.Map) { m.Clock, m.Floor, m.Rewinds = floor+1000, floor, rewinds })
		r.heal()
		r.eventually("all floors have moved", func() bool {
			return !slices.ContainsFunc(r.nodes, func(n *node) bool { return n.host.Load().Held(0).Floor() != floor })
		})
	}
	r.clock = 2000
	r.write()
	r.kill(1)
	r.start(1)
	r.heal()
}

func TestEntriesAreVettedBeforeTheyAreLogged(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, func(cfg *Config) { cfg.MaxSeries = 2 })
	r.heal()
	now := time.Now().UnixMilli()
	offer := func(data []byte) batch.Outcome { return r.send(batch.Frame{{Data: data}})[0] }
	require.Contains(t, offer([]byte("junk")).Cause, "malformed")
	require.Contains(t, offer(batch.Sweep(1<<60)).Cause, "retention floor")
	require.Empty(t, offer(sampleEntry("first", now)).Result.Rejects)
	require.Empty(t, offer(sampleEntry("second", now)).Result.Rejects)
	require.Equal(t, batch.Result{Refs: []batch.Ref{batch.NoRef}, Rejects: []batch.Reject{{Cause: batch.SeriesLimit}}, Limit: 2, Unlisted: true},
		offer(sampleEntry("third", now)).Result)
	require.Empty(t, offer(sampleEntry("second", now+1)).Result.Rejects, "a full node must take the series it knows")
	r.heal()
}

func TestANodeRelaysFramesToMembersOnly(t *testing.T) {
	r := newRig(t, 3, 1, nil)
	r.heal()
	via := r.control.Map().Members["n1"].Address
	relay := batch.Relay{To: "n0", Frame: batch.Frame{{Data: sampleEntry("relayed", 1)}}.Append(nil)}
	r.eventually("the relayed entry commits", func() bool {
		var reply batch.Reply
		b, err := r.pool.Call(t.Context(), via, batch.RelayMethod, relay.Append(nil))
		return err == nil && reply.Decode(b) == nil && reply[0].Status == batch.Committed
	})
	relay.To = "stranger"
	_, err := r.pool.Call(t.Context(), via, batch.RelayMethod, relay.Append(nil))
	require.ErrorContains(t, err, "knows of no stranger")
}

// The log ages only when the test says so. On the wall clock, a slow restart would use up the time for which it is kept.
func TestTheLogIsKeptForAnAbsentPeerButNotForEver(t *testing.T) {
	t.Parallel()
	const period, limit = 2 * time.Second, 64 << 10
	for name, c := range map[string]struct {
		away   time.Duration
		missed int64 // bytes of the log
		copies bool
	}{
		"back in time":    {away: keptPeriods*period - 1, missed: limit / 2},
		"away too long":   {away: keptPeriods * period, missed: limit / 8, copies: true},
		"missed too much": {missed: limit * 5 / 4, copies: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var age atomic.Int64
			r := newRig(t, 3, 1, func(cfg *Config) {
				cfg.CheckpointEvery = period
				cfg.MaxLogBytes = limit
				cfg.LogClock = func() time.Time { return time.Unix(0, age.Load()) }
			})
			r.heal()
			r.host(2).Leave(t.Context())
			r.kill(2)
			for i := range c.missed >> 10 {
				r.commit(batch.Entry{Data: sampleEntry(strings.Repeat("x", 1<<10), i)})
			}
			r.write()
			age.Store(int64(c.away))
			for _, h := range []*Host{r.host(0), r.host(1)} {
				end := h.Held(0).Position().Index
				r.eventually("the log is needed only for the peer", func() bool { return h.slots.get(0).durable.Load() >= end })
				h.trimLog()
			}
			r.start(2)
			r.heal()
			require.Equal(t, c.copies, testutil.ToFloat64(r.host(2).metrics.copies) > 0)
		})
	}
}

func TestACheckpointBeforeAStopLeavesLittleToReplay(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 6, nil)
	r.heal()
	r.write()
	var b batch.Builder
	ref := b.Define(labels.FromStrings("__name__", "noise"))
	for i := range int64(worthCheckpoint / 4) {
		b.Float(ref, i, math.Sin(float64(i)))
	}
	r.commit(batch.Entry{Data: b.Append(nil)})
	h := r.host(1)
	r.eventually("the large shard is saved", func() bool {
		h.Checkpoint(t.Context()) // It leaves out a shard whose view is changing, as it can on a crowded machine.
		return h.Held(0).Position() == h.Held(0).Durable()
	})
	require.Zero(t, h.Held(1).Durable(), "a few samples are not worth it")
	h.Leave(t.Context())
	r.kill(1)
	r.write()
	r.start(1)
	r.heal()
	require.Zero(t, testutil.ToFloat64(r.host(1).metrics.copies))
}

func TestCheckpointsComeOnceAPeriodOrSoonerAfterABurst(t *testing.T) {
	t.Parallel()
	const period = 10 * time.Minute
	r := newRig(t, 1, 2, nil)
	r.write()
	var burst batch.Builder
	ref := burst.Define(labels.FromStrings("__name__", "noise"))
	for i := range int64(worthCheckpoint) {
		burst.Float(ref, i, math.Sin(float64(i)))
	}
	r.commit(batch.Entry{Shard: 1, Data: burst.Append(nil)})

	// gaps runs the schedule alone, on a clock of its own, as if the shard always held what it does now.
	gaps := func(id cluster.ShardID) (gaps []time.Duration) {
		var now, last time.Duration
		h, s := &Host{cfg: Config{CheckpointEvery: period, Clock: func() time.Duration { return now }}}, &slot{id: id}
		h.limit.Store(minLogBytes)
		s.held.Store(r.held(0, id))
		for ; len(gaps) < 10; now += time.Second {
			if h.checkpointDue(s, wal.Backlog{Entries: 1}) {
				s.durable.Add(1)
				gaps, last = append(gaps, now-last), now
			}
		}
		return gaps
	}
	require.Equal(t, slices.Repeat([]time.Duration{period}, 10), gaps(0))
	require.LessOrEqual(t, slices.Max(gaps(1)), period/5+time.Second)
}
