package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/engine"
)

// A subquery also runs between its windows. What happens there changes no value, but Prometheus warns of it or fails.
func TestARefreshSeesWhatASubqueryMeetsBetweenItsWindows(t *testing.T) {
	for query, odd := range map[string]string{
		`count_over_time(sum(g)[1m:15s])`:           `g{i="histogram"} {{count:1 sum:1 buckets:[1]}} stale`,
		`count_over_time((g + on (i) g)[1m:15s])`:   `g{i="0",twin="yes"} 1 stale`,
		`max_over_time((g * 2)[1m:15s] offset 10m)`: ``,
	} {
		// The gap is in the new steps, or it is the last one that the entry has.
		for _, at := range []int64{noon - 3*minute, noon - 8*minute} {
			w, g := anHour(t, engine.Config{})
			w.now.Store(noon)
			req := engine.Request{Query: query, Start: noon - 55*minute, End: noon - 5*minute, Step: 5 * minute}
			g.check(req)
			if odd != "" {
				w.load(at, odd)
			}
			req.Start, req.End = req.Start+req.Step, noon
			res := g.check(req)
			if odd == "" {
				require.Positive(t, res.Trace.Leaves[0].CachedSteps)
			} else {
				require.True(t, res == nil || len(res.Warnings)+len(res.Infos) > 0, query)
			}
		}
	}
}
