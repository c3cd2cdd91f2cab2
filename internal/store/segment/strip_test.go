package segment

import (
	"bytes"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/tile"
	"harborline.example/tidemark/internal/store/tile/tiletest"
)

// model is the bits of each series' samples, by time.
type model map[Key]map[int64]uint64

func (m model) add(k Key, t int64, v float64) {
	if m[k] == nil {
		m[k] = map[int64]uint64{}
	}
	m[k][t] = math.Float64bits(v)
}

func (m model) keeping(keep func(Key, int64) bool) model {
	out := model{}
	for k, samples := range m {
		for t, v := range samples {
			if keep(k, t) {
				out.add(k, t, math.Float64frombits(v))
			}
		}
	}
	return out
}

func (m model) samples(k Key, in Range) *block.Samples {
	s := new(block.Samples)
	for _, t := range slices.Sorted(maps.Keys(m[k])) {
		if in.Overlaps(t, t) {
			s.T = append(s.T, t)
			s.V = append(s.V, math.Float64frombits(m[k][t]))
		}
	}
	return s
}

func sameBits(a, b []float64) bool {
	return slices.EqualFunc(a, b, func(x, y float64) bool { return math.Float64bits(x) == math.Float64bits(y) })
}

// check compares every way to read a series with the model.
func (m model) check(t *testing.T, r *rand.Rand, s *Segment) {
	require.Equal(t, len(m), s.records.len())
	total, all := 0, NoTimes()
	for k := range m {
		whole := m.samples(k, AllTimes())
		total += len(whole.T)
		span := NoTimes()
		require.NoError(t, s.Span(k, &span))
		require.Equal(t, Range{whole.T[0], whole.T[len(whole.T)-1]}, span)
		all.widen(span.MinT, span.MaxT)

		from := span.MinT + r.Int64N(span.MaxT-span.MinT+1)
		for _, in := range []Range{AllTimes(), {from, from + r.Int64N(1<<r.IntN(22))}} {
			want, got := m.samples(k, in), new(block.Samples)
			require.NoError(t, s.Load(k, in.MinT, in.MaxT, got))
			require.True(t, slices.Equal(want.T, got.T) && sameBits(want.V, got.V), "%v in %v", k, in)
			require.True(t, slices.IsSorted(got.V[:got.Rising]))

			var st block.Stats
			ok, err := s.Stats(k, block.WantDrops, in.MinT, in.MaxT, &st, got)
			require.NoError(t, err)
			if wanted, described := want.Stats(block.WantDrops); described && ok {
				st.Skipped, st.Sum, st.Lost = 0, wanted.Sum, wanted.Lost
				require.Equal(t, wanted, st)
			} else {
				require.False(t, ok)
			}
		}
	}
	require.EqualValues(t, total, s.Samples)
	require.Equal(t, all, s.Range)
}

func build(t testing.TB, fill func(io.Writer) error) *Segment {
	var out bytes.Buffer
	require.NoError(t, fill(&out))
	s, err := FromBytes(out.Bytes())
	require.NoError(t, err)
	return s
}

func write(t testing.TB, add func(*Writer)) *Segment {
	return build(t, func(out io.Writer) error {
		w := NewWriter(out)
		add(w)
		return w.Finish(nil)
	})
}

// siblings is one strip's series through several files.
type siblings struct {
	keys   [lane.Count]Key
	used   lane.Mask
	rows   []lane.Row
	absent []lane.Mask
	next   [lane.Count]int // each lane's first row that is in no file
	offset int64
}

func newSiblings(r *rand.Rand, source uint64, rows int) *siblings {
	s := &siblings{used: lane.Below(1 + r.IntN(lane.Count)), offset: int64(r.IntN(2)) * 300}
	s.rows, s.absent = tiletest.Rows(r, rows)
	for l := range s.keys {
		s.keys[l] = Key{source<<16 | r.Uint64N(3), r.Uint64()}
	}
	return s
}

