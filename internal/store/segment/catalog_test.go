package segment

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/suite"
)

func catalogOf(t testing.TB, rows []Entry) *Segment {
	return build(t, func(out io.Writer) error { return NewWriter(out).Finish(slices.Clone(rows)) })
}

// told is what readers can learn from a catalog, but for the places.
func told(t *testing.T, s *Segment) (facts []string) {
	add := func(what string) func(Entry) {
		return func(e Entry) { facts = append(facts, fmt.Sprint(what, e.Key, e.Range, e.Labels, e.Note)) }
	}
	require.NoError(t, s.Select(nil, math.MinInt64, math.MaxInt64, add("all")))
	for pod := range int64(60) {
		ms := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, NameLabel, "m0"), labels.MustNewMatcher(labels.MatchEqual, "pod", fmt.Sprint(pod))}
		require.NoError(t, s.Select(ms[pod%2:], 10*pod, 10*pod+300, add("of a pod")))
		for _, label := range []string{"pod", LabelNames} {
			_, err := s.Values(label, nil, Range{20 * pod, 20 * pod}, func(value string) { facts = append(facts, fmt.Sprint(pod, label, value)) })
			require.NoError(t, err)
		}
	}
	slices.Sort(facts)
	return append(facts, fmt.Sprint(s.Retired, s.Digest(LabelNames), s.Digest(NameLabel)))
}

func TestAMergedCatalogIsOneOfAllItsInputsSeries(t *testing.T) {
	const floor = 150
	r := suite.Rand(t)
	for round := range 6 {
		var inputs []*Segment
		want := map[Key]*Entry{}
		for range 1 + r.IntN(5) {
			rows := map[Key]Entry{}
			for range r.IntN(1500) {
				pod := r.IntN(60)
				lset := labels.FromStrings(NameLabel, fmt.Sprint("m", r.IntN(1+r.IntN(9))), "pod", fmt.Sprint(pod), fmt.Sprint("only", pod%3), fmt.Sprint(r.IntN(9)))
				end := r.Int64N(50) * 20
				rows[KeyOf(lset)] = Entry{KeyOf(lset), Range{end - r.Int64N(90), end}, lset, strings.Repeat("n", r.IntN(2)*r.IntN(4)), 0}
			}
			var list []Entry
			for k, e := range rows {
				list = append(list, e)
				if e.MaxT < floor {
					continue
				}
				if want[k] == nil {
					want[k] = &e
				}
				want[k].Absorb(e.Range, e.Note)
			}
			s := catalogOf(t, list)
			if r.IntN(3) == 0 { // as release 0.5.0 wrote it
				s.keys.Store(nil)
			}
			inputs = append(inputs, s)
		}
		var all []Entry
		for _, e := range want {
			all = append(all, *e)
		}
		opts := MergeOptions{Floor: floor, Memory: []int64{0, 100_000}[round%2], CompressesPages: round%3 > 0}
		inputs = append(inputs, write(t, func(w *Writer) { w.Add(Key{}, &block.Samples{T: []int64{coldAfter + 700}, V: []float64{1}}) }))
		merged := build(t, func(out io.Writer) error {
			return Merge(t.Context(), out, inputs, opts)
		})
		require.Equal(t, told(t, catalogOf(t, all)), told(t, merged))
		again := build(t, func(out io.Writer) error { return Merge(t.Context(), out, []*Segment{merged}, MergeOptions{}) })
		require.Equal(t, told(t, again), told(t, merged))

		lookup := merged.Lookup()
		for _, e := range all {
			var got Entry
			require.NoError(t, lookup.Find(e.Key, func(p *Page, row byte) { got = p.entry(row) }))
			require.Equal(t, e, got)
		}
		lookup.Release()
	}
}

// heapWatcher notes the most live heap at any write.
type heapWatcher struct {
	writes int
	most   uint64
}

func (w *heapWatcher) Write(p []byte) (int, error) {
	if w.writes%32 == 0 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		w.most = max(w.most, m.HeapAlloc)
	}
	w.writes++
	return len(p), nil
}

