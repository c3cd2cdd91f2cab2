package survey_test

import (
	"io"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/benchtest"
	"harborline.example/tidemark/internal/bench/launch"
	"harborline.example/tidemark/internal/bench/survey"
	"harborline.example/tidemark/internal/bench/world"
)

func run(t *testing.T, only string, options benchtest.Options) survey.Results {
	servers := map[string]*benchtest.Server{}
	results, err := survey.Run(t.Context(), survey.Config{
		Seed: 3, Scale: 0.0001, History: time.Minute, Only: regexp.MustCompile(only), Dir: t.TempDir(), Log: io.Discard,
		Start: func(dir string) (*launch.System, error) {
			if servers[dir] == nil {
				servers[dir] = benchtest.Start(t, options)
			}
			return &launch.System{Name: "tidemark", Target: servers[dir].Target}, nil
		},
	})
	require.NoError(t, err)
	return results
}

const some = `^write/(remote|rollout)|^read/(rate|join, and|native quantile|range selector|restart)$`

func TestRightAnswersPass(t *testing.T) {
	results := run(t, some, benchtest.Options{})
	require.Len(t, results, 2*9)
	for _, r := range results {
		require.Empty(t, r.Failure, r.Case)
		require.Positive(t, r.Seconds, r.Case)
	}
}

func TestALostSampleFailsEveryCaseThatReadsIt(t *testing.T) {
	// A seventh of the samples, in every scrape. By time alone, a case of three scrapes could lose none.
	drop := func(series labels.Labels, t int64) bool { return (series.Hash()+uint64(t/world.Interval))%7 == 0 }
	results := run(t, some, benchtest.Options{Drop: drop})
	require.Error(t, results.Verdict())
	for _, r := range results {
		require.Equal(t, r.Case != "read/bulk history", r.Wrong, r.Case)
	}
}

func TestTheTableComparesWithTheBestPeerThatAnswered(t *testing.T) {
	var out strings.Builder
	survey.Results{
		{System: "tidemark", Case: "a", Large: true, Seconds: 9},
		{System: "slow", Case: "a", Large: true, Seconds: 0.4},
		{System: "broken", Case: "a", Large: true, Seconds: 0.001, Failure: "refused"},
		{System: "tidemark", Case: "a", Seconds: 0.02},
		{System: "tidemark", Case: "a", Large: true, Seconds: 0.1},
	}.Print(&out)
	require.Contains(t, strings.Join(strings.Fields(out.String()), " "), "a, ms 20, 100 -, 400 -, failed 5.0 0.25")
}