// addUpTo writes the rows before about end, in any of the ways that a shard might.
func (s *siblings) addUpTo(r *rand.Rand, w *Writer, m model, end int) {
	from, last := slices.Min(s.next[:]), end == len(s.rows)
	split, shuffled, asRecords := r.IntN(3) == 0 && !last, r.IntN(6) == 0, r.IntN(6) == 0
	out := &Rows{V: make([]lane.Row, end-from), Absent: slices.Repeat([]lane.Mask{lane.Full}, end-from)}
	for j := from; j < end; j++ {
		out.T = append(out.T, int64(j)*1000+int64(j%7/5)+s.offset)
	}
	for l := range lane.Count {
		to, until := l, end
		if shuffled {
			to = lane.Count - 1 - l
		}
		if split {
			until = max(end-r.IntN(3), s.next[l])
		}
		var alone block.Samples
		apart := asRecords || r.IntN(30) == 0
		shift := int64(r.IntN(2) * (10 + l))
		for j := s.next[l]; j < until && s.used.Has(l); j++ {
			if s.absent[j].Has(l) {
				continue
			}
			t, v := out.T[j-from], s.rows[j][l]
			if apart && !asRecords {
				t += shift
			}
			m.add(s.keys[l], t, v)
			if apart {
				alone.Insert(len(alone.T), t, v, nil)
			} else {
				out.Keys[to] = s.keys[l]
				out.Used |= lane.Only(to)
				out.V[j-from][to] = v
				out.Absent[j-from] &^= lane.Only(to)
			}
		}
		s.next[l] = until
		w.Add(s.keys[l], &alone)
	}
	w.AddRows(out)
}

// history returns consecutive files of a few sources, and what each holds.
func history(t *testing.T, r *rand.Rand) (files []*Segment, models []model, all model) {
	rows := 1 + r.IntN(2500>>r.IntN(6))
	var strips []*siblings
	for source := range uint64(3) {
		for range 1 + r.IntN(2) {
			strips = append(strips, newSiblings(r, source, rows))
		}
	}
	all = model{}
	for end := 0; end < rows; {
		end = min(end+1+r.IntN(400>>r.IntN(4)), rows)
		m := model{}
		files = append(files, write(t, func(w *Writer) {
			for _, s := range strips {
				s.addUpTo(r, w, m, end)
			}
		}))
		models = append(models, m)
		m.keeping(func(k Key, t int64) bool {
			all.add(k, t, math.Float64frombits(m[k][t]))
			return false
		})
	}
	return files, models, all
}

func merge(t *testing.T, floor int64, inputs ...*Segment) *Segment {
	return build(t, func(out io.Writer) error { return Merge(t.Context(), out, inputs, MergeOptions{Floor: floor}) })
}

func TestStripsThroughEveryRewrite(t *testing.T) {
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 1))
		files, models, all := history(t, r)
		models[0].check(t, r, files[0])
		if seed%4 == 0 { // as after late samples
			r.Shuffle(len(files), func(i, j int) {
				files[i], files[j] = files[j], files[i]
				models[i], models[j] = models[j], models[i]
			})
		}
		half := len(files) / 2
		merged := merge(t, math.MinInt64, slices.Concat(files[:half], []*Segment{merge(t, math.MinInt64, files[half:]...)})...)
		if seed%3 == 0 {
			all.check(t, r, merged)
			merged = build(t, func(out io.Writer) error {
				return Merge(t.Context(), out, []*Segment{merged}, MergeOptions{Floor: math.MinInt64, Dense: true})
			})
		}
		require.Equal(t, seed%3 == 0, merged.Dense)
		all.check(t, r, merged)

		cut := Range{r.Int64N(max(merged.MaxT, 0) + 1), 0}
		cut.MaxT = cut.MinT + r.Int64N(1<<r.IntN(22))
		all.keeping(func(_ Key, t int64) bool { return t >= cut.MinT }).check(t, r, merge(t, cut.MinT, merged))

		removal := &Removal{Keys: slices.SortedFunc(maps.Keys(all), Key.Compare), Range: [...]Range{cut, AllTimes()}[r.IntN(2)]}
		removal.Keys = slices.DeleteFunc(removal.Keys, func(Key) bool { return r.IntN(4) > 0 })
		without := build(t, func(out io.Writer) error { return merged.Without(t.Context(), out, removal, nil) })
		require.Equal(t, merged.Dense, without.Dense)
		all.keeping(func(k Key, t int64) bool { return !removal.Has(k) || !removal.holds(t) }).check(t, r, without)

		part := [...]Range{cut, AllTimes()}[r.IntN(2)]
		extract := build(t, func(out io.Writer) error {
			return merged.Extract(t.Context(), out, Extent{part, NoTimes()}, files[half:half+1])
		})
		all.keeping(func(k Key, t int64) bool {
			_, known := models[half][k][t]
			return !known && part.Overlaps(t, t)
		}).check(t, r, extract)
	}
}

