package leader_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/role/controller/leader"
)

// fleet is a world whose views follow the map, but for the nodes that are down or useless.
type fleet struct {
	*world
	useless  map[cluster.ID]bool
	caughtUp int64 // what the useless ones report
	boots    uint64
	starting bool
	disk     int64 // of each node, where a shard takes 100; unlimited if 0
}

func newFleet(t *testing.T, nodes, zones int) *fleet {
	f := &fleet{world: newWorld(t, nodes), useless: map[cluster.ID]bool{}}
	f.edits, f.tune = f.views, func(b *controlapi.Beat) {
		b.Report = (&controlapi.Report{Full: true, AllWarm: true, Capacity: f.capacity(b.ID)})
		if f.useless[b.ID] {
			b.Report.CaughtUp, b.Boot = f.caughtUp, f.boots
			b.Report.Starting = f.starting
		}
		if zones > 0 {
			b.Member.Zone = fmt.Sprint(slices.Index(f.ids, b.ID) % zones)
		}
	}
	f.pass(time.Minute)
	return f
}

func (f *fleet) views() []leader.Edit {
	var views []cluster.Proposal
	for i, s := range f.log.Map.Shards {
		able := slices.DeleteFunc(slices.Clone(s.Holders()), func(id cluster.ID) bool { return f.down[id] || f.useless[id] })
		if len(able) >= 2 && !slices.Equal(able, s.View.InSync) {
			views = append(views, cluster.Proposal{Shard: cluster.ShardID(i), View: cluster.View{Epoch: s.View.Epoch + 1, Primary: able[0], InSync: able}})
		}
	}
	return []leader.Edit{leader.Propose(views, func() {})}
}

func (f *fleet) add(id cluster.ID) { f.ids = append(f.ids, id) }

func (f *fleet) whole() bool {
	return !slices.ContainsFunc(f.log.Map.Shards, func(s cluster.Shard) bool { return len(s.View.InSync) < 3 })
}

func (f *fleet) holds(id cluster.ID) bool {
	return slices.ContainsFunc(f.log.Map.Shards, func(s cluster.Shard) bool { return s.Involves(id) })
}

func (f *fleet) troubles(id cluster.ID) []string {
	members := f.Status(f.now).Members
	return members[slices.IndexFunc(members, func(mb controlapi.MemberStatus) bool { return mb.ID == id })].Troubles
}

func TestANodeThatBeatsButDoesNoWorkIsRebuilt(t *testing.T) {
	for name, eachSecond := range map[string]func(*fleet){
		"its disk is dead":               func(*fleet) {},
		"it crashes after each start":    func(f *fleet) { f.boots, f.caughtUp = f.boots+1, f.caughtUp+1 },
		"it is down between its crashes": func(f *fleet) { f.boots++; f.down["n0000"] = f.boots%10 > 0 },
	} {
		f := newFleet(t, 4, 0)
		f.useless["n0000"] = true
		pass := func(d time.Duration) {
			for range d / time.Second {
				eachSecond(f)
				f.pass(time.Second)
			}
		}
		pass(rebuildAfter - 5*time.Second)
		require.False(t, f.rebuilding("n0000"), name)
		pass(time.Minute)
		require.True(t, f.whole(), name)
	}
}

func TestANodeThatIsGettingFurtherIsGivenTime(t *testing.T) {
	f := newFleet(t, 4, 0)
	f.useless["n0000"] = true
	for range 100 {
		f.caughtUp++
		f.pass(20 * time.Second)
		require.False(t, f.rebuilding("n0000"))
		require.Empty(t, f.troubles("n0000"))
	}
}

func TestANodeThatIsOpeningItsShardsIsNotStuck(t *testing.T) {
	f := newFleet(t, 4, 0)
	f.useless["n0000"], f.starting = true, true
	f.pass(rebuildAfter - 5*time.Second)
	require.Empty(t, f.troubles("n0000"))
	f.pass(time.Minute)
	require.True(t, f.whole(), "but one that never ends is rebuilt")
}

