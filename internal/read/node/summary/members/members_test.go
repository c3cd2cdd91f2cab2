package members_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/read/node/summary/members"
	"harborline.example/tidemark/internal/store"
)

type state struct {
	group   int32
	through int64
	labels  string
}

func contents(t *testing.T, set *members.Set) map[store.Lane]state {
	byStrip := func(a, b members.Member) int { return members.CompareStrips(a.Strip, b.Strip) }
	require.True(t, slices.IsSortedFunc(set.List, byStrip))
	all := map[store.Lane]state{}
	filter := members.Filter{Set: set, Wanted: func(group int32) bool { return group%2 == 0 }}
	for k := range set.List {
		m := &set.List[k]
		require.Equal(t, set.LanesIn(m, filter.Wanted), filter.LanesIn(m))
		for i := range m.Lanes.All() {
			at := store.Lane{Strip: m.Strip, Lane: uint8(i)}
			require.Same(t, m, set.Find(at))
			s := state{group: set.GroupsOf(m, new([lane.Count]int32))[i], through: m.Through}
			if series := set.SeriesOf(m); series != nil {
				s.labels = series[i].Get("n")
			}
			all[at] = s
		}
	}
	return all
}

func TestASetAndItsSnapshotsEqualMaps(t *testing.T) {
	const groups = 3
	for seed := range uint64(20) {
		var (
			r             = rand.New(rand.NewPCG(seed, 0))
			set, snapshot members.Set
			want, frozen  = map[store.Lane]state{}, map[store.Lane]state{}
		)
		pick := func() store.Lane {
			return store.Lane{Strip: store.StripID{Number: r.Uint32N(4), Serial: r.Uint32N(2)}, Lane: uint8(r.IntN(lane.Count))}
		}
		for range 200 {
			var arrivals []members.Arrival
			for range r.IntN(4) {
				if at := pick(); want[at] == (state{}) {
					s, lset := state{group: r.Int32N(groups), through: 1 + r.Int64N(3)}, labels.EmptyLabels()
					if seed%2 == 0 {
						s.labels = strconv.Itoa(r.Int())
						lset = labels.FromStrings("n", s.labels)
					}
					want[at] = s
					arrivals = members.AppendArrival(arrivals, at, s.through, s.group, lset)
				}
			}
			set.Add(arrivals)

			at := pick()
			switch m, s := set.Find(at), want[at]; {
			case m == nil && r.IntN(4) == 0:
				set.Compact([]int32{1, 2, 0})
				for at, s := range want {
					s.group = (s.group + 1) % groups
					want[at] = s
				}
			case m == nil:
				snapshot = set.Snapshot(func(m *members.Member) lane.Mask { return m.Lanes })
				frozen = maps.Clone(want)
				set.Compact(nil)
			case r.IntN(2) == 0:
				set.Retract(m, int(at.Lane), 2)
				s.through = min(s.through, 2)
				want[at] = s
			default:
				m.Lanes &^= lane.Only(int(at.Lane))
				delete(want, at)
			}
			require.Equal(t, want, contents(t, &set), "seed %d", seed)
			require.Equal(t, frozen, contents(t, &snapshot), "seed %d", seed)
		}
	}
}

func TestPodsWithTheSameGroupsShareALayout(t *testing.T) {
	const pods = 1000
	var (
		set      members.Set
		arrivals []members.Arrival
	)
	for pod := range uint32(pods) {
		for le := range uint8(12) {
			at := store.Lane{Strip: store.StripID{Number: pod + 1, Serial: 1}, Lane: le}
			arrivals = members.AppendArrival(arrivals, at, 0, int32(le), labels.EmptyLabels())
		}
	}
	set.Add(arrivals)
	require.Less(t, set.Bytes(), 25*pods)
}
