package storm

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/benchtest"
	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/oracle"
	"harborline.example/tidemark/internal/bench/run"
	"harborline.example/tidemark/internal/bench/world"
)

func TestTextsAreManyAndShapesFewUnlessTheyNeverRepeat(t *testing.T) {
	w, err := world.New(world.Config{Seed: 1, Scale: 0.05})
	require.NoError(t, err)
	now := time.UnixMilli(1_800_000_000_000)
	count := func(cfg Config) (int, int) {
		f := newFleet(w, cfg, 0, now)
		texts, shapes := map[string]bool{}, map[string]bool{}
		for i := range 3000 {
			text := f.text(i)
			texts[text], shapes[text[:strings.Index(text, "{")]+text[strings.Index(text, "}"):]] = true, true
			expr, err := oracle.Parse(text)
			require.NoError(t, err)
			if i%97 == 0 {
				require.Len(t, w.Select(parser.ExtractSelectors(expr)[0], now.UnixMilli()-world.Interval-100, now.UnixMilli()), 1, text)
			}
		}
		return len(texts), len(shapes)
	}
	texts, shapes := count(Config{Texts: 2000})
	require.Equal(t, []int{2000, 8}, []int{texts, shapes})
	texts, shapes = count(Config{Texts: 2000, NeverRepeat: true})
	require.Equal(t, []int{3000, 3000}, []int{texts, shapes})
}

func TestAReplacementIsNotThrashButAReturnIs(t *testing.T) {
	var h planHistory
	for i, summaries := range [][]client.Summary{
		{{ID: 1, Expr: "a"}, {ID: 2, Expr: "b"}},
		{{ID: 1, Expr: "a"}, {ID: 3, Expr: "a"}},
		{{ID: 3, Expr: "a"}},
		{{ID: 3, Expr: "a"}, {ID: 4, Expr: "b"}, {ID: 5, Expr: "a"}},
	} {
		h.add(client.Plan{Version: uint64(10 + i), Summaries: summaries}, time.Unix(int64(100+20*i), 0))
	}
	require.Equal(t, PlanChurn{Versions: 3, VersionsPerMinute: 3, Summaries: 3, Added: 3, Removed: 2, AddedAgain: 1}, h.churn)
}

func TestEveryStormQueryIsCountedByItsPath(t *testing.T) {
	var seen sync.Map
	server := benchtest.Start(t, benchtest.Options{OnQuery: func(query string, header http.Header) {
		header.Set("Tidemark-Path", "exact")
		if _, repeated := seen.LoadOrStore(query, true); repeated {
			header.Set("Tidemark-Path", "summary")
		}
	}})
	base := run.Config{World: world.Config{Seed: 1, Scale: 0.0002}, Target: server.Target, PerMinute: 100, History: time.Minute}
	r, err := Run(t.Context(), base, Config{PerSecond: 20, Texts: 8, Length: 6 * time.Second, Quiet: 1})
	require.NoError(t, err)
	require.NoError(t, r.Run.Verdict(), r.Run.Check.Mismatches)
	require.Equal(t, 8, r.Flood.Paths["exact"])
	require.Equal(t, r.Flood.Count-8, r.Flood.Paths["summary"])
	require.Positive(t, r.To95)
	require.Equal(t, 1, r.Quiet[0].Misses)
}