func TestANodeThatIsDroppedAgainAndAgainGivesItsShardsAway(t *testing.T) {
	flap := func(f *fleet, times int) {
		for range times {
			f.useless["n0000"] = true
			f.pass(20 * time.Second)
			delete(f.useless, "n0000")
			f.pass(20 * time.Second)
		}
	}
	f := newFleet(t, 12, 3)
	flap(f, 3)
	require.True(t, f.holds("n0000"))
	require.Empty(t, f.troubles("n0000"))
	flap(f, 5)
	require.False(t, f.holds("n0000"))
	require.True(t, f.whole())
	require.Contains(t, f.troubles("n0000")[0], "again and again")
	f.pass(11 * time.Minute)
	require.True(t, f.holds("n0000"), "it is tried again")

	small := newFleet(t, 6, 3)
	flap(small, 6)
	require.Zero(t, leader.Moves(small.log.Map))
	require.True(t, small.holds("n0000"))
}

func TestAWholeZoneIsWaitedFor(t *testing.T) {
	lose := func(d time.Duration) *fleet {
		f := newFleet(t, 6, 3)
		f.down["n0000"], f.down["n0003"] = true, true
		f.pass(d)
		return f
	}
	isUntouched := func(f *fleet) bool { return leader.Moves(f.log.Map) == 0 && !f.whole() }

	f := lose(30 * time.Minute)
	require.True(t, isUntouched(f))
	f.down["n0000"] = false
	f.pass(rebuildAfter - 10*time.Second)
	require.True(t, isUntouched(f), "its other node may be on its way")
	f.pass(2 * time.Minute)
	require.True(t, f.whole(), "but is rebuilt in the end")

	require.True(t, lose(21*rebuildAfter).whole())

	f = lose(10 * time.Minute)
	require.NoError(t, f.decommission("n0000"))
	require.NoError(t, f.decommission("n0003"))
	f.pass(2 * time.Minute)
	require.True(t, f.whole(), "an operator need not wait")
}

func TestANewNodeThatCopiesNothingHoldsUpNoRebuild(t *testing.T) {
	f := newFleet(t, 4, 0)
	f.add("new")
	f.useless["new"] = true
	f.pass(45 * time.Second)
	require.Zero(t, leader.Moves(f.log.Map))
	require.Contains(t, f.troubles("new")[0], "reach new:1")
	f.down["n0000"] = true
	f.pass(rebuildAfter + time.Minute)
	require.True(t, f.whole())

	delete(f.useless, "new")
	f.pass(2 * time.Minute)
	require.True(t, f.holds("new"), "it is tried again")
	require.Empty(t, f.troubles("new"))
}

func TestADecommissionNeedsThreeNodesThatAreUp(t *testing.T) {
	f := newFleet(t, 4, 0)
	f.down["n0000"] = true
	f.pass(10 * time.Second)
	require.ErrorContains(t, f.decommission("n0001"), "too few nodes")
	require.NoError(t, f.decommission("n0000"))
}

func TestADecommissionIsCalledOffIfTooFewNodesAreLeft(t *testing.T) {
	f := newFleet(t, 4, 0)
	require.NoError(t, f.decommission("n0001"))
	f.down["n0000"] = true
	f.pass(rebuildAfter + time.Minute)
	require.Equal(t, cluster.Up, f.log.Map.Members["n0001"].State)
	require.True(t, f.whole())
}

func TestOnlyANodeThatIsDownIsWrittenOffAndOnlyUntilItIsHeard(t *testing.T) {
	f := newFleet(t, 5, 0)
	f.edits = nil // so that it keeps its shards
	writtenOff := func() bool { return f.log.Map.Members["n0000"].WrittenOff }
	require.NoError(t, f.decommission("n0000"))
	f.down["n0000"] = true
	f.pass(10 * time.Second)
	require.False(t, writtenOff())
	require.NoError(t, f.decommission("n0000"))
	f.pass(10 * time.Second)
	require.True(t, writtenOff())
	clear(f.down)
	f.pass(time.Second)
	require.False(t, writtenOff())
}

func TestANodeThatWasRebuiltCanStillBeDecommissioned(t *testing.T) {
	f := newFleet(t, 4, 0)
	f.down["n0000"] = true
	f.pass(rebuildAfter + time.Minute)
	require.NotContains(t, f.log.Map.Members, cluster.ID("n0000"))
	require.ErrorContains(t, f.decommission("typo"), "there is no node")
	require.NoError(t, f.decommission("n0000"))
	_, err := f.Admit(controlapi.Beat{
		From: controlapi.From{ID: "n0000", Have: f.have["n0000"]}, Member: cluster.Member{ID: "n0000", Role: cluster.Node, Address: "n0000:1", Build: oldest},
	})
	require.ErrorContains(t, err, cluster.Decommissioned("n0000"))
}

