package pair

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJudgingAHistoryReadsAboutItsOwnSize(t *testing.T) {
	var dense []Sample
	for at := int64(0); at < 2*longestInterval; at += 500 {
		dense = append(dense, Sample{T: at})
	}
	middle := dense[len(dense)/2:]
	for name, c := range map[string]struct {
		history []Sample
		covered bool
	}{
		"sent again":        {middle[:16], false},
		"one sample":        {[]Sample{{T: middle[0].T + 100}}, true},
		"another replica's": {[]Sample{{T: middle[0].T + 100}, {T: middle[1].T + 100}}, true},
	} {
		read := 0
		covered := Covered(c.history, func(mint, maxt int64) []Sample {
			some := slices.DeleteFunc(slices.Clone(dense), func(s Sample) bool { return s.T < mint || s.T > maxt })
			read += len(some)
			return some
		}, true, nil)
		require.Equal(t, slices.Repeat([]bool{c.covered}, len(c.history)), covered, name)
		require.Less(t, read, 50, name)
	}
}
