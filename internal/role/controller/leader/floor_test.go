package leader_test

import (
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

// founding is a world of one node and three seated controllers, before it has a map.
func founding(t *testing.T) (w *world, second func()) {
	w = &world{T: t, now: time.Unix(1e9, 0), log: feed.Empty(), ids: []cluster.ID{"n"}, have: map[cluster.ID]feed.Stamp{"n": feed.Empty().Stamp()}}
	w.elect()
	return w, func() {
		w.now = w.now.Add(time.Second)
		w.beat("n")
		draft, _ := w.Round(w.now, leader.Group{Seats: []cluster.ID{"c", "d", "e"}, MayFound: true}, nil)
		update, _ := draft.Finish()
		w.commit(update)
	}
}

func TestANewClusterHasTheRetentionOfAControllerThatIsHeardLast(t *testing.T) {
	for _, flag := range []time.Duration{365 * 24 * time.Hour, time.Hour} {
		w, second := founding(t)
		for i := range 4 {
			w.Controller(w.now, leader.Colleague{Member: cluster.Member{ID: "d", Role: cluster.Controller}})
			if i >= 2 {
				w.Controller(w.now, leader.Colleague{Member: cluster.Member{ID: "e", Role: cluster.Controller, RetentionFlag: flag.Milliseconds()}})
			}
			second()
		}
		require.Equal(t, flag.Milliseconds(), w.log.Map.Clock-w.log.Map.Floor)
	}
}

func TestAClusterIsFoundedThoughAControllerStaysDown(t *testing.T) {
	w, second := founding(t)
	for range 12 {
		second()
	}
	require.NotNil(t, w.log.Map)
}

func TestStatusNamesWrongClocks(t *testing.T) {
	w := newWorld(t, 3)
	status := func(errors ...time.Duration) controlapi.ClusterStatus {
		for i, id := range w.ids {
			w.Beat(w.now, controlapi.Beat{
				From: controlapi.From{ID: id, Have: w.have[id]}, Joined: true, Clock: 1e12 + errors[i].Milliseconds(),
				Member: cluster.Member{ID: id, Role: cluster.Node, Address: string(id) + ":1", Build: oldest},
			})
		}
		return w.Status(w.now)
	}
	const month = 30 * 24 * time.Hour
	require.Empty(t, status(0, time.Second, 0).Note)
	require.Contains(t, status(0, -time.Hour, time.Second).Note, "the clock of n0001 is 1h0m0s behind that of n0002")
	var troubles []string
	for _, mb := range status(-month, -month, -month).Members {
		troubles = append(troubles, mb.Troubles...)
	}
	require.Len(t, troubles, 1)
	require.Contains(t, troubles[0], "the retention floor is 360h0m0s ahead")
}

func TestALowerRetentionCountsFromTodayAfterDowntime(t *testing.T) {
	const day = 24 * time.Hour
	today := 1e12 + 2*day.Milliseconds()
	w := newWorld(t, 3)
	w.tune = func(b *controlapi.Beat) { b.Clock = today }
	w.pass(2 * time.Second)
	retain := func(req controlapi.Retain) *cluster.Map {
		req.Lower = true
		require.NoError(t, w.round(leader.Retain(w.now, req))[0])
		return w.log.Map
	}
	require.Equal(t, today+day.Milliseconds(), retain(controlapi.Retain{Retention: 7 * day}).Lowering.Due)

	cut := time.UnixMilli(today).Add(-day)
	now := controlapi.Retain{Retention: day, Lower: true, Now: true}
	for before, refusal := range map[time.Time]string{
		{}:                 "add --before " + cut.UTC().Format(time.RFC3339),
		cut.Add(time.Hour): "must be no later",
		cut.Add(-3 * day):  "later than --before",
	} {
		now.Before = before
		require.ErrorContains(t, w.round(leader.Retain(w.now, now))[0], refusal)
		require.Equal(t, cluster.DefaultRetention.Milliseconds(), w.log.Map.Retention)
		require.Less(t, w.log.Map.Floor, 1e12-14*day.Milliseconds())
	}
	now.Before = cut
	require.Equal(t, cut.UnixMilli(), retain(now).Floor)
}

// The same readings come from machines whose date is wrong, where going by them would delete every sample.
func TestKnownRetentionNowNeedsTheOperatorsWordAfterDowntime(t *testing.T) {
	w := newWorld(t, 3)
	w.tune = func(b *controlapi.Beat) { b.Clock = 1e12 + 48*time.Hour.Milliseconds() }
	w.pass(2 * time.Second)
	knownbug.Limit(t, "retention-after-downtime", w.round(leader.Retain(w.now, controlapi.Retain{Retention: time.Hour, Lower: true, Now: true}))[0])
}

func TestALowerRetentionUnderAWrongDateKeepsWhatItShould(t *testing.T) {
	const day = 24 * time.Hour
	w := newWorld(t, 3)
	w.tune = func(b *controlapi.Beat) { b.Clock = 1e12 + 30*day.Milliseconds() }
	w.pass(85 * time.Second)
	require.Error(t, w.round(leader.Retain(w.now, controlapi.Retain{Retention: 14 * day, Lower: true, Now: true}))[0])
	require.Less(t, w.log.Map.Floor, 1e12-14*day.Milliseconds())
}

func TestANodeWhoseSamplesExpireEndsTheTimeForARewind(t *testing.T) {
	w := newWorld(t, 3)
	require.NotZero(t, w.log.Map.Founded)
	w.tune = func(b *controlapi.Beat) { b.Report = &controlapi.Report{Expiring: b.ID == w.ids[1]} }
	w.pass(61 * time.Second)
	require.Zero(t, w.log.Map.Founded)
}

// The log may be from before the retention was raised, and only the nodes would know.
func TestTheFloorStandsUntilANewLeaderHasHeardHalfOfTheNodes(t *testing.T) {
	w := newWorld(t, 3)
	w.tune = func(b *controlapi.Beat) { b.Clock += w.Clock(w.now).Milliseconds() }
	w.down["n0000"], w.down["n0001"] = true, true
	w.elect()
	floor := w.log.Map.Floor
	w.ids = append(w.ids, "new0", "new1", "new2")
	w.pass(2 * time.Minute)
	require.Contains(t, w.log.Map.Members, cluster.ID("new0"))
	require.Equal(t, floor, w.log.Map.Floor)
	w.down["n0001"] = false
	w.pass(2 * time.Second)
	require.Greater(t, w.log.Map.Floor, floor+time.Minute.Milliseconds())
}

// lostMost is a world whose new leader hears one node of three.
func lostMost(t *testing.T) *world {
	w := newWorld(t, 3)
	w.tune = func(b *controlapi.Beat) { b.Clock += w.Clock(w.now).Milliseconds() }
	w.down["n0000"], w.down["n0001"] = true, true
	w.elect()
	w.pass(2 * time.Minute)
	return w
}

func TestRetentionNowMovesTheFloorWhileMostNodesAreUnheard(t *testing.T) {
	const day = 24 * time.Hour
	w := lostMost(t)
	retain := func(req controlapi.Retain) error {
		defer w.pass(2 * time.Minute)
		return w.round(leader.Retain(w.now, req))[0]
	}
	floor := w.log.Map.Floor
	require.NoError(t, retain(controlapi.Retain{Retention: cluster.DefaultRetention, Now: true}))
	require.NoError(t, retain(controlapi.Retain{Retention: day, Lower: true}))
	require.Error(t, retain(controlapi.Retain{Retention: day, Lower: true, Now: true, Before: time.UnixMilli(1)}))
	require.Equal(t, floor, w.log.Map.Floor, "none of those agrees to a deletion now")

	require.NoError(t, w.round(leader.Retain(w.now, controlapi.Retain{Retention: day, Lower: true, Now: true}))[0])
	floor = w.log.Map.Floor
	require.InDelta(t, 1e12+w.Clock(w.now).Milliseconds()-day.Milliseconds(), floor, 2000)
	w.pass(2 * time.Minute)
	require.Greater(t, w.log.Map.Floor, floor)

	floor = w.log.Map.Floor
	w.elect()
	w.pass(2 * time.Minute)
	require.Equal(t, floor, w.log.Map.Floor, "the next leader cannot know that the command is still the last")
}

func TestSamplesExpireUnderANewLeaderWithoutAZoneThatHadMostNodes(t *testing.T) {
	f := newFleet(t, 9, 0)
	tune := f.tune
	f.tune = func(b *controlapi.Beat) {
		tune(b)
		b.Clock += f.Clock(f.now).Milliseconds()
		b.Member.Zone = string("aabbccccc"[slices.Index(f.ids, b.ID)])
	}
	f.pass(2 * time.Minute)
	for _, id := range f.ids[4:] {
		f.down[id] = true
	}
	f.elect()
	floor := f.log.Map.Floor
	f.pass(2 * time.Minute)
	require.Greater(t, f.log.Map.Floor, floor)
}

func TestARetentionThatOnlyMinoritiesHaveIsNotAnchored(t *testing.T) {
	f := newFleet(t, 3, 0)
	f.down["n0000"], f.down["n0001"] = true, true
	require.NoError(t, f.round(leader.Retain(f.now, controlapi.Retain{Retention: 2 * cluster.DefaultRetention}))[0])
	version := f.log.Map.Version
	f.pass(10 * time.Second)
	require.False(t, f.Anchored(version))
	f.down["n0001"] = false
	f.pass(10 * time.Second)
	require.True(t, f.Anchored(version))
}

// The same is seen if the controllers' disks have gone back, and only the silent nodes know of a longer retention.
func TestNothingExpiresWhileANewLeaderMissesMostOfAShard(t *testing.T) {
	w := lostMost(t)
	floor := w.log.Map.Floor
	w.pass(10 * time.Minute)
	require.Equal(t, floor, w.log.Map.Floor)
	require.Contains(t, w.Status(w.now).Note, "no sample expires")
}
