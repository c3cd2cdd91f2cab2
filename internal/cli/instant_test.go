package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/require"
)

func TestADeletionHasTheBoundsThatWereGiven(t *testing.T) {
	deleted := make(chan string, 1)
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/api/v1/series" {
			deleted <- r.FormValue("start") + ".." + r.FormValue("end")
		}
		fmt.Fprint(w, `{"data":[]}`)
	}))
	defer gateway.Close()

	code, out := run("delete", "m", "--yes", "--url", gateway.URL, "--end=0001-01-01T00:00:00Z")
	require.Equal(t, exitOK, code, out)
	require.Equal(t, "..0001-01-01T00:00:00Z", <-deleted)

	for _, text := range []string{"20270105", "2028", "-3600", "202701051504"} {
		for _, args := range [][]string{{"delete", "m", "--yes", "--start=" + text}, {"delete", "m", "--yes", "--end=" + text}, {"restore", "dir", "--to=" + text}} {
			code, out := run(append(args, "--url", gateway.URL)...)
			require.Equal(t, exitUsage, code, args)
			require.Contains(t, out, "a number is Unix seconds")
			require.Empty(t, deleted)
		}
	}
}

func TestOnlyATimeWithTwoReadingsIsAmbiguous(t *testing.T) {
	berlin, err := time.LoadLocation("Europe/Berlin")
	require.NoError(t, err)
	now := time.Date(2027, 1, 7, 0, 0, 0, 0, time.UTC)
	for text, ambiguous := range map[string]bool{
		"2026-10-25 02:30:00": true, "2026-03-29 02:30:00": true, "2026-10-25 03:30:00": false, "2026-10-25 01:59:59": false, "2026-07-01 02:30:00": false,
	} {
		at, err := time.ParseInLocation(time.DateTime, text, berlin)
		require.NoError(t, err)
		require.Equal(t, ambiguous, ambiguity(text, at, now) != "", text)
	}
	for seconds, ambiguous := range map[int64]bool{0: false, 1799010101: false, 9999999999: false, 2027010515: true} {
		require.Equal(t, ambiguous, ambiguity(fmt.Sprint(seconds), time.Unix(seconds, 0), now) != "", seconds)
	}
}
