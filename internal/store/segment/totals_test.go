package segment

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
)

// aDay is a strip whose lanes have a reset, fractions, a constant and noise, over 600 rows and 20 hours.
func aDay(used lane.Mask) *Rows {
	rows := counters(used, 0, 600)
	for j := range rows.T {
		rows.T[j] *= 120
		rows.V[j] = lane.Row{float64(j % 400), float64(j) / 1000, 0.1, math.Sin(float64(j))}
	}
	return rows
}

func allTotals() *Totals {
	t := &Totals{Want: block.WantSum | block.WantDrops, MostDrops: 1000}
	t.Reset(lane.Full)
	return t
}

// statsByRow returns what a file's row says of a series, if it has one that is enough.
func statsByRow(s *Segment, k Key) (st block.Stats, ok bool, err error) {
	var (
		f      Finder
		search Search
		row    Row
	)
	f.Reset(s, math.MinInt64, math.MaxInt64)
	f.WantsRows = true
	if _, err := search.Run([]*Finder{&f}, []Sought{{k, AllTimes()}}); err != nil || !f.Has(0) {
		return st, false, err
	}
	if ok, err := f.OpenRow(&row, 0, k); !ok {
		return st, false, err
	}
	t, lanes := allTotals(), Lanes{Mask: lane.Only(0)}
	lanes.Source[0] = uint8(row.Keys.Lane(k))
	ok, err = t.AddRow(row.Totals, AllTimes(), &lanes)
	return t.Lanes[0], ok, err
}

func TestARowSaysWhatTheSamplesDoUnlessItIsDamaged(t *testing.T) {
	for _, used := range []lane.Mask{0b1111, 0b0001, 0b0100} {
		rows := aDay(used)
		whole := write(t, func(w *Writer) { w.AddRows(rows) })
		want := map[Key]block.Stats{}
		for l := range used.All() {
			var samples block.Samples
			require.NoError(t, whole.Load(rows.Keys[l], 0, math.MaxInt64, &samples))
			st, _ := samples.Stats(block.WantSum | block.WantDrops)
			got, ok, err := statsByRow(whole, rows.Keys[l])
			require.NoError(t, err)
			require.Equal(t, len(st.Drops) <= sumDropsFrom, ok, "lane %d", l)
			if ok {
				st.Skipped = st.Count
				st.Lost = got.Lost
				require.Equal(t, st, got)
				want[rows.Keys[l]] = got
			}
		}
		for i := range len(whole.data) {
			data := slices.Clone(whole.data)
			data[i] ^= 1 << (i % 8)
			s, err := FromBytes(data)
			if err != nil {
				continue
			}
			for k, st := range want {
				if got, ok, err := statsByRow(s, k); err != nil {
					require.ErrorIs(t, err, block.ErrCorrupt)
				} else if ok {
					require.Equal(t, st, got, "byte %d", i)
				}
			}
		}
	}
}

func TestShortStripsHaveNoRow(t *testing.T) {
	require.Empty(t, write(t, func(w *Writer) { w.AddRows(counters(lane.Full, 0, 4000)) }).totals.slots)
}

func FuzzRow(f *testing.F) {
	f.Add(write(f, func(w *Writer) { w.AddRows(aDay(0b1111)) }).totals.rows[4+1+maskSize+4*laneKeySize:], uint16(0b0111))
	f.Fuzz(func(t *testing.T, row []byte, wanted uint16) {
		lanes := OwnLanes(lane.Mask(wanted))
		if _, err := allTotals().AddRow(row, AllTimes(), &lanes); err != nil {
			require.ErrorIs(t, err, block.ErrCorrupt)
		}
	})
}
