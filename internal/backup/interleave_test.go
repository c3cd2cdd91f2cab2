package backup

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInterleave(t *testing.T) {
	every := func(interval, from, to int64) (times []int64) {
		for ; from <= to; from += interval {
			times = append(times, from)
		}
		return times
	}
	load := every(15_000, 0, 150_000)
	for name, c := range map[string]struct {
		stream       []int64
		rival, doubt bool
	}{
		"nothing":                       {},
		"the same scrapes":              {stream: every(15_000, 60_000, 300_000)},
		"a hole that the load fills":    {stream: slices.Concat(every(15_000, -90_000, -15_000), every(15_000, 165_000, 300_000))},
		"a restart at another offset":   {stream: every(15_000, 152_000, 300_000)},
		"a hole between two restarts":   {stream: slices.Concat(every(15_000, -92_000, -2_000), every(15_000, 152_000, 300_000))},
		"another offset":                {stream: every(15_000, 4_000, 300_000), rival: true},
		"an offset of a millisecond":    {stream: every(15_000, 1, 300_000), rival: true},
		"an overlap of one scrape":      {stream: every(15_000, 146_000, 300_000), rival: true},
		"an offset of half an interval": {stream: every(15_000, 7_500, 300_000), doubt: true},
		"another interval":              {stream: every(60_000, 5_000, 300_000), doubt: true},
		"a lone sample":                 {stream: []int64{19_000}, doubt: true},
	} {
		t.Run(name, func(t *testing.T) {
			found := interleave(load, c.stream)
			require.Equal(t, c.rival, found.rivals > 0)
			require.Equal(t, c.doubt, found.rivals == 0 && found.doubts > 0)
			for done := range load {
				during := slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.stream, load[:done+1]))))
				require.Equal(t, found, interleave(load, during))
			}
		})
	}
}