func TestAMergeKeepsToItsMemoryThoughEverySeriesHasALabelOfItsOwn(t *testing.T) {
	const files, perFile, memory = 4, 25_000, 3 << 20
	var inputs []*Segment
	for file := range files {
		var rows []Entry
		for i := range int64(perFile) {
			lset := labels.FromStrings(NameLabel, "m", "request", fmt.Sprint(file, i))
			rows = append(rows, Entry{Key: KeyOf(lset), Range: Range{i, i}, Labels: lset})
		}
		inputs = append(inputs, catalogOf(t, rows))
	}
	taken := func(memory int64) uint64 {
		var before, during heapWatcher
		runtime.GC()
		_, _ = before.Write(nil)
		require.NoError(t, Merge(t.Context(), &during, inputs, MergeOptions{Floor: math.MinInt64, Memory: memory}))
		return during.most - before.most
	}
	const tables = 27 * files * perFile
	require.Less(t, taken(memory), uint64(memory+tables))
	require.Greater(t, taken(math.MaxInt64), uint64(2*(memory+tables)), "the test would show nothing")
	runtime.KeepAlive(inputs)
}

func TestAKeyIsFoundOnItsPageAloneAndMostAbsentOnesOnNone(t *testing.T) {
	rows := entries(20_000)
	s := catalogOf(t, rows[:10_000])
	wrong := 0
	for _, e := range rows[10_000:] {
		may, err := s.MayList(e.Key)
		require.NoError(t, err)
		if may {
			wrong++
		}
	}
	require.Less(t, wrong, 3)

	wanted := rows[5000]
	for page := range s.pages.len() {
		body, err := s.body(&s.pages, page)
		require.NoError(t, err)
		if !bytes.Contains(body, wanted.Key.append(nil)) {
			body[1] ^= 1
		}
	}
	lookup := s.Lookup()
	defer lookup.Release()
	var got Entry
	require.NoError(t, lookup.Find(wanted.Key, func(p *Page, row byte) { got = p.entry(row) }))
	require.Equal(t, wanted, got)
	require.ErrorIs(t, lookup.Find(rows[0].Key, func(*Page, byte) {}), block.ErrCorrupt)
}

func TestDamageToAKeyIndexHidesNoSeries(t *testing.T) {
	rows := entries(60)
	s := catalogOf(t, rows)
	for _, part := range [][]byte{s.keys.Load().filter, s.keys.Load().lines} {
		for i := range part {
			part[i] ^= 0x11
			for _, e := range rows {
				may, err := s.MayList(e.Key)
				require.True(t, may || err != nil)
			}
			part[i] ^= 0x11
		}
	}
}

func TestAFilterOfRecordsOutlastsAMergeAndSparesTheirTable(t *testing.T) {
	rows := entries(2000)
	slices.SortFunc(rows, func(a, b Entry) int { return a.Key.Compare(b.Key) })
	filtered := write(t, func(w *Writer) {
		w.FilterRecords()
		for _, e := range rows[:1000] {
			w.Add(e.Key.Variant(7), &block.Samples{T: []int64{1}, V: []float64{1}})
		}
	})
	s := build(t, func(out io.Writer) error { return Merge(t.Context(), out, []*Segment{filtered}, MergeOptions{}) })
	for _, e := range rows[:1000] {
		var variants []uint32
		require.NoError(t, s.Variants(e.Key, func(n uint32) { variants = append(variants, n) }))
		require.Equal(t, []uint32{7}, variants)
	}

	clear(s.records.checksums) // So each search of the table fails.
	searched := 0
	for _, e := range rows[1000:] {
		if s.Span(e.Key, new(NoTimes())) != nil || s.Variants(e.Key, func(uint32) {}) != nil {
			searched++
		}
	}
	require.Less(t, searched, 30)
}

func TestARevisedCatalogIsOneOfTheRevisedSeries(t *testing.T) {
	revise := func(e *Entry) error {
		switch e.Key.Lo % 5 {
		case 0:
			e.Range = NoTimes()
		case 1:
			e.MaxT += int64(e.Key.Lo % 900)
		case 2:
			e.Note = "n"
		}
		return nil
	}
	within := Range{-100, 1200}
	var want []Entry
	for _, e := range entries(2000) {
		if e.Overlaps(within.MinT, within.MaxT) && revise(&e) == nil && e.MinT <= e.MaxT {
			want = append(want, e)
		}
	}
	s := catalogOf(t, entries(2000))
	revised := build(t, func(out io.Writer) error {
		return s.ExtractWith(t.Context(), out, AllTimes(), nil, Revision{within, revise})
	})
	require.Equal(t, told(t, catalogOf(t, want)), told(t, revised))
}
