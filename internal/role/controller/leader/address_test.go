package leader_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/role/controller/leader"
)

// insist asks once a second, as a process does that is refused, for as long as a mark takes to reach the nodes and be reported.
func (f *fleet) insist(ask func() error) (err error) {
	for range 5 {
		if err = ask(); err == nil {
			break
		}
		f.pass(time.Second)
	}
	return err
}

// n0001 is heard, but its cut may come before the next map does.
func TestAReplacementWaitsUntilItsPeersFenceTheOldProcess(t *testing.T) {
	f := cutOff(t, 3)
	f.edits, f.down["n0000"] = nil, true
	f.pass(time.Minute)
	tune, replace := f.tune, func() error { return f.replace("n0000") }
	f.tune = func(b *controlapi.Beat) {
		tune(b)
		if b.ID == "n0001" {
			b.Fences = nil
		}
	}
	require.ErrorContains(t, f.insist(replace), "cut off together with n0001")
	require.NotZero(t, f.log.Map.Members["n0000"].Fenced)
	f.tune = tune
	require.NoError(t, f.insist(replace))

	f.down["n0000"] = false
	f.pass(2 * time.Second)
	require.Zero(t, f.log.Map.Members["n0000"].Fenced)
}

func TestTheOperatorsWordAdmitsTwoReplacementsThatWaitForEachOther(t *testing.T) {
	f := cutOff(t, 3, "n0000", "n0001")
	writeOff := func(id cluster.ID) error { return f.round(leader.WriteOff(id))[0] }
	require.ErrorContains(t, writeOff("n0001"), "no process waits")
	require.Error(t, f.insist(func() error { require.Error(t, f.replace("n0001")); return f.replace("n0000") }))
	require.Contains(t, f.troubles("n0000")[0], "tidemark decommission n0001 --replaced")
	require.Error(t, writeOff("n0002"))
	require.NoError(t, writeOff("n0001"))
	require.NoError(t, f.replace("n0000"))
	require.NoError(t, f.replace("n0001"))
	f.down["n0000"], f.down["n0001"] = false, false
	f.pass(2 * time.Second)
	require.Empty(t, f.log.Map.Leaving)
	require.False(t, f.log.Map.Members["n0001"].WrittenOff)
}

// Each asks seldom, since it tries the dead controllers of its map in between.
func TestALeaderStaysForAClusterThatMovesAndAdmitsItsNodesOneByOne(t *testing.T) {
	f := cutOff(t, 5)
	for _, id := range f.ids {
		f.down[id] = true
	}
	f.elect()
	for turn := range 3 * len(f.ids) {
		if id := f.ids[turn%len(f.ids)]; f.down[id] {
			f.down[id] = f.CheckGone(f.now, f.log.Map.Members[id], controlapi.From{ID: id, Boot: 7, Have: f.have[id]}, leader.Probe{Hung: true}) != nil
		}
		for range 3 {
			f.Controller(f.now, leader.Colleague{Member: cluster.Member{ID: "d", Role: cluster.Controller}, Sought: true})
			draft, _ := f.Round(f.now, leader.Group{Seats: []cluster.ID{"c", "d", "e"}}, nil)
			update, _ := draft.Finish()
			f.commit(update)
			require.False(t, f.Effects().HandOver)
			f.now = f.now.Add(time.Second)
			for _, id := range f.ids {
				if !f.down[id] {
					f.beat(id)
				}
			}
		}
	}
	for _, id := range f.ids {
		require.False(t, f.down[id], id)
	}
}

func TestAViewMovesOnlyIfEveryMemberBringsACopy(t *testing.T) {
	for name, c := range map[string]struct{ copies, ownFolder bool }{
		"two copies and a node that restarts": {true, true},
		"two empty folders and a copy":        {false, false},
	} {
		f := cutOff(t, 3, "n0000", "n0001", "n0002")
		ask := func(id cluster.ID, hasMap, moved bool) error {
			from := controlapi.From{ID: id, Boot: 7}
			if hasMap {
				from.Have = f.have[id]
			}
			return f.CheckGone(f.now, f.log.Map.Members[id], from, leader.Probe{Hung: true, Moved: moved})
		}
		for range 3 {
			require.Equal(t, c.ownFolder, ask("n0002", true, c.ownFolder) == nil, name)
			require.Error(t, ask("n0000", c.copies, false), name)
			require.Error(t, ask("n0001", c.copies, false), name)
			f.pass(time.Second)
		}
	}
}

func TestANewLeaderTakesTheOperatorsWordThoughItHasAdmittedNoNode(t *testing.T) {
	f := cutOff(t, 3, "n0000", "n0001", "n0002")
	f.elect()
	for range 40 {
		for _, id := range f.ids {
			require.Error(t, f.replace(id))
		}
		f.pass(time.Second)
	}
	require.NoError(t, f.round(leader.WriteOff("n0001"))[0])
	require.NoError(t, f.replace("n0001"))
}

