package partial

import (
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/wire"
)

func FuzzReadJoin(f *testing.F) {
	l, g := leafOf(leaf.Sum, "pod", "zone"), leaf.Grid{Step: 10, N: 4}
	pod := labels.FromStrings("pod", "a", "zone", "z")
	j, _ := NewJoin(promql.Matrix{{Metric: pod, Floats: appendOnes(nil, g)[1:]}}, g, []string{"pod"}, []string{"pod"}, nil)
	f.Add(j.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		r := wire.NewReader(b)
		j := ReadJoin(r, l, g)
		if r.Done() != nil {
			return
		}
		table := New(l, g).Join(j)
		table.Add(table.Group(pod), pod, &Steps{Grid: g, V: []float64{1, 2, 3, 4}})
		_, err := table.Joined().Finish()
		require.NoError(t, err)
	})
}

// Nothing is charged for the classes until they have been made, so they must not outgrow the info that was.
func TestClassesAreNoLargerThanTheirInfo(t *testing.T) {
	g := leaf.Grid{Step: 10, N: 1000}
	var info promql.Matrix
	for i, spell := range []leaf.Grid{g.Slice(900, 903), g.Slice(5, 8), g.Slice(7, 9), g.Slice(6, 7), g.Slice(40, 42)} {
		info = append(info, promql.Series{Metric: labels.FromStrings("pod", strconv.Itoa(i), "ip", strconv.Itoa(i/4)), Floats: appendOnes(nil, spell)})
	}
	_, classes := NewJoin(info, g, []string{"pod"}, []string{"pod"}, []string{"ip"})
	require.Len(t, classes, 2)
	require.Equal(t, appendOnes(appendOnes(nil, g.Slice(5, 9)), g.Slice(900, 903)), classes[0].Floats)
	require.Equal(t, appendOnes(nil, g.Slice(40, 42)), classes[1].Floats)
}

func TestJoinSearchEqualsHalving(t *testing.T) {
	seeds(t, 50, func(t *testing.T, r *rand.Rand) {
		var j Join
		entries, mask := make([]joinEntry, r.IntN(500)), ^uint64(0)>>(r.IntN(3)*30)
		for i := range entries {
			entries[i] = joinEntry{joinKey{hash: r.Uint64() & mask}, spell{lo: i, hi: i + 1}}
		}
		require.True(t, j.pack(slices.Clone(entries)))
		for _, e := range append(entries, joinEntry{}, joinEntry{joinKey: joinKey{hash: ^uint64(0)}}, joinEntry{joinKey: joinKey{hash: r.Uint64()}}) {
			require.Equal(t, sort.Search(j.len(), func(i int) bool { return j.hashAt(i) >= e.hash }), j.search(e.hash))
		}
	})
}

// Prometheus matches the sides of a join by their labels, though it sorts an aggregation's groups by a hash of 64 bits.
func TestAJoinTellsApartKeysThatPrometheusHashesAlike(t *testing.T) {
	l, g, on := leafOf(leaf.Sum, "pod"), leaf.Grid{Step: 10, N: 2}, []string{"pod"}
	one, other := labels.FromStrings("pod", "web-aaaaaaaa"), labels.FromStrings("pod", "2RiJkhgRpmUg")
	oneHash, _ := one.HashForLabels(nil, on...)
	otherHash, _ := other.HashForLabels(nil, on...)
	require.Equal(t, oneHash, otherHash)

	for want, info := range map[float64]promql.Matrix{
		1:  {{Metric: one, Floats: appendOnes(nil, g)}},
		11: {{Metric: one, Floats: appendOnes(nil, g)}, {Metric: other, Floats: appendOnes(nil, g)}},
	} {
		sent, _ := NewJoin(info, g, on, on, nil)
		require.NotNil(t, sent)
		table := New(l, g).Join(ReadJoin(wire.NewReader(sent.Append(nil)), l, g))
		table.Add(table.Group(one), one, &Steps{Grid: g, V: []float64{1, 1}})
		table.Add(table.Group(other), other, &Steps{Grid: g, V: []float64{10, 10}})
		res, err := table.Joined().Finish()
		require.NoError(t, err)
		require.Len(t, res.Matrix, 1)
		require.Equal(t, []promql.FPoint{{T: 0, F: want}, {T: 10, F: want}}, res.Matrix[0].Floats)
	}
}
