package index

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

type list []labels.Labels

func (l list) Value(slot uint32, name string) string   { return l[slot].Get(name) }
func (l list) AppendNames(dst []byte, _ uint32) []byte { return dst }

func TestSelectAgreesWithAScanWhileSeriesComeAndGo(t *testing.T) {
	const seed = 1
	rng := rand.New(rand.NewPCG(seed, 0))
	var m Metric
	var lsets list
	name := func() string { return fmt.Sprint("l", rng.IntN(rng.IntN(2*maxColumns)+1)) }
	value := func() string { return []string{"", "a", fmt.Sprint(rng.IntN(300))}[rng.IntN(3)] }
	for round := range 2000 {
		for range rng.IntN(4) {
			m.Add(uint32(len(lsets)))
			lsets = append(lsets, labels.FromMap(map[string]string{"l0": value(), "l1": value(), name(): value()}))
		}
		if round%300 == 0 {
			m.Remove(func(slot uint32) bool { return slot%7 == uint32(round%7) })
		}
		var ms []*labels.Matcher
		for range 1 + rng.IntN(3) {
			ms = append(ms, labels.MustNewMatcher(labels.MatchType(rng.IntN(4)), name(), value()+[]string{"", "", ".*", "|7"}[rng.IntN(4)]))
		}
		var got []uint32
		m.Select(ms, lsets, func(slot uint32) { got = append(got, slot) })
		want := slices.DeleteFunc(slices.Clone(m.Slots), func(slot uint32) bool { return !Matches(lsets[slot], ms) })
		require.True(t, slices.Equal(want, got), "seed %d, round %d: %v", seed, round, ms)

		scrambled := func(a, b uint32) int { return cmp.Compare(a*2654435761, b*2654435761) }
		got = got[:0]
		for _, row := range m.Arranged(ms, lsets, scrambled) {
			got = append(got, m.Slots[row])
		}
		slices.SortFunc(want, scrambled)
		require.True(t, slices.Equal(want, got), "seed %d, round %d: %v", seed, round, ms)
	}
}
