package change

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMarksAreNeverLateAndTheirErrorFollowsTheirAge(t *testing.T) {
	const period = 250 // ms between entries
	var m Marks
	for index := uint64(1); index <= 100_000; index++ {
		m.Add(index, int64(index)*period)
		for back := uint64(1); back < index && back*period < horizon/4 && index%101 == 0; back *= 3 {
			early := int64(index-back+1)*period - m.Oldest(index-back)
			if early < 0 || early > 2*grain+int64(back)*period*2/3 {
				t.Fatalf("at entry %d, the answer for %d entries back is %d ms early", index, back, early)
			}
		}
	}
	require.LessOrEqual(t, len(m), maxMarks)
}

func TestRewritesFoldAndThenSayThatTheyForgot(t *testing.T) {
	var rs Rewrites
	for index := range 50_000 {
		rs.Add(noteOf(index%100, uint64(index+1), int64(index)), 0)
	}
	for sweep := range uint64(keepSweeps) {
		rs.Sweep(60_000 + sweep)
	}
	got, dropped, ok := rs.Since("", 0)
	require.True(t, ok)
	require.Greater(t, dropped.MinT, dropped.MaxT)
	require.LessOrEqual(t, len(got), leastNotes)
	covered := 0
	for _, w := range got {
		covered += int(w.MaxT-w.MinT)/100 + 1
	}
	require.Equal(t, 50_000, covered)

	rs.Sweep(70_000)
	_, _, ok = rs.Since("", 49_999)
	require.False(t, ok)
	_, _, ok = rs.Since("", 50_000)
	require.True(t, ok)
	require.Zero(t, rs.count)
}

func TestLateSeriesAreListedUnlessTheyAreABacklog(t *testing.T) {
	var w Writes
	w.AddMetric()
	index := uint64(0)
	write := func(t int64, from, to uint32) {
		index++
		w.Begin(index)
		for series := from; series < to; series++ {
			w.Note(0, series, t)
		}
		w.End()
	}
	check := func(since uint64, others int64, want ...uint32) {
		t.Helper()
		var got []uint32
		require.Equal(t, others, w.Late(0, true, since, func(series uint32) { got = append(got, series) }))
		require.ElementsMatch(t, want, got)
	}
	write(1_000_000, 0, 1000)
	write(800_000, 7, 9)
	write(980_000, 3, 4)
	check(1, 980_000, 7, 8)
	check(2, 980_000)
	require.EqualValues(t, 800_000, w.Oldest(0, true, 1))

	w.Unlist(func(series uint32) bool { return series == 7 })
	check(1, math.MinInt64)

	write(700_000, 0, 1000)
	write(710_000, 7, 8)
	check(3, math.MinInt64)
	check(4, math.MinInt64)
	write(1_020_000, 0, 1)
	write(720_000, 7, 8)
	check(5, 1_020_000, 7)
}
