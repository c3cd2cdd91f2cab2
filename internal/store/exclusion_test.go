package store_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/storetest"
)

// A dashboard's variable for what to leave out gives `pod!~".*"`, which no value passes.
func TestAMatcherThatNoValuePassesSelectsAndDeletesNoRetiredSeries(t *testing.T) {
	const pods = 1500 // several pages of a file's list
	sh := storetest.New(t)
	sh.Write(func(b *batch.Builder) {
		for i := range pods {
			b.Float(b.Define(labels.FromStrings("__name__", "cpu", "pod", fmt.Sprint("p", i))), int64(1000+i), 1)
		}
	})
	sh.RetireAll()
	sh.Reopen()
	count := func(ms ...*labels.Matcher) int {
		found, err := sh.Select(nil, ms, math.MinInt64, math.MaxInt64)
		require.NoError(t, err)
		return len(found)
	}
	metric := labels.MustNewMatcher(labels.MatchEqual, "__name__", "cpu")
	for _, label := range []string{"pod", "absent", "__name__"} {
		none := labels.MustNewMatcher(labels.MatchNotRegexp, label, ".*")
		selectors := [][]*labels.Matcher{{metric, none}, {labels.MustNewMatcher(labels.MatchRegexp, "pod", "p.+"), none}}
		for _, ms := range selectors {
			require.Zero(t, count(ms...), ms)
		}
		sh.Entry((&batch.Deletion{Selectors: selectors, MinT: math.MinInt64, MaxT: math.MaxInt64}).Append(nil))
		require.Equal(t, pods, count(metric))
	}
}
