package change

import (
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
	var rs Rewrites[int]
	for index := range 50_000 {
		rs.Add("m", uint64(index+1), Rewrite[int]{index % 100, int64(index), int64(index)})
	}
	for sweep := range uint64(keepSweeps) {
		rs.Sweep(60_000 + sweep)
	}
	got, ok := rs.Since(nil, "m", 0)
	require.True(t, ok)
	require.LessOrEqual(t, len(got), minFold)
	covered := 0
	for _, w := range got {
		covered += int(w.MaxT-w.MinT)/100 + 1
	}
	require.Equal(t, 50_000, covered)

	rs.Sweep(70_000)
	_, ok = rs.Since(nil, "m", 49_999)
	require.False(t, ok)
	_, ok = rs.Since(nil, "m", 50_000)
	require.True(t, ok)
	require.Zero(t, rs.len())
}