// counters returns n rows of some lanes, a second apart from a row on.
func counters(used lane.Mask, from, n int) *Rows {
	r := &Rows{Used: used, V: make([]lane.Row, n)}
	for j := range n {
		r.T = append(r.T, int64(from+j)*1000)
		for l := range lane.Count {
			r.Keys[l] = Key{7 << 16, uint64(100 - l)}
			r.V[j][l] = float64((from+j)*l + j%3)
		}
	}
	return r
}

func stripOf(t *testing.T, s *Segment, k Key) (*Strip, int) {
	var f Finder
	f.Reset(s, math.MinInt64, math.MaxInt64)
	_, err := new(Search).Run([]*Finder{&f}, []Sought{{k, AllTimes()}})
	require.NoError(t, err)
	require.True(t, f.Has(0))
	if !f.InStrip(0) {
		return nil, 0
	}
	strip := new(Strip)
	l, err := f.OpenStrip(strip, 0, k)
	require.NoError(t, err)
	return strip, l
}

func addAsRecords(w *Writer, r *Rows) {
	for l := range r.Used.All() {
		s := block.Samples{T: r.T}
		for j := range r.T {
			s.V = append(s.V, r.V[j][l])
		}
		w.Add(r.Keys[l], &s)
	}
}

func TestAMergeKeepsTheNewestLanesAndCopiesFullTiles(t *testing.T) {
	keys := counters(0, 0, 1).Keys
	old := write(t, func(w *Writer) { addAsRecords(w, counters(0b1111, 0, 50)) })
	middle := write(t, func(w *Writer) { w.AddRows(counters(0b1110_0000_1111, 50, 200)) })
	newest := write(t, func(w *Writer) { w.AddRows(counters(0b0001_0000_1110, 250, 140)) })
	strip, _ := stripOf(t, merge(t, math.MinInt64, old, middle, newest), keys[1])
	require.EqualValues(t, 0b1111_0000_1111, strip.Used)
	for l := range strip.Used.All() {
		require.Equal(t, keys[l], strip.Key(l))
	}
	var rows []int
	for k := range strip.Len() {
		var opened tile.Tile
		require.NoError(t, strip.Open(k, &opened, lane.Full))
		rows = append(rows, opened.Rows)
	}
	require.Equal(t, []int{50, 200, 140}, rows)
}

func TestRecordsWithEqualTimesBecomeAStrip(t *testing.T) {
	rows := counters(0b111, 0, 100)
	old := write(t, func(w *Writer) {
		addAsRecords(w, rows)
		addAsRecords(w, counters(0b1000, 1, 100))
	})
	merged := merge(t, math.MinInt64, old)
	strip, _ := stripOf(t, merged, rows.Keys[0])
	require.Equal(t, 3, strip.Used.Len())
	strip, _ = stripOf(t, merged, rows.Keys[3])
	require.Nil(t, strip)
}

func TestASeriesWithTimesOfItsOwnLeavesItsStrip(t *testing.T) {
	odd := counters(0b1000, 0, 100)
	for j := range odd.T {
		odd.T[j] += 5
	}
	old := write(t, func(w *Writer) {
		w.AddRows(counters(0b111, 0, 100))
		w.AddRows(odd)
	})
	merged := merge(t, math.MinInt64, old, write(t, func(w *Writer) { w.AddRows(counters(0b1111, 100, 100)) }))
	strip, _ := stripOf(t, merged, odd.Keys[0])
	require.EqualValues(t, 0b111, strip.Used)
	strip, _ = stripOf(t, merged, odd.Keys[3])
	require.Nil(t, strip)
}

func TestDamageToAStripNeverGivesOtherSamples(t *testing.T) {
	rows := counters(0b1011, 0, 300)
	rows.T[40]++
	rows.V[7][1] = 0.1 + 0.2
	whole := write(t, func(w *Writer) { w.AddRows(rows) })
	for i := range len(whole.data) - 4 {
		data := slices.Clone(whole.data)
		data[i] ^= 1 << (i % 8)
		s, err := FromBytes(data)
		if err != nil {
			continue
		}
		require.ErrorIs(t, Merge(t.Context(), io.Discard, []*Segment{s}, MergeOptions{Floor: math.MinInt64}), block.ErrCorrupt, "byte %d", i)
		for l := range rows.Used.All() {
			var want, got block.Samples
			require.NoError(t, whole.Load(rows.Keys[l], 0, math.MaxInt64, &want))
			if err := s.Load(rows.Keys[l], 0, math.MaxInt64, &got); err != nil {
				require.ErrorIs(t, err, block.ErrCorrupt)
			} else {
				require.True(t, slices.Equal(want.T, got.T) && sameBits(want.V, got.V), "byte %d", i)
			}
		}
	}
}
