package leader_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/adopt"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/role/controller/leader"
)

const rebuildAfter = 3 * time.Minute

// oldest is the build of a member that can just join a new cluster.
var oldest = cluster.Build{NewestLevel: level.Oldest}

// world is a leader and its log on a fake clock. Each member that is up beats once a second, and takes what it is given.
type world struct {
	*testing.T
	*leader.Leader
	now     time.Time
	log     *feed.State
	noted   time.Duration                        // the cluster's clock, in the log
	commits map[cluster.ShardID]cluster.Position // logged with it
	ids     []cluster.ID
	have    map[cluster.ID]feed.Stamp
	fences  map[cluster.ID][]uint32
	down    map[cluster.ID]bool

	tune  func(*controlapi.Beat) // may be nil
	edits func() []leader.Edit   // for each round; may be nil
	halt  *leader.Halt           // for the next term; may be nil
}

func newWorld(t *testing.T, nodes int) *world {
	w := &world{T: t, now: time.Unix(1e9, 0), log: feed.Empty(), have: map[cluster.ID]feed.Stamp{}, down: map[cluster.ID]bool{}}
	for i := range nodes {
		id := cluster.ID(fmt.Sprintf("n%04d", i))
		w.ids, w.have[id] = append(w.ids, id), w.log.Stamp()
	}
	w.elect()
	w.pass(3 * time.Second)
	return w
}

// elect begins a term on a machine whose clock has nothing to do with the last one's.
func (w *world) elect() {
	w.now = w.now.Add(-1000 * time.Hour)
	w.Leader = leader.New(leader.Config{
		Self: cluster.Member{ID: "c", Role: cluster.Controller}, ExpectNodes: len(w.ids), Layout: placement.Layout{Shards: 16, Spread: 4},
		RebuildAfter: rebuildAfter, Halt: w.halt, Random: rand.New(rand.NewPCG(uint64(w.now.Unix()), 1)).Uint64,
	}, w.now, w.log, w.noted, w.commits)
}

func (w *world) commit(u feed.Update) {
	next, err := w.log.Apply(u.Encode())
	require.NoError(w, err)
	w.log = next
	w.Committed(next)
}

func (w *world) beat(id cluster.ID) (controlapi.BeatReply, leader.Parcel) {
	b := controlapi.Beat{
		From: controlapi.From{ID: id, Have: w.have[id]}, Joined: true, Clock: 1e12, Applied: w.have[id].Plan,
		Member: cluster.Member{ID: id, Role: cluster.Node, Address: string(id) + ":1", Build: oldest},
	}
	b.Fences = w.fences[id]
	if w.tune != nil {
		w.tune(&b)
	}
	w.Beat(w.now, b)
	return w.Answer(w.now, b)
}

func (w *world) pass(d time.Duration) {
	for range d / time.Second {
		w.now = w.now.Add(time.Second)
		for _, id := range w.ids {
			if w.down[id] {
				continue
			}
			if reply, _ := w.beat(id); reply.Admitted {
				if w.fences == nil {
					w.fences = map[cluster.ID][]uint32{}
				}
				w.have[id], w.fences[id] = w.log.Stamp(), w.log.Map.Fenced()
			}
		}
		var edits []leader.Edit
		if w.edits != nil {
			edits = w.edits()
		}
		w.round(edits...)
		if w.Clock(w.now)-w.noted >= w.LogClockEvery() {
			w.noted, w.commits = w.Clock(w.now), w.Commits()
		}
	}
}

func (w *world) round(edits ...leader.Edit) []error {
	draft, errs := w.Round(w.now, leader.Group{Seats: []cluster.ID{"c"}, MayFound: true}, edits)
	update, _ := draft.Finish()
	w.commit(update)
	return errs
}

func (w *world) rebuilding(id cluster.ID) bool {
	return slices.ContainsFunc(w.log.Map.Shards, func(s cluster.Shard) bool { return s.Target != nil && slices.Contains(s.Replicas, id) })
}

func TestANodeIsLostAfterTheSameTimeHoweverLeadersChange(t *testing.T) {
	for _, term := range []time.Duration{time.Hour, time.Minute, 20 * time.Second} {
		w := newWorld(t, 4)
		w.down["n0000"] = true
		var waited time.Duration
		for ; !w.rebuilding("n0000"); waited += time.Second {
			// However many elections there have been, only the last costs time: a new leader first listens for 10 s itself.
			require.Less(t, waited, rebuildAfter+5*time.Second+5*time.Second*min(waited/term, 1))
			if waited%term == term-time.Second {
				w.elect()
			}
			w.pass(time.Second)
		}
		require.GreaterOrEqual(t, waited, rebuildAfter, term)
	}
}

func TestAStalledLeaderHoldsNoTimeAgainstAnyone(t *testing.T) {
	w := newWorld(t, 4)
	w.down["n0000"] = true
	w.pass(time.Minute)
	before := w.Clock(w.now)
	w.now = w.now.Add(time.Hour)
	st := w.Status(w.now)
	require.Contains(t, st.Members[0].Troubles[0], "to commit")
	w.pass(time.Minute)
	require.InDelta(t, before+time.Minute, w.Clock(w.now), float64(3*time.Second))
	require.False(t, w.rebuilding("n0000"))
	require.Equal(t, 3, w.log.Map.CountLive(cluster.Node))
}

func TestTheLastNodeBackFromAPowerCutIsGivenTime(t *testing.T) {
	w := newWorld(t, 4)
	for _, id := range w.ids {
		w.down[id] = true
	}
	w.pass(time.Hour)
	w.down = map[cluster.ID]bool{"n0000": true}
	w.pass(rebuildAfter - 5*time.Second)
	require.False(t, w.rebuilding("n0000"))
	w.pass(10 * time.Second)
	require.True(t, w.rebuilding("n0000"))
}

func TestTheClockGoesOnFromTheMapIfTheLogHasLostIt(t *testing.T) {
	w := newWorld(t, 4)
	w.pass(time.Hour)
	w.down["n0000"] = true
	w.pass(10 * time.Second)
	w.noted = 0
	w.elect()
	require.Greater(t, w.Clock(w.now), time.Hour)
}

func TestNobodySendsALargePlanMoreThanAFewDozenTimes(t *testing.T) {
	w := newWorld(t, 1000)
	w.down["n0000"] = true // the first relay
	w.pass(2 * time.Second)
	p := w.log.Plan()
	d := p.Next(0)
	for i := range 100 {
		name := labels.MustNewMatcher(labels.MatchEqual, "__name__", fmt.Sprint("m", i))
		d.Add(p, leaf.New(leaf.Leaf{Matchers: []*labels.Matcher{name}, Series: "_"}), plan.Window{}, "")
	}
	w.Effects()
	w.commit(feed.Update{Plan: adopt.Update{Deltas: [][]byte{d.Encode()}}})
	require.Subset(t, w.Effects().Wake, w.ids[1:])

	sends := map[string]int{} // by address, and the leader's is empty
	for _, id := range w.ids[1:] {
		_, parcel := w.beat(id)
		update, source := parcel.Update()
		require.Zero(t, update.Size())
		require.Equal(t, w.log.Stamp(), source.Want)
		sends[source.Relay]++
	}
	require.Zero(t, sends["n0000:1"])
	for sender, n := range sends {
		require.LessOrEqual(t, n, 32, sender)
	}
}
