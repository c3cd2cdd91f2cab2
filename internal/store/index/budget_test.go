package index

import (
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/kept"
)

// Applying an entry selects with no Trials, and all replicas must find the same series whatever room each has.
func TestWithNoTrialsAnIndexIsExactWhateverRoomItHas(t *testing.T) {
	for _, room := range []int64{1, 20_000, 40_000, 1 << 30} {
		m, src := newMesh(100)
		src.budget = kept.New(nil, room)
		for service := range 20 {
			ms := append(outOfService(service), labels.MustNewMatcher(labels.MatchNotRegexp, "pod", "1.*"), labels.MustNewMatcher(labels.MatchNotEqual, "le", "2"))
			want := slices.DeleteFunc(slices.Clone(m.Slots), func(slot uint32) bool { return !labels.Selector(ms).Matches(src.lsets[slot]) })
			hits, series, _ := m.Select(nil, ms, src, nil)
			var got []uint32
			for _, h := range hits {
				for i := range h.Lanes.All() {
					got = append(got, src.strips[h.Strip.Serial][i])
				}
			}
			require.ElementsMatch(t, want, got, "room %d", room)
			require.Len(t, want, series)
			checkDistinct(t, m, src, ms, Key{Label: "pod"}, want, fmt.Sprint("room ", room))
			checkDistinct(t, m, src, nil, Key{Names: true}, m.Slots, fmt.Sprint("room ", room))
			require.LessOrEqual(t, src.budget.Used(), room)
		}
		m.Reset()
		require.Zero(t, src.budget.Used())
	}
}

// Each try costs other indexes their room.
func TestAColumnThatHasNoRoomIsTriedAgainOnlyOnceThereIsMore(t *testing.T) {
	const pods, room = 5 * stepRows, 4 << 20
	var m Metric
	src := &countingSource{model: &model{budget: kept.New(nil, room)}}
	for pod := range pods {
		m.Add(src.add(pod, labels.FromStrings("pod", fmt.Sprint(pod))))
	}
	other := src.budget.Add(nil)
	other.Hold()
	other.Resize(room - 40*pods)

	list := func() (values int) {
		ts := Trials{Reading: func(f func()) { f() }}
		defer ts.Release()
		src.sets = 0
		for isPending := true; isPending; isPending = ts.Pending() {
			ts.Run(func() bool { return false })
			m.Distinct(Key{Label: "pod"}, nil, src, &ts, func(string, head.StripID, lane.Mask) bool {
				values++
				return true
			})
		}
		require.Equal(t, values == 0, ts.IsCramped())
		return values
	}
	require.Zero(t, list())
	require.Positive(t, src.sets)
	require.Zero(t, list())
	require.Zero(t, src.sets)
	other.Close()
	require.Equal(t, pods, list())
}

// The room that comes free is that of another shard's column, which has just been refused too.
func TestAReadThatWasRefusedAColumnBuildsNoOther(t *testing.T) {
	const pods, room = 5 * stepRows, 4 << 20
	var m Metric
	src := &countingSource{model: &model{budget: kept.New(nil, room)}}
	for pod := range pods {
		m.Add(src.add(pod, labels.FromStrings("pod", fmt.Sprint(pod))))
	}
	other := src.budget.Add(nil)
	other.Hold()
	other.Resize(room - 40*pods)

	ts := Trials{Reading: func(f func()) { f() }}
	defer ts.Release()
	attempt := func() {
		m.Distinct(Key{Label: "pod"}, nil, src, &ts, func(string, head.StripID, lane.Mask) bool { return true })
		ts.Run(func() bool { return false })
	}
	for try := 0; src.sets == 0; try++ {
		require.Less(t, try, maxBuilt)
		attempt()
	}
	other.Close()
	src.sets = 0
	attempt()
	require.Zero(t, src.sets)
	require.True(t, ts.IsCramped())
}