func TestANewLeaderTakesViewsWithoutAZoneThatHadHalfTheNodes(t *testing.T) {
	f := newFleet(t, 4, 3)
	f.down["n0000"], f.down["n0003"] = true, true
	f.elect()
	f.pass(5 * time.Second)
	require.False(t, f.log.Map.Shards[0].View.Has("n0000") || f.log.Map.Shards[0].View.Has("n0003"))
	reply, _ := f.beat("n0001")
	require.Nil(t, reply.Newest, "it does not yet vouch for the plan")
}

func TestANodeIsNotReplacedWhileItMayBeCutOffWithAnother(t *testing.T) {
	f := newFleet(t, 3, 0)
	replace := func(id cluster.ID, p leader.Probe) error {
		return f.CheckGone(f.now, f.log.Map.Members[id], controlapi.From{ID: id, Boot: 7}, p)
	}
	f.down["n0000"], f.down["n0001"] = true, true
	f.pass(time.Minute)
	require.ErrorContains(t, replace("n0000", leader.Probe{Hung: true}), "cut off together with n0001")
	require.ErrorContains(t, replace("n0000", leader.Probe{}), "cut off together with n0001", "a firewall may have refused the call")
	require.ErrorContains(t, replace("n0000", leader.Probe{There: controlapi.From{ID: "other"}}), "cut off together with n0001", "its address was given away")
	require.NoError(t, replace("n0000", leader.Probe{Hung: true, Moved: true}), "its process has lost its folder")
	require.NoError(t, replace("n0000", leader.Probe{Here: true}), "its process has ended")
	require.NoError(t, f.insist(func() error {
		require.NoError(t, replace("n0000", leader.Probe{Moved: true}))
		return replace("n0001", leader.Probe{Hung: true})
	}), "both have moved")
	f.down["n0001"] = false
	f.pass(time.Second)
	require.NoError(t, replace("n0000", leader.Probe{Hung: true}), "it is the only one that is missing")
}

// replace has a process with another folder ask for a node's id, at its address but on another machine.
func (f *fleet) replace(id cluster.ID) error {
	mb := f.log.Map.Members[id]
	mb.Network, mb.Folder = "another", 2
	from := controlapi.From{ID: id, Boot: 7}
	known, err := f.Admit(controlapi.Beat{From: from, Member: mb})
	if known == nil {
		return err
	}
	return f.CheckGone(f.now, *known, from, leader.Probe{There: from})
}

// cutOff returns a fleet in which some nodes have long been silent.
func cutOff(t *testing.T, nodes int, silent ...cluster.ID) *fleet {
	f := newFleet(t, nodes, 0)
	tune := f.tune
	f.tune = func(b *controlapi.Beat) { tune(b); b.Member.Network = "first" }
	f.pass(2 * time.Second)
	for _, id := range silent {
		f.down[id] = true
	}
	f.pass(time.Minute)
	return f
}

func TestANameThatMovesToAnotherMachineDoesNotShowThatItsNodeHasEnded(t *testing.T) {
	f := cutOff(t, 3, "n0000", "n0001")
	require.ErrorContains(t, f.replace("n0000"), "cut off together with n0001")
	emptied := f.log.Map.Members["n0000"]
	emptied.Folder = 2
	known, err := f.Admit(controlapi.Beat{From: controlapi.From{ID: emptied.ID, Boot: 7}, Member: emptied})
	require.NoError(t, err)
	require.Nil(t, known, "on the same machine it does")
	f.down["n0001"] = false
	f.pass(time.Second)
	require.NoError(t, f.replace("n0000"))
}

func TestTwoNodesThatMayBeCutOffTogetherAreNotBothReplaced(t *testing.T) {
	f := cutOff(t, 3, "n0000", "n0001")
	for range 3 {
		for _, id := range f.ids[:2] {
			require.ErrorContains(t, f.CheckGone(f.now, f.log.Map.Members[id], controlapi.From{ID: id, Boot: 7}, leader.Probe{Hung: true}), "cut off together")
		}
		f.pass(time.Second)
	}
	f.add("n0003")
	f.pass(2 * time.Second)
	require.ErrorContains(t, f.decommission("n0001"), "--gone")
	require.NoError(t, f.declareGone("n0001"))
	require.NoError(t, f.insist(func() error { return f.replace("n0000") }), "the operator says that the other is gone")
}

