package consensus

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/rpc"
)

// freezableDisk takes no entries while it is locked.
type freezableDisk struct {
	disk
	sync.Mutex
}

func (d *freezableDisk) StoreLogs(logs []*raft.Log) error {
	d.Lock()
	defer d.Unlock()
	return d.disk.StoreLogs(logs)
}

func (d *freezableDisk) SetUint64(key []byte, value uint64) error {
	d.Lock()
	defer d.Unlock()
	return d.disk.SetUint64(key, value)
}

// startMember keeps the log in memory. Leaders allow for their followers' stalls, so only the test may cause one.
func startMember(t *testing.T, id cluster.ID, s *rpc.Server, peers []string) *Group {
	g, err := start(Config{
		Self: cluster.Member{ID: id, Address: s.Addr()}, Dir: t.TempDir(), Peers: peers,
		Server: s, Pool: rpc.NewPool(nil), Logger: slog.New(slog.DiscardHandler), Machine: &raft.MockFSM{},
		Progress: func() (string, uint64) { return "", 0 }, Sought: func() bool { return false }, OnHello: func(Hello) {},
	}, func(disk) disk { return &freezableDisk{disk: raft.NewInmemStore()} })
	require.NoError(t, err)
	t.Cleanup(func() {
		g.cfg.Pool.Close()
		s.Close()
		require.NoError(t, g.Close())
	})
	return g
}

func startThree(t *testing.T) (leader *Group, followers []*Group) {
	var (
		servers []*rpc.Server
		peers   []string
		groups  []*Group
	)
	for range 3 {
		s, err := rpc.Listen("127.0.0.1:0", nil)
		require.NoError(t, err)
		servers, peers = append(servers, s), append(peers, s.Addr())
	}
	for i, s := range servers {
		groups = append(groups, startMember(t, cluster.ID(fmt.Sprint("c", i)), s, peers))
	}
	for _, g := range groups {
		require.Eventually(t, g.Voting, time.Minute, 10*time.Millisecond)
	}
	leader = awaitLeader(t, groups)
	return leader, slices.DeleteFunc(groups, func(g *Group) bool { return g == leader })
}

func awaitLeader(t *testing.T, groups []*Group) *Group {
	leader := -1
	require.Eventually(t, func() bool {
		leader = slices.IndexFunc(groups, func(g *Group) bool { return g.Barrier(0).Error() == nil })
		return leader >= 0
	}, time.Minute, 10*time.Millisecond)
	return groups[leader]
}

func TestALeaderWhoseDiskHangsStepsAside(t *testing.T) {
	t.Parallel()
	leader, followers := startThree(t)
	frozen := leader.disk.disk.(*freezableDisk)
	frozen.Lock()
	thaw := sync.OnceFunc(frozen.Unlock)
	defer thaw()
	leader.Apply([]byte("stuck"), 0)
	next := awaitLeader(t, followers)
	require.Eventually(t, leader.Stalled, time.Minute, 10*time.Millisecond)

	thaw()
	require.Eventually(t, func() bool { return !leader.Stalled() && leader.AppliedIndex() == next.LastIndex() }, time.Minute, 10*time.Millisecond)
}

// forgetStalls undoes what a crowded machine has done to the writes in memory. After a follower's slow one, a leader does not
// probe its disk for minutes.
func forgetStalls(groups []*Group) {
	for _, g := range groups {
		g.disk.longest.with(0, 0)
	}
}

// hangLeader freezes the leader's disk, and returns once it has reacted while it still leads. Raft ends a term when the
// process stands still for 700 ms. Such a term shows nothing, so the next leader takes its place.
func hangLeader(t *testing.T, all []*Group, reacted func(*Group) bool) (leader *Group, followers []*Group) {
	for range 5 {
		leader = awaitLeader(t, all)
		frozen := leader.disk.disk.(*freezableDisk)
		frozen.Lock()
		thaw := sync.OnceFunc(frozen.Unlock)
		t.Cleanup(thaw)
		require.Eventually(t, func() bool {
			forgetStalls(all)
			return reacted(leader) || leader.State() != raft.Leader
		}, time.Minute, 10*time.Millisecond)
		if leader.State() == raft.Leader {
			return leader, slices.DeleteFunc(slices.Clone(all), func(g *Group) bool { return g == leader })
		}
		thaw()
	}
	require.FailNow(t, "every leader lost its term before it had reacted")
	return nil, nil
}

func TestALeaderWithNothingToCommitFindsThatItsDiskHangs(t *testing.T) {
	t.Parallel()
	leader, followers := startThree(t)
	leader, followers = hangLeader(t, append(followers, leader), func(g *Group) bool { return g.guard.waited() > 0 })
	awaitLeader(t, followers)
	require.Eventually(t, leader.Stalled, time.Minute, 10*time.Millisecond)
}

func TestTwoMembersElectALeaderWhenTheLongestLogThatTheySawIsGone(t *testing.T) {
	t.Parallel()
	leader, followers := startThree(t)
	end := leader.logEnd()
	for _, g := range followers { // One whose disk is still empty is no part of a majority.
		require.Eventually(t, func() bool { return g.logEnd() != logEnd{} }, time.Minute, 10*time.Millisecond)
	}
	end.Index++ // an entry that never left the leader
	for _, g := range followers {
		g.net.gate.Store(&gate{term: end.Term, end: end})
	}
	leader.cfg.Pool.Close()
	leader.cfg.Server.Close()
	awaitLeader(t, followers)
}

func TestAFlippedBitInTheListOfFreePagesIsFoundAtTheStart(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	require.NoError(t, leadAlone(t, dir).Close())
	path := filepath.Join(dir, logFile)
	sound, err := os.ReadFile(path)
	require.NoError(t, err)

	const countAt, header, freeListAt, txAt = 10, 16, 48, 64 // in bbolt's pages
	meta, order := sound, binary.NativeEndian
	if second := sound[os.Getpagesize():]; order.Uint64(second[txAt:]) > order.Uint64(meta[txAt:]) {
		meta = second
	}
	list := int(order.Uint64(meta[freeListAt:])) * os.Getpagesize()
	count := int(order.Uint16(sound[list+countAt:]))
	require.Positive(t, count)
	for bit := range 64 * count {
		flipped := slices.Clone(sound)
		flipped[list+header+bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(path, flipped, 0o600))
		_, err := openStore(dir, func([]byte) error { return nil })
		require.ErrorIs(t, err, errDamaged, "bit %d", bit)
	}
	require.NoError(t, leadAlone(t, dir).Close())
	require.FileExists(t, filepath.Join(dir, damagedDir, logFile))
}
