package operate

import (
	"fmt"
	"math"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/suite"
)

func TestANoisySenderAtTheSeriesLimitHarmsNoOneElse(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	const memory, offered = 64 << 20, 200_000
	c := rig.Start(t, rig.Options{Flags: map[string][]string{"node": {"--memory", fmt.Sprint(memory)}}})
	// send scrapes some series of a job, in batches, and returns the last refusal.
	send := func(job string, from, to int, v float64) (refusal string) {
		now := time.Now().UnixMilli()
		for ; from < to; from += 5000 {
			var series []promql.Series
			for i := from; i < min(from+5000, to); i++ {
				series = append(series, rig.Series(fmt.Sprintf(`%s_total{job=%q,id="%064d"}`, job, job, i), now, now, 1, func(int) float64 { return v }))
			}
			if reply := c.TryWrite(series...); reply.Code != http.StatusNoContent {
				require.Equal(t, http.StatusBadRequest, reply.Code, "%s", reply.Body)
				refusal = reply.Body
			}
		}
		return refusal
	}
	count := func(expr string) float64 {
		return c.Ask(rig.Query{Expr: "count(" + expr + ")", End: time.Now().UnixMilli()}.Exactly()).Values()[0]
	}
	require.Empty(t, send("api", 0, 20_000, 1))
	refusal := send("noisy", 0, offered, 1)
	named := regexp.MustCompile(`limit of (\d+) series`).FindStringSubmatch(refusal)
	require.NotNil(t, named, refusal)
	limit, err := strconv.ParseFloat(named[1], 64)
	require.NoError(t, err)
	require.Contains(t, refusal, "noisy_total")
	stored := count("noisy_total")
	require.InDelta(t, limit-20_000, stored, limit/4)

	require.NotEmpty(t, send("noisy", 0, offered, 2))
	require.GreaterOrEqual(t, count("noisy_total == 2"), stored, "known series are stored")
	require.Empty(t, send("newcomer", 0, 1000, 1))
	require.Empty(t, send("api", 0, 20_000, math.Float64frombits(value.StaleNaN)))
	require.Empty(t, send("api", 20_000, 40_000, 1), "a rollout loses nothing")
	require.EqualValues(t, 20_000, count("api_total"))

	rig.Until(t, "status names the metric", func() bool {
		out := c.Run("status")
		return out.Code == 0 && strings.Contains(out.Out, `metric "noisy_total" from job "noisy"`)
	})
	refused := 0.0
	for _, n := range c.Nodes {
		refused += c.At(n.HTTP).Metric("tidemark_series_refused_total")
	}
	require.Greater(t, refused, offered-stored)
}
