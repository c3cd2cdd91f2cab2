package engine_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/tenant"
)

func TestSummariesAnswerInstantsAndSubqueriesThatReachATenantsRetention(t *testing.T) {
	w, seen := newWorld(t, small), newWorld(t, small)
	w.now.Store(noon)
	seen.now.Store(noon)
	for pod := range 20 {
		w.load(noon-180*minute, fmt.Sprintf(`c_total{pod="%d"} 0+1x720`, pod))
		seen.load(noon-60*minute, fmt.Sprintf(`c_total{pod="%d"} 480+1x240`, pod))
	}
	w.load(noon-100*minute, `c_total{pod="gone"} 0+1x40`)
	g := w.gateway(engine.Config{Floor: func(tenant.ID) int64 { return noon - 60*minute }})
	for _, req := range []engine.Request{
		{Query: `sum(increase(c_total[2h]))`, End: noon},
		{Query: `count_over_time(c_total[1d])`, End: noon},
		{Query: `min(min_over_time(c_total[2h]))`, End: noon},
		{Query: `min_over_time(sum(c_total)[10m:1m])`, Start: noon - 60*minute, End: noon, Step: 15 * second},
		{Query: `min_over_time(sum(c_total)[2m:1m])`, Start: noon - 60*minute, End: noon, Step: 5 * minute},
	} {
		w.gateway(engine.Config{}).warm(req)
		if req.Step == 0 { // Stored steps must not answer.
			w.gateway(engine.Config{}).warm(engine.Request{Query: req.Query, Start: noon - 10*minute, End: noon, Step: minute})
			req.End -= minute
		}
		got, err := g.Query(t.Context(), req)
		require.NoError(t, err)
		got.Warnings = slices.DeleteFunc(slices.Clone(got.Warnings), func(text string) bool { return strings.Contains(text, "past retention") })
		require.NoError(t, differs(req.Query, got, nil, seen.expect(req)), req.Query)
		require.Equal(t, engine.PathSummary, got.Trace.Path, req.Query)
	}
}

func TestKnownStepsThatAllReachATenantsRetentionAreNotServed(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	w.load(noon-180*minute, `c_total 0+1x720`)
	req := engine.Request{Query: `sum(increase(c_total[2h]))`, Start: noon - 10*minute, End: noon, Step: minute}
	w.gateway(engine.Config{}).warm(req)
	got, err := w.gateway(engine.Config{Floor: func(tenant.ID) int64 { return noon - 60*minute }}).Query(t.Context(), req)
	require.NoError(t, err)
	var broken error
	if got.Trace.Path != engine.PathSummary {
		broken = errors.New("it takes the exact path")
	}
	knownbug.Open(t, "panels-never-served", broken)
}
