package api

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"runtime"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/shared/split"
)

func formatNested(depth, valueBytes int) (status int) {
	s, _ := newServer(Config{})
	text := strings.Repeat("abs(", depth) + `m{a="` + strings.Repeat("x", valueBytes) + `"}` + strings.Repeat(")", depth)
	w := httptest.NewRecorder()
	s.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/api/v1/format_query?query="+url.QueryEscape(text), nil))
	return w.Code
}

func TestAQueryIsFormattedHoweverLongAndDeep(t *testing.T) {
	require.Equal(t, http.StatusOK, formatNested(20, 200_000))
	require.Equal(t, http.StatusOK, formatNested(300, 100))
	require.Equal(t, http.StatusOK, formatNested(300, 200_000))
}

func TestNestingCostsNoMoreThanItsShare(t *testing.T) {
	allocated := func(f func()) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		f()
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	const most = uint64(25 << 20)
	for _, valueBytes := range []int{1, 200_000} {
		require.Less(t, allocated(func() { require.Equal(t, http.StatusOK, formatNested(400, valueBytes)) }), most)
	}
	for _, form := range []string{"%s", "quantile(scalar(q), %s)"} {
		text := fmt.Sprintf(form, strings.Repeat("abs(", 400)+`m{a="`+strings.Repeat("x", 2000)+`"}`+strings.Repeat(")", 400))
		require.Less(t, allocated(func() {
			_, err := split.Mode(0).Split(parser.NewParser(parser.Options{}), text, split.Times{Lookback: 1})
			require.NoError(t, err)
		}), most, form)
	}
}

func TestAQueryIsFormattedAsByPrometheus(t *testing.T) {
	forms := []string{
		"abs(X)", "-X", "+X", "(X)", "X + X", "(X) > bool on (a) group_left (b) (X)", "sum by (a, b) (X)", "topk(scalar(X), X)", "X * 2",
		"max_over_time((X)[5m:1m] offset 1h)", `label_replace(X, "a", "\x00", "b", "")`, `count_values without ("\x00") ("v", X)`,
	}
	leaves := []string{"m", "rate(m[5m] @ 5)", "vector(time())", `{a="` + strings.Repeat("é", 30) + `"}`, `m{a="` + strings.Repeat("x", 150) + `"}`}
	rng := rand.New(rand.NewPCG(1, 0))
	var random func(depth int) string
	random = func(depth int) string {
		if depth == 0 {
			return leaves[rng.IntN(len(leaves))]
		}
		text := forms[rng.IntN(len(forms))]
		for strings.Contains(text, "X") {
			text = strings.Replace(text, "X", random(depth-1), 1)
		}
		return text
	}
	for i := range 3000 {
		expr, err := parser.NewParser(parser.Options{}).ParseExpr(random(i % 8))
		require.NoError(t, err)
		want := expr.Pretty(0)
		require.Equal(t, want, prettify(expr))
	}
}

func TestALongChainOfSelectorsIsFormatted(t *testing.T) {
	s, _ := newServer(Config{})
	text := strings.Repeat(`m{a="`+strings.Repeat("x", 500)+`"} or `, 210) + "m"
	w := httptest.NewRecorder()
	s.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/api/v1/format_query?query="+url.QueryEscape(text), nil))
	require.Equal(t, http.StatusOK, w.Code)
}
