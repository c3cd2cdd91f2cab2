package web_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"html"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/inspect/cardinality"
	"harborline.example/tidemark/internal/inspect/running"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/planner"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/web"
)

var screenshot = flag.String("screenshot", "", "also save the page as this PNG file")

// markup is in every text that a user can choose.
const markup = "<img src=x>"

func anonymous() string { return "anonymous" }

// halfPushed answers as a gateway would whose version 8 has reached 230 of 400 nodes.
func halfPushed(t *testing.T) *httptest.Server {
	st := controlapi.ClusterStatus{PlanVersion: 8, Copies: 3, Shards: []controlapi.ShardStatus{}}
	for i := range 400 {
		m := controlapi.MemberStatus{Member: cluster.Member{ID: cluster.ID(fmt.Sprint("node-", i)), Role: cluster.Node, State: cluster.Up}, PlanVersion: 7}
		if i < 230 {
			m.PlanVersion = 8
		}
		st.Members = append(st.Members, m)
	}
	st.Members = append(st.Members, controlapi.MemberStatus{Member: cluster.Member{ID: "c", Role: cluster.Controller, State: cluster.Down}})
	gateway := cluster.Member{ID: "g", Role: cluster.Gateway, State: cluster.Up}
	st.Members = append(st.Members, controlapi.MemberStatus{Member: gateway, VersionUnknown: true}, controlapi.MemberStatus{Member: gateway, PlanVersion: 7, Remembered: true})
	report := planner.Report{
		Version: 8, Total: 1, Found: 1, Measured: true, Budget: planner.BudgetReport{Full: true},
		Summaries: []planner.SummaryReport{{ID: 1, Expr: "summary" + markup, State: "active", Coverage: planner.Coverage{State: "warming", Fraction: 0.4}, Dashboards: []string{"dashboard" + markup}}},
		Misses:    []planner.MissReport{{Expr: "miss" + markup, Why: "the summary budget is full"}},
		History:   []plan.Event{{Version: 8, Counts: map[string]int{"add": 1}, Changes: []plan.EventChange{{Kind: "add", Expr: "change" + markup}}}},
	}
	mux := http.NewServeMux()
	mux.Handle("/", web.Handler(anonymous))
	reply := func(path string, body func(*http.Request) any) {
		mux.HandleFunc("/api/v1/"+path, func(w http.ResponseWriter, r *http.Request) { _ = json.NewEncoder(w).Encode(body(r)) })
	}
	reply("cluster", func(*http.Request) any { return st })
	reply("plan", func(*http.Request) any { return report })
	costly := running.Query{Text: "costly" + markup, Dashboard: "asker" + markup, Error: "error" + markup}
	reply("queries", func(*http.Request) any {
		return running.Merge([]running.List{{Running: []running.Query{costly}, Recent: []running.Costly{{Query: costly}}}}, running.ByWork, 1)
	})
	reply("status/tsdb", func(*http.Request) any {
		lines := []cardinality.Line{{Name: "metric" + markup}}
		both := cardinality.Ranking{Largest: lines, Growing: lines}
		return map[string]any{"data": cardinality.Report{Tidemark: cardinality.Growth{Metrics: both, Jobs: both, Labels: both}}}
	})
	reply("query_range", func(r *http.Request) any {
		series := map[string]any{
			"metric": map[string]string{"label": markup},
			"values": [][]any{{json.Number(r.FormValue("start")), "1"}, {json.Number(r.FormValue("end")), "NaN"}},
		}
		return map[string]any{
			"data":     map[string]any{"resultType": "matrix", "result": []any{series}},
			"tidemark": engine.Trace{PlanVersion: 7, Path: "exact", Leaves: []engine.LeafTrace{{Expr: r.FormValue("query"), Path: "exact", Reason: "still warming"}}},
		}
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server
}

func TestPageShowsAHalfPushAndKeepsTextAsText(t *testing.T) {
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	args := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--user-data-dir=" + t.TempDir(), "--window-size=1400,1100", "--virtual-time-budget=2000", "--dump-dom",
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // it does not start as root otherwise
	}
	if *screenshot != "" {
		args = append(args, "--screenshot="+*screenshot)
	}
	out, err := exec.CommandContext(t.Context(), chromium, append(args, halfPushed(t).URL+"/#query=sum(up)")...).Output()
	require.NoError(t, err)
	page := string(out)

	require.Equal(t, 230, strings.Count(page, `class="cell current"`))
	require.Equal(t, 170, strings.Count(page, `class="cell behind"`))
	require.Equal(t, 1, strings.Count(page, `class="cell down"`))
	require.Equal(t, 2, strings.Count(page, `class="cell unknown"`))
	for _, want := range []string{"<code>sum(up)</code>", "plan version 7", "still warming", "Graph of 1 series, from 0 to 1.0", "<canvas", "width: 40%", "budget is full"} {
		require.Contains(t, page, want)
	}
	for _, place := range []string{"summary", "dashboard", "miss", "change", "costly", "asker", "error", "metric", `label="`} {
		require.Contains(t, page, place+html.EscapeString(markup))
	}
	require.NotContains(t, page, "<img")
	require.Equal(t, 1, strings.Count(page, "NaN"), "only the legend's last value is one")
}

func TestAssetsAreCompressedAndNotSentTwice(t *testing.T) {
	get := func(path, etag string) *httptest.ResponseRecorder {
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil)
		r.Header.Set("Accept-Encoding", "gzip")
		r.Header.Set("If-None-Match", etag)
		web.Handler(anonymous).ServeHTTP(w, r)
		return w
	}
	first := get("/assets/lib/codemirror.js", "")
	require.Equal(t, "gzip", first.Header().Get("Content-Encoding"))
	require.Equal(t, http.StatusNotModified, get("/assets/lib/codemirror.js", first.Header().Get("ETag")).Code)
	require.Equal(t, http.StatusOK, get("/assets/lib/uplot.js", first.Header().Get("ETag")).Code)
	require.Equal(t, http.StatusNotFound, get("/assets/lib", "").Code)
	require.NotEqual(t, get("/", "").Header().Get("Content-Security-Policy"), get("/", "").Header().Get("Content-Security-Policy"))
}