// The controllers' log may be an old one, and n0000 may have been one of only two that knew of a later view.
func TestANodeWithAnotherFolderDoesNotStandInForASilentOneAfterAnElection(t *testing.T) {
	f := cutOff(t, 3, "n0000", "n0001")
	f.elect()
	f.pass(10 * time.Second)
	from, mb := controlapi.From{ID: "n0000", Boot: 7}, f.log.Map.Members["n0000"]
	known, err := f.Admit(controlapi.Beat{From: from, Member: mb})
	require.NoError(t, err)
	require.Nil(t, known, "with its own folder it does")
	mb.Folder = 2
	known, err = f.Admit(controlapi.Beat{From: from, Member: mb})
	require.NoError(t, err)
	require.NotNil(t, known)
	probe := leader.Probe{There: from, Here: true}
	require.ErrorContains(t, f.CheckGone(f.now, *known, from, probe), "only n0001 may know")
	f.down["n0001"] = false
	f.pass(time.Second)
	require.NoError(t, f.CheckGone(f.now, *known, from, probe))
}

func TestAWholeClusterMayMove(t *testing.T) {
	for _, nodes := range []int{3, 10} {
		f := cutOff(t, nodes)
		for _, id := range f.ids {
			f.down[id] = true
		}
		f.pass(time.Minute)
		for range 3 {
			for _, id := range f.ids {
				f.down[id] = f.down[id] && f.CheckGone(f.now, f.log.Map.Members[id], controlapi.From{ID: id, Boot: 7, Have: f.have[id]}, leader.Probe{Hung: true}) != nil
			}
			f.pass(time.Second)
		}
		require.False(t, slices.ContainsFunc(f.ids, func(id cluster.ID) bool { return f.down[id] }), f.down)
	}
}

// A snapshot of the block device shows all that the folder itself shows after a reboot.
func TestKnownASnapshotOfARunningNodePassesForItsRestart(t *testing.T) {
	f := cutOff(t, 3, "n0000", "n0001")
	mb := f.log.Map.Members["n0000"]
	mb.Network = "another"
	var broken error
	if known, err := f.Admit(controlapi.Beat{From: controlapi.From{ID: mb.ID, Boot: 7, Have: f.log.Stamp()}, Member: mb}); known == nil && err == nil {
		broken = errors.New("it is admitted, although n0000 and n0001 may still confirm each other's reads")
	}
	knownbug.Limit(t, "replaced-node-keeps-granting-leases", broken)
}

// reportedCommit has the nodes report a shard's commit at index 100. It returns whether, after between, the shard may resume from an index.
func reportedCommit(t *testing.T, between func(*fleet)) (resumes func(index uint64) bool) {
	f := newFleet(t, 3, 0)
	v := f.log.Map.Shards[3].View
	f.tune = func(b *controlapi.Beat) {
		b.Report = &controlapi.Report{Commits: map[cluster.ShardID]cluster.Position{3: {Epoch: v.Epoch, Index: 100}}}
	}
	f.edits = nil
	between(f)
	return func(index uint64) (accepted bool) {
		next := cluster.View{Epoch: v.Epoch + 1, Primary: v.Primary, InSync: v.InSync}
		f.round(leader.Propose([]cluster.Proposal{{Shard: 3, View: next, Resumes: &cluster.Position{Epoch: v.Epoch, Index: index}}}, func() { accepted = true }))
		return accepted
	}
}

func TestAShardIsNotResumedFromBeforeACommitThatWasReported(t *testing.T) {
	for name, between := range map[string]func(*fleet){
		"by this leader":    func(f *fleet) { f.pass(time.Second) },
		"by an earlier one": func(f *fleet) { f.pass(5 * time.Second); f.tune = nil; f.elect(); f.pass(5 * time.Second) },
		"in the map alone": func(f *fleet) {
			f.pass(12 * time.Minute)
			f.tune, f.commits = nil, nil
			f.elect()
			f.pass(5 * time.Second)
		},
	} {
		resumes := reportedCommit(t, between)
		require.False(t, resumes(99), name)
		require.True(t, resumes(100), name)
	}
}