// The same is seen if the two old processes run on, cut off together.
func TestKnownTwoNodesWithNewDisksNeedTheOperatorsWord(t *testing.T) {
	f := cutOff(t, 3, "n0000", "n0001")
	knownbug.Limit(t, "two-nodes-wait-for-each-other", f.insist(func() error { return errors.Join(f.replace("n0000"), f.replace("n0001")) }))
}

// No machine has restarted. The same is seen if the copies were taken from nodes that run on, cut off together.
func TestKnownTwoCopiedNodesAtNewPortsNeedTheOperatorsWord(t *testing.T) {
	f := cutOff(t, 3, "n0000", "n0001")
	ask := func(id cluster.ID) error {
		mb, from := f.log.Map.Members[id], controlapi.From{ID: id, Boot: 7, Have: f.have[id]}
		mb.Address, mb.Folder = mb.Address+"0", 2
		known, err := f.Admit(controlapi.Beat{From: from, Member: mb})
		require.NoError(t, err)
		require.NotNil(t, known)
		return f.CheckGone(f.now, *known, from, leader.Probe{})
	}
	knownbug.Limit(t, "new-port-replacements-wait", f.insist(func() error { return errors.Join(ask("n0000"), ask("n0001")) }))
}

// Its files were copied, or its disk is new. The same is seen if its old process runs on, cut off together with n0001.
func TestKnownANodeWithoutItsFolderWaitsForASilentOne(t *testing.T) {
	f := cutOff(t, 3, "n0000", "n0001")
	knownbug.Limit(t, "two-nodes-wait-for-each-other", f.insist(func() error { return f.replace("n0000") }))
}

// The same is seen if the cluster has moved, and its old machines are off.
func TestKnownCopiesOfAllRunningNodesPassForAMove(t *testing.T) {
	f := cutOff(t, 3, "n0000", "n0001", "n0002")
	var broken error
	for _, id := range f.ids {
		if f.CheckGone(f.now, f.log.Map.Members[id], controlapi.From{ID: id, Boot: 7, Have: f.have[id]}, leader.Probe{Hung: true}) == nil {
			broken = errors.New("a copy is admitted, although the old processes may still confirm each other's reads")
		}
	}
	knownbug.Limit(t, "replaced-node-keeps-granting-leases", broken)
}

func TestARequestForANewPlaceVouchesForNoLog(t *testing.T) {
	f := cutOff(t, 3)
	gateway := cluster.Member{ID: "g", Role: cluster.Gateway, Address: "g:1", Build: oldest}
	f.Beat(f.now, controlapi.Beat{From: controlapi.From{ID: "g"}, Member: gateway})
	f.round()
	f.down["n0000"], f.down["n0001"], f.down["n0002"] = true, true, true
	f.elect()
	before := f.log.Map
	require.NoError(t, f.CheckGone(f.now, gateway, controlapi.From{ID: "g", Boot: 7}, leader.Probe{}))
	f.pass(time.Minute)
	require.Equal(t, before.Version, f.log.Map.Version, "a gateway at a new address is no reason to write the map")

	require.Error(t, f.replace("n0000"))
	f.pass(time.Minute)
	require.Greater(t, f.log.Map.Version, before.Version)
	p, _ := f.MayPlan(f.now)
	require.Nil(t, p, "no node has said which plan it has")
}

func TestNodesMayComeBackFromAnUpgradeAtNewAddresses(t *testing.T) {
	f := newFleet(t, 3, 0) // whose map names no folders, as that of 0.2.0
	f.down["n0000"], f.down["n0001"] = true, true
	f.pass(time.Minute)
	ask := func(have feed.Stamp) error {
		return f.CheckGone(f.now, f.log.Map.Members["n0000"], controlapi.From{ID: "n0000", Boot: 7, Have: have}, leader.Probe{Hung: true})
	}
	require.ErrorContains(t, ask(feed.Empty().Stamp()), "cut off together with n0001")
	require.NoError(t, ask(f.have["n0000"]))
}

// n0002 has its old address and network, so its peers take its frames while it waits, and it those of the old n0000.
func TestANodeThatWaitsInItsOldPlaceClearsNoReplacement(t *testing.T) {
	f := cutOff(t, 3, "n0000", "n0002")
	f.elect()
	waiting := func() error {
		return f.CheckGone(f.now, f.log.Map.Members["n0002"], controlapi.From{ID: "n0002", Boot: 7, Have: f.have["n0002"]}, leader.Probe{Here: true})
	}
	for range 40 {
		require.ErrorContains(t, waiting(), "only n0000 may know")
		require.Error(t, f.replace("n0000"))
		f.pass(time.Second)
	}
	require.ErrorContains(t, f.replace("n0000"), "decommission n0000 --replaced")
	require.NoError(t, f.round(leader.WriteOff("n0000"))[0])
	require.NoError(t, waiting())
	require.NoError(t, f.replace("n0000"))
}
