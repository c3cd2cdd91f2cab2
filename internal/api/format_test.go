package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
)

func formatNested(depth, valueBytes int) (status int) {
	s, _ := newServer(Config{})
	text := strings.Repeat("abs(", depth) + `m{a="` + strings.Repeat("x", valueBytes) + `"}` + strings.Repeat(")", depth)
	w := httptest.NewRecorder()
	s.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/api/v1/format_query?query="+url.QueryEscape(text), nil))
	return w.Code
}

func TestAQueryIsFormattedUnlessItIsBothLongAndDeep(t *testing.T) {
	require.Equal(t, http.StatusOK, formatNested(20, 200_000))
	require.Equal(t, http.StatusOK, formatNested(300, 100))
	require.Equal(t, http.StatusUnprocessableEntity, formatNested(300, 200_000))
}

func TestKnownNestingCostsMoreThanItsShare(t *testing.T) {
	allocated := func(depth int) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		require.Equal(t, http.StatusOK, formatNested(depth, 1))
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	var broken error
	if bytes := allocated(400); bytes > 100<<20 {
		broken = fmt.Errorf("formatting 2 KB has allocated %d MiB", bytes>>20)
	}
	knownbug.Open(t, "nesting-costs-more", broken)
}

func TestALongChainOfSelectorsIsFormatted(t *testing.T) {
	s, _ := newServer(Config{})
	text := strings.Repeat(`m{a="`+strings.Repeat("x", 500)+`"} or `, 210) + "m"
	w := httptest.NewRecorder()
	s.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/api/v1/format_query?query="+url.QueryEscape(text), nil))
	require.Equal(t, http.StatusOK, w.Code)
}
