package segment

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

// Each job has had 36 pods with 13 series, which ended at any time of a day.
func BenchmarkOneJobsRetiredSeries(b *testing.B) {
	for _, jobs := range []int{1, 100, 1000} {
		rng := rand.New(rand.NewPCG(1, 2))
		var rows []Entry
		for pod := range 36 * jobs {
			end := rng.Int64N(86_400_000)
			for code := range 13 {
				lset := labels.FromStrings(NameLabel, "m", "job", fmt.Sprint("job", pod%jobs), "code", fmt.Sprint(code),
					"instance", fmt.Sprint("10.0.0.", pod), "pod", fmt.Sprintf("service-%x", rng.Uint64()))
				if code > 0 {
					lset = labels.NewBuilder(rows[len(rows)-1].Labels).Set("code", fmt.Sprint(code)).Labels()
				}
				rows = append(rows, Entry{Key: KeyOf(lset), Range: Range{end - 3_600_000, end}, Labels: lset})
			}
		}
		var out bytes.Buffer
		require.NoError(b, NewWriter(&out).Finish(rows))
		s, err := FromBytes(out.Bytes())
		require.NoError(b, err)
		ms := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, NameLabel, "m"), labels.MustNewMatcher(labels.MatchEqual, "job", "job0")}
		b.Run(fmt.Sprint(jobs, " jobs"), func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, s.scan(ms, 0, 86_400_000, func(*Page) {}))
			}
			b.ReportMetric(float64(out.Len())/float64(len(rows)), "B/series")
		})
	}
}
