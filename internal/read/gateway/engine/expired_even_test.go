package engine_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/engine"
)

func TestAnAnswerHasOneFloorThoughItsShardsHaveSeveral(t *testing.T) {
	const highest = noon - 60*minute
	w, seen := newWorld(t, small), newWorld(t, small)
	w.now.Store(noon)
	seen.now.Store(noon)
	for _, metric := range []string{"a_total", "b_total"} {
		for pod := range 20 {
			w.load(noon-180*minute, fmt.Sprintf(`%s{pod="%d"} 0+1x720`, metric, pod))
			seen.load(highest, fmt.Sprintf(`%s{pod="%d"} 480+1x240`, metric, pod))
		}
	}
	for i, sh := range w.shards {
		sh.Sweep(highest - int64(i%2)*4*minute)
	}
	g := w.gateway(engine.Config{})
	warning := "the query reaches past retention: samples before " + time.UnixMilli(highest).UTC().Format(time.RFC3339) + " have been deleted"
	for _, req := range []engine.Request{
		{Query: `increase(a_total[2h]) / increase(b_total[2h])`, End: noon},
		{Query: `sum(count_over_time(a_total[1d]))`, End: noon},
		{Query: `a_total[2h]`, End: noon},
		{Query: `sum(increase(a_total[2h]))`, Start: noon - 20*minute, End: noon, Step: minute},
		{Query: `count(a_total)`, Start: noon - 90*minute, End: noon, Step: minute},
	} {
		if !strings.HasSuffix(req.Query, "]") { // No summary has raw samples.
			w.gateway(engine.Config{}).warm(req)
		}
		for _, req.Exact = range []bool{false, false, true} {
			got, err := g.Query(t.Context(), req)
			require.NoError(t, err)
			require.Contains(t, got.Warnings, warning, req.Query)
			got.Warnings = slices.DeleteFunc(slices.Clone(got.Warnings), func(text string) bool { return strings.Contains(text, "past retention") })
			require.NoError(t, differs(req.Query, got, nil, seen.expect(req)), req.Query)
		}
	}
}
