package labelpool

import (
	"fmt"
	"maps"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/wire"
)

func TestACensusCountsWhatTheLabelsSay(t *testing.T) {
	r := suite.Rand(t)
	shared := NewDictionary()
	pools := []Pool{New(shared), New(shared), New(NewDictionary())}
	bases := make([][]Ref, len(pools))
	censuses := make([]Census, 2)
	want := map[labels.Label]Counts{}
	add := func(pool int, ref Ref, census *Census) {
		kind := r.IntN(Kinds)
		census.Read(pools[pool].Text) // It has grown since the last.
		census.Add(ref, kind)
		pools[pool].Labels(ref).Range(func(l labels.Label) {
			counts := want[l]
			counts[kind]++
			want[l] = counts
		})
	}
	for range 6 {
		pool, census := r.IntN(len(pools)), &censuses[r.IntN(len(censuses))]
		for range 1500 { // more sets than the census keeps pending
			b := labels.NewBuilder(labels.EmptyLabels())
			for i := range []int{3, 13, 13, 13, 40, 70}[r.IntN(6)] {
				b.Set(fmt.Sprintf("l%02d", i), strconv.Itoa(r.IntN(1+i*i)))
			}
			bases[pool] = append(bases[pool], pools[pool].Add(wire.AppendLabels(nil, b.Labels())))
			base := bases[pool][r.IntN(len(bases[pool]))]
			add(pool, base, census)
			lset := pools[pool].Labels(base)
			b.Reset(lset)
			for range r.IntN(4) {
				b.Set(fmt.Sprintf("l%02d", r.IntN(lset.Len())), strconv.Itoa(r.IntN(50)))
				sibling, ok := pools[pool].AddLike(wire.AppendLabels(nil, b.Labels()), base.Base)
				require.True(t, ok)
				add(pool, sibling, census)
			}
		}
	}
	censuses[0].Absorb(&censuses[1], func() {})
	ended := map[labels.Label]bool{}
	got := map[labels.Label]Counts{}
	censuses[0].Drain(func(name, value string, counts Counts, final bool) {
		l := labels.Label{Name: name, Value: value}
		require.False(t, ended[l])
		ended[l] = final
		sum := got[l]
		sum.add(&counts)
		got[l] = sum
	})
	require.True(t, maps.Equal(want, got))
	require.Zero(t, censuses[0].Pairs())
}
