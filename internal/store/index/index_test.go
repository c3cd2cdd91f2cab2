package index

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/kept"
	"harborline.example/tidemark/internal/store/labelpool"
	"harborline.example/tidemark/internal/wire"
)

// model is a Source that also has each series' labels as they came.
type model struct {
	labelpool.Pool
	members []Member        // by slot
	lsets   []labels.Labels // likewise
	strips  [][]uint32      // the slots of each, by its serial
	live    []lane.Mask
	budget  *kept.Budget
}

func (s *model) Budget() *kept.Budget { return s.budget }

func (s *model) Members(dst []Member, slots []uint32) []Member {
	for _, slot := range slots {
		dst = append(dst, s.members[slot])
	}
	return dst
}

func (s *model) Live(id head.StripID) lane.Mask { return s.live[id.Serial] }

// add puts a series in a strip, which may be the next new one.
func (s *model) add(strip int, lset labels.Labels) (slot uint32) {
	if strip == len(s.strips) {
		s.strips = append(s.strips, nil)
		s.live = append(s.live, 0)
	}
	encoded := wire.AppendLabels(nil, lset)
	ref := s.Add(encoded)
	for _, sibling := range s.strips[strip] {
		if shared, ok := s.AddLike(encoded, s.members[sibling].Labels.Base); ok {
			ref = shared
			break
		}
	}
	slot = uint32(len(s.members))
	at := len(s.strips[strip])
	s.members = append(s.members, Member{head.StripID{Serial: uint32(strip)}, ref, uint16(strip * 40503), uint8(at)})
	s.lsets = append(s.lsets, lset)
	s.strips[strip] = append(s.strips[strip], slot)
	s.live[strip] |= lane.Only(at)
	return slot
}

// removeEnded takes the series whose lanes are no longer live out of m.
func (s *model) removeEnded(m *Metric) {
	isLive := func(slot uint32) bool { return s.Live(s.members[slot].Strip).Has(int(s.members[slot].Lane)) }
	if ended := slices.DeleteFunc(slices.Clone(m.Slots), isLive); len(ended) > 0 {
		m.Remove(GoneSlots(ended))
	}
}

func (s *model) names(slot uint32) (names string) {
	s.lsets[slot].Range(func(l labels.Label) { names += l.Name + "\xff" })
	return names
}

// Strips grow in turns, and their series differ in a few values, or in their names.
func TestTheIndexAgreesWithPrometheusWhileSeriesComeAndGo(t *testing.T) {
	for seed := range uint64(6) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var (
			m Metric
			s model
		)
		name := func() string { return fmt.Sprint("l", rng.IntN(rng.IntN(2*maxColumns)/(1+rng.IntN(12))+1)) }
		value := func() string { return []string{"", "a", fmt.Sprint(rng.IntN(300))}[rng.IntN(3)] }
		for round := range 700 {
			for range rng.IntN(2 + 3*int(seed)) {
				strip := max(len(s.strips)-rng.IntN(8), 0)
				if strip < len(s.strips) && (len(s.strips[strip]) == lane.Count || s.live[strip] == 0) {
					strip = len(s.strips)
				}
				b := labels.NewBuilder(labels.FromStrings("l0", fmt.Sprint(strip%300), "l1", "a", "l2", fmt.Sprint(rng.IntN(3))))
				if rng.IntN(4) == 0 {
					b.Set(name(), value())
				}
				m.Add(s.add(strip, b.Labels()))
			}
			for range max(rng.IntN(100)-97, 0) {
				lanes, oldest := lane.Mask(rng.Uint32()&rng.Uint32()), rng.IntN(1+len(s.live)/2)
				for strip := range s.live {
					if s.live[strip] &^= lanes * lane.Mask(strip%2); strip < oldest {
						s.live[strip] = 0
					}
				}
				s.removeEnded(&m)
			}
			if round%3 == 0 {
				m.Age()
			}
			var ms []*labels.Matcher
			for range rng.IntN(4) {
				ms = append(ms, labels.MustNewMatcher(labels.MatchType(rng.IntN(4)), name(), value()+[]string{"", "", ".*", "|7", ".+", "[0-3].*|a"}[rng.IntN(6)]))
			}
			want := slices.DeleteFunc(slices.Clone(m.Slots), func(slot uint32) bool { return !labels.Selector(ms).Matches(s.lsets[slot]) })
			where := fmt.Sprintf("seed %d, round %d: %v", seed, round, ms)
			checkSelect(t, &m, &s, ms, []string{name(), name()}[rng.IntN(3):], want, where)
			checkDistinct(t, &m, &s, ms, Key{Label: name()}, want, where)
			checkDistinct(t, &m, &s, ms, Key{Names: true}, want, where)
		}
	}
}

