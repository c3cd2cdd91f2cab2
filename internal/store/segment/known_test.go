package segment

import (
	"fmt"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/pattern"
)

// A catalog is in order of time, and its label index in order of hashes. Neither helps to find a range of values.
func TestKnownEachPageOfAnExportReadsAllRetiredSeriesOfItsMetric(t *testing.T) {
	const series, onePage = 20_000, 1000
	id := func(i int) string { return fmt.Sprintf("%06d", i) }
	var rows []Entry
	for i := range series {
		lset := labels.FromStrings(NameLabel, "m", "id", id(i*7919%series))
		rows = append(rows, Entry{Key: KeyOf(lset), Range: Instant(int64(i)), Labels: lset})
	}
	catalog := catalogOf(t, rows)
	ms := []*labels.Matcher{
		labels.MustNewMatcher(labels.MatchEqual, NameLabel, "m"),
		pattern.Between("id", pattern.Bounds{Low: id(5000), High: id(5000 + onePage - 1)}),
	}
	found := 0
	require.NoError(t, catalog.Select(ms, math.MinInt64, math.MaxInt64, func(Entry) { found++ }))
	require.Equal(t, onePage, found)

	cursor, err := catalog.Retirees(ms, math.MinInt64, math.MaxInt64)
	require.NoError(t, err)
	var broken error
	if cursor.Left() > series/2 {
		broken = fmt.Errorf("%d series are read to find %d", cursor.Left(), onePage)
	}
	knownbug.Open(t, "export-rereads-retired-series", broken)
}