func TestKnownANewLeaderLacksTheCommitsOfTheLastSeconds(t *testing.T) {
	var broken error
	if reportedCommit(t, func(f *fleet) { f.beat("n0000"); f.tune = nil; f.elect(); f.pass(5 * time.Second) })(99) {
		broken = errors.New("a shard resumes from before a commit that was reported just before the election")
	}
	knownbug.Limit(t, "all-disks-go-back-a-little", broken)
}

// inherit empties the log. Nodes that have its map then call, and show it when they are asked. call returns the last refusal of its first caller.
func (f *fleet) inherit() (call func(callers ...cluster.Member) error) {
	theirs := f.log
	f.log = feed.Empty()
	f.elect()
	served := map[cluster.ID]bool{}
	beat := func(mb cluster.Member) error {
		b := controlapi.Beat{From: controlapi.From{ID: mb.ID, Boot: 7, Have: f.have[mb.ID]}, Member: mb, Fences: f.fences[mb.ID]}
		b.Diverged = !served[mb.ID] // so each new session is asked for its map, which must not begin another
		known, err := f.Admit(b)
		if known != nil {
			err = f.CheckGone(f.now, *known, b.From, leader.Probe{Here: !mb.Displaces(*known)})
		}
		if err != nil {
			return err
		}
		f.Beat(f.now, b)
		if reply, _ := f.Answer(f.now, b); reply.Wanted != nil {
			found, err := leader.ReadFinding(f.now, f.log, controlapi.Show{From: b.From}, theirs.Whole().Encode())
			require.NoError(f, err)
			f.Examined(f.now, mb.ID, found)
		} else if reply.Admitted {
			f.have[mb.ID], f.fences[mb.ID], served[mb.ID] = f.log.Stamp(), f.log.Map.Fenced(), true
		}
		return nil
	}
	return func(callers ...cluster.Member) (first error) {
		for range 40 {
			f.now = f.now.Add(time.Second)
			first = beat(callers[0])
			for _, mb := range callers[1:] {
				_ = beat(mb)
			}
			draft, _ := f.Round(f.now, leader.Group{Seats: []cluster.ID{"c"}}, nil)
			update, _ := draft.Finish()
			f.commit(update)
			if draft.Adopts {
				f.Adopted(true)
			}
		}
		return first
	}
}

func TestEmptiedControllersHoldANodeAgainstTheMapThatTheyInherit(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(*fleet, *cluster.Member)
		refusal string
	}{
		"a copy of its folder": {func(_ *fleet, mb *cluster.Member) { mb.Folder = 2 }, "only n0001 may know"},
		"an empty folder":      {func(f *fleet, mb *cluster.Member) { mb.Folder = 2; f.have[mb.ID] = feed.Empty().Stamp() }, "only n0001 may know"},
		"another machine":      {func(_ *fleet, mb *cluster.Member) { mb.Folder, mb.Network = 2, "another" }, "cut off together with n0001"},
	} {
		f := cutOff(t, 3)
		was := f.log.Map.Members
		other := was["n0000"]
		c.change(f, &other)
		call, had := f.inherit(), f.have[other.ID]
		require.ErrorContains(t, call(other, was["n0002"]), c.refusal, name)
		require.Equal(t, was["n0000"].Folder, f.log.Map.Members["n0000"].Folder, name)
		require.Equal(t, had, f.have[other.ID], "%s: it was admitted before it was refused", name)
		require.NoError(t, call(other, was["n0001"], was["n0002"]), name)
		require.Equal(t, other.Folder, f.log.Map.Members["n0000"].Folder, name)
	}
}

func TestEmptiedControllersAdmitNodesThatKeptTheirFoldersOrWereAllPutBack(t *testing.T) {
	f := cutOff(t, 3)
	nodes := f.log.Map.WithRole(cluster.Node)
	require.NoError(t, f.inherit()(nodes[0], nodes[2]))
	require.Equal(t, 2, f.log.Map.CountLive(cluster.Node))
	for i := range nodes {
		nodes[i].Folder = 2
	}
	require.NoError(t, f.inherit()(nodes...))
	require.Equal(t, nodes, f.log.Map.WithRole(cluster.Node))
}