// attempt repeats a read until it leaves nothing pending. No expression is quick enough to run at once.
func attempt(read func(*Trials)) {
	var ts Trials
	for read(&ts); ts.Pending(); read(&ts) {
		for !ts.Run(func() bool { return true }) {
		}
	}
}

func checkSelect(t *testing.T, m *Metric, s *model, ms []*labels.Matcher, by []string, want []uint32, where string) {
	const first = 5
	var (
		hits   []Hit
		series int
		from   Table
	)
	attempt(func(ts *Trials) { hits, series, from = m.Select(nil, ms, s, ts) })
	require.Len(t, want, series, where)
	inOrder := slices.IsSortedFunc(hits, func(a, b Hit) int {
		return cmp.Or(cmp.Compare(a.Scrape, b.Scrape), cmp.Compare(a.Strip.Serial, b.Strip.Serial))
	})
	require.True(t, inOrder, where)
	view := from.View()
	taken := from.Classify(&view, by, s, nil, first, math.MaxInt32)
	require.Equal(t, len(m.Slots) > scanLimit, taken > 0, where)
	var got []uint32
	valuesOf, classOf := map[uint32]string{}, map[string]uint32{}
	for _, h := range hits {
		var classes [lane.Count]uint32
		view.Classes(&h, &classes)
		for i := range h.Lanes.All() {
			slot := s.strips[h.Strip.Serial][i]
			got = append(got, slot)
			values := s.lsets[slot].MatchLabels(true, by...).String()
			valuesOf[classes[i]] = cmp.Or(valuesOf[classes[i]], values)
			classOf[values] = cmp.Or(classOf[values], classes[i])
			isNumbered := classes[i]-first < taken && valuesOf[classes[i]] == values && classOf[values] == classes[i]
			if !labels.Equal(s.lsets[slot], s.Labels(view.Labels(&h, i))) || (taken > 0 && !isNumbered) {
				t.Fatalf("%s: wrong labels or class for %v by %v", where, s.lsets[slot], by)
			}
		}
	}
	slices.Sort(got)
	require.True(t, slices.Equal(want, got), where)
}

// checkDistinct refuses two series in three, as if they had no sample in range.
func checkDistinct(t *testing.T, m *Metric, s *model, ms []*labels.Matcher, key Key, matching []uint32, where string) {
	textOf := func(slot uint32) string {
		if key.Names {
			return s.names(slot)
		}
		return s.lsets[slot].Get(key.Label)
	}
	want, got := map[string]bool{}, map[string]bool{}
	for _, slot := range matching {
		if slot%3 == 0 {
			want[textOf(slot)] = true
		}
	}
	m.Distinct(key, ms, s, nil, func(text string, strip head.StripID, lanes lane.Mask) (taken bool) {
		for i := range lanes.All() {
			slot := s.strips[strip.Serial][i]
			if _, matches := slices.BinarySearch(matching, slot); !matches || text != textOf(slot) {
				t.Fatalf("%s: %v is offered for %q", where, s.lsets[slot], text)
			}
			if slot%3 == 0 {
				got[textOf(slot)] = true
				taken = true
			}
		}
		return taken
	})
	require.True(t, maps.Equal(want, got), "%s: %v", where, key)
}
