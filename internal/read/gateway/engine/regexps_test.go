package engine_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/sched"
)

func TestHugeRegularExpressionsAreRefused(t *testing.T) {
	_, g := anHour(t, engine.Config{})
	each := "(?:a" + strings.Repeat(".", 60) + "){1000}"
	for _, query := range []string{
		fmt.Sprintf(`sum(g{a!~%q, b!~%[1]q})`, each),
		fmt.Sprintf("g{a!~ # why not\n`%s`} + g{b!~'%[1]s'}", each),
		fmt.Sprintf(`g{a!~%q}`, strings.ReplaceAll(each+each, "{", "\x00")),
		fmt.Sprintf(`label_replace(g, "a", "b", "c", (%q))`, each+each),
	} {
		query = strings.ReplaceAll(query, `\x00`, `\x7b`)
		_, err := g.Query(t.Context(), engine.Request{Query: query, End: noon})
		require.Equal(t, fault.KindLimit, fault.KindOf(err), query)
	}
}

func TestAVariableWithThousandsOfValuesGetsASummary(t *testing.T) {
	_, g := anHour(t, engine.Config{})
	values := "3"
	for i := range 9000 {
		values += fmt.Sprintf(`|host-%d\\.example:9100`, i*7919)
	}
	req := lastHour(`sum(g{i=~"(`+values+`)"})`, noon)
	g.wantTrace(req, "exact", false)
	g.warm(req)
	require.Equal(t, "summary", g.check(req).Trace.Path)
}

func TestVariablesWithThousandsOfPodsOrHundredsOfPatternsAreAnswered(t *testing.T) {
	w, g := anHour(t, engine.Config{})
	var pods, patterns []string
	for i := range 10_000 {
		pods = append(pods, fmt.Sprintf("checkout-service-%d-%x-x7k2p", i/20, i*7919))
		if i%20 == 0 {
			patterns = append(patterns, fmt.Sprintf("checkout-service-%d-[^-]+-[^-]+", i/10))
		}
		if i%100 == 0 {
			w.load(noon-minute, fmt.Sprintf(`cpu{pod=%q} %d`, pods[i], i))
		}
	}
	for _, expr := range []string{"(" + strings.Join(pods[50:], "|") + ")", strings.Join(patterns[:300], "|")} {
		req := lastHour(`sum(cpu{pod=~"`+expr+`"}) + count(rate(g[1m]))`, noon)
		require.NotEmpty(t, g.check(req).Value)
	}
	req := lastHour(`sum(cpu{pod=~"(`+strings.Join(pods, "|")+`)"})`, noon)
	g.warm(req)
	require.Equal(t, "summary", g.check(req).Trace.Path)
}

func TestASlowMatcherStopsOnTheNodes(t *testing.T) {
	w, g := anHour(t, engine.Config{})
	for i := range 8000 { // Matching them all takes minutes.
		w.load(noon, fmt.Sprintf(`long{path="%s%d"} 1`, strings.Repeat("abcde", 200), i))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	_, err := g.Query(ctx, engine.Request{Query: `count(long{path=~"([a-z]*x?){1000}[xy]+"})`, End: noon, Dashboard: "d"})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Empty(t, g.demand.Digest().Needs, "it would hold up the warming of every other summary")
	require.Eventually(t, func() bool { return w.cores.PressureOf(sched.Fresh).Backlog == 0 }, 20*time.Second, 10*time.Millisecond)
}
