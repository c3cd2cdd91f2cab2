package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func run(args ...string) (code int, output string) {
	var out strings.Builder
	code = Main(args, &out, &out)
	return code, out.String()
}

func TestHelpAndVersionAnswerToTheirUsualNames(t *testing.T) {
	for args, want := range map[string]string{
		"": "Usage: tidemark <command>", "help": "Usage: tidemark <command>", "help plan pin": "Usage: tidemark plan pin",
		"version": "(revision ", "--version": "(revision ",
	} {
		code, out := run(strings.Fields(args)...)
		require.Equal(t, exitOK, code, args)
		require.Contains(t, out, want)
	}
	_, out := run("version", "--json")
	require.True(t, json.Valid([]byte(out)), out)
}

func TestMistypedSettingsAreNamed(t *testing.T) {
	for _, args := range [][]string{
		{"node", "--controllers", "host1"}, {"gateway", "--controllers", "http://host1:9491"}, {"controller", "--peers", "a:1 b:1"},
		{"up", "--nodes", "0"}, {"query", "--time", "1799161800000"},
	} {
		// The last flag is one that no command has, so that nothing starts if the setting is taken.
		code, out := run(append(args, "--nope")...)
		require.Equal(t, exitUsage, code)
		require.Contains(t, out, fmt.Sprintf("%s: %q is not", args[1], args[2]))
	}
	var a address
	require.NoError(t, a.UnmarshalText([]byte(" [::1]:9491")))
	require.Equal(t, address("[::1]:9491"), a)
}

func TestSettingsAsPeopleWriteThem(t *testing.T) {
	echo := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/api/v1/query" {
			http.NotFound(w, r)
			return
		}
		_, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
		fmt.Fprintf(w, `{"data":{"resultType":"string","result":[0,"%s at %s"]}}`, token, r.FormValue("time"))
	}))
	defer echo.Close()
	t.Setenv("TIDEMARK_URL", echo.URL+" \r")
	t.Setenv("TIDEMARK_TOKEN", "secret\n")
	t.Setenv("TIDEMARK_RANGE", "")
	for _, at := range []string{"1799161800", "2027-01-05T16:10:00+01:00", timeText(1799161800 * time.Second.Milliseconds())} {
		_, out := run("query", "1", "--time", at)
		require.Equal(t, "secret at 1799161800.000\n", out)
	}
	_, out := run("status")
	require.Contains(t, out, "is --url a Tidemark gateway")
}

func TestMistakesNameTheirCure(t *testing.T) {
	locked := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) })
	plain, secure := httptest.NewServer(locked), httptest.NewTLSServer(locked)
	defer plain.Close()
	defer secure.Close()
	t.Setenv("TIDEMARK_URL", plain.URL)
	t.Setenv("TIDEMARK_TOKEN", "")
	for args, want := range map[string]string{
		"status": "give it as --token", "status --token old": "does not know this token", "status --url " + secure.URL: "--tls-ca",
		"query up --step 1m": "--step needs --range", "plan pin up --step 1m": "--step needs --range",
		"plan pin up --step 1m --range 1h": "needs a token",
	} {
		code, out := run(strings.Fields(args)...)
		require.Equal(t, exitUsage, code, args)
		require.Contains(t, out, want, args)
	}
}

func TestWaitsAndEmptyOutcomesAreExplained(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("id") == "a" {
			fmt.Fprint(w, `{"members":[{"id":"a","role":"node","state":"leaving","shards":7},{"id":"b","role":"node","state":"down"}]}`)
		} else {
			fmt.Fprint(w, `{"leader":"c","map_version":2}`)
		}
	}))
	defer gateway.Close()
	t.Setenv("TIDEMARK_URL", gateway.URL)
	for args, want := range map[string]string{
		"decommission a": `^7 shards left on a; some may wait for b, .*\na has left`, "plan unpin up": "No pinned summary matches",
	} {
		code, out := run(strings.Fields(args)...)
		require.Equal(t, exitOK, code, out)
		require.Regexp(t, want, out)
	}
}

func TestAProxyWithoutAGatewayCountsAsUnreachable(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	defer proxy.Close()
	code, out := run("status", "--url", proxy.URL)
	require.Equal(t, exitUnavailable, code, out)
}

func TestStatusFailsWhileTheGatewayIsNotReady(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/-/ready" {
			http.Error(w, "no replica of shard 0 answers", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprint(w, `{"leader":"c","copies":1,"members":[{"id":"n","state":"up"}],"shards":[{"in_sync":["n"]}]}`)
	}))
	defer gateway.Close()
	code, out := run("status", "--url", gateway.URL)
	require.Equal(t, 3, code)
	require.Contains(t, out, "no replica of shard 0 answers")
}
