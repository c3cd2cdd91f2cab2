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
	for k := range set.List {
		m := &set.List[k]
		for i := range m.Lanes.All {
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

// requireFilter checks that a filter finds just the lanes of some groups.
func requireFilter(t *testing.T, set *members.Set, all map[store.Lane]state, groups []int32) {
	want := maps.Clone(all)
	maps.DeleteFunc(want, func(_ store.Lane, s state) bool { return !slices.Contains(groups, s.group) })
	got := map[store.Lane]state{}
	var filter members.Filter
	filter.Reset(groups)
	for k := filter.Skip(set, 0); k < len(set.List); k = filter.Skip(set, k+1) {
		m := &set.List[k]
		for i := range filter.LanesIn(set, m).All {
			at := store.Lane{Strip: m.Strip, Lane: uint8(i)}
			got[at] = all[at]
		}
	}
	require.Equal(t, want, got)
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
		for round := range 200 {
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
			requireFilter(t, &set, want, [][]int32{{}, {0}, {1}, {2}, {2, 0}}[round%5])
			require.Equal(t, frozen, contents(t, &snapshot), "seed %d", seed)
		}
	}
}

func TestPodsShareALayout(t *testing.T) {
	const pods, buckets = 1000, 12
	for name, groupsOfAPod := range map[string]int32{"by (le)": 0, "by (pod, le)": buckets} {
		var (
			set      members.Set
			arrivals []members.Arrival
		)
		for pod := range int32(pods) {
			for le := range int32(buckets) {
				at := store.Lane{Strip: store.StripID{Number: uint32(pod) + 1, Serial: 1}, Lane: uint8(le)}
				arrivals = members.AppendArrival(arrivals, at, 0, pod*groupsOfAPod+le, labels.EmptyLabels())
			}
		}
		set.Add(arrivals)
		require.Less(t, set.Bytes(), 25*pods, name)
	}
}

func TestMoreLayoutsThanShapes(t *testing.T) {
	const strips, groups = 70_000, 5000
	var (
		r        = rand.New(rand.NewPCG(1, 0))
		set      members.Set
		arrivals []members.Arrival
		want     = map[store.Lane]state{}
	)
	for strip := range uint32(strips) {
		for i := range uint8(3) {
			at := store.Lane{Strip: store.StripID{Number: strip + 1, Serial: 1}, Lane: i}
			want[at] = state{group: r.Int32N(groups)}
			arrivals = members.AppendArrival(arrivals, at, 0, want[at].group, labels.EmptyLabels())
		}
	}
	set.Add(arrivals)
	for range 2 {
		require.True(t, maps.Equal(want, contents(t, &set)))
		requireFilter(t, &set, want, []int32{4000, 4063, 4064, 4200})
		set.Compact(nil)
	}
}
