package operate

import (
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/suite"
)

// local is a time as the test's browser shows it.
func local(ms int64) string {
	return time.UnixMilli(ms).In(time.FixedZone("", 5*3600+1800)).Format(time.DateTime)
}

func TestTheStatusPageInABrowser(t *testing.T) {
	rig.Parallel(t)
	b := newBrowser(t)
	c, end := rig.Start(t, rig.Options{}), rig.Now(minute)-minute
	c.Write(manySeries(250, `m{i="%d",job="cranes"}`, end-10*minute, end, 15*second)...)
	form := url.Values{}
	for i := range 1200 {
		form.Add("query", fmt.Sprintf(`sum by (job) (rate(filler%d{a="1",b="2"}[1m]))`, i))
	}
	rig.Decode[any](t, c.Post("/api/v1/admin/plan/pin", form))
	c.Steer("freeze", rig.Query{}) // Or the misses while the next pin warms would earn further summaries.
	c.Pin(rig.Query{Expr: "sum by (i) (m)", Start: end - 5*minute, End: end, Step: 15 * second})
	const firstRow = "#summaries tr:nth-child(2)"

	// A link gives the same answer again.
	act(b, chromedp.Navigate(fmt.Sprintf("%s/#query=m&range=300&exact=true&end=%d", c.URL, end/second)))
	b.await("#answer", "exact as of "+local(end))
	b.await("#answer", "Only the first 200 series are shown")
	b.await("#end", strings.Replace(local(end)[:16], " ", "T", 1))
	x, y := b.middle(".graph")
	act(b, chromedp.MouseEvent("mouseMoved", x, y))
	require.Regexp(t, `^\d{4}-\d\d-\d\d \d\d:\d\d:\d\d UTC\+5:30\n\d+ \{i="\d+"\}`, b.text(".tip"))
	b.await(".listing .tools", `all with m{job="cranes"}`)
	b.click(`[data-key="show all"]`)
	b.await(".listing .count", "250 series")
	b.await("#series", "cranes\t250")
	b.picture("wide")

	// From a query to its summary, and back through both steps.
	b.click("#exact")
	b.enterQuery("sum(m) by (i)")
	b.click("#run")
	b.await("#answer", "summary 1201, which covers ")
	b.click("#answer .leaves button")
	b.await("#summaries-shown", "1 to 1 of 1 found among 1201")
	b.await(firstRow, "from "+local(end)[:5])
	script[bool](b, "history.back(), true")
	b.await("#summaries-shown", "1 to 50 of 1201")
	script[bool](b, "history.back(), true")
	b.await("#answer", "exact as of "+local(end))
	require.Equal(t, "m", b.text(editor))
	require.True(t, script[bool](b, `document.querySelector("#exact").checked`))

	// Summaries are sorted, paged and found among all of them.
	b.click(`#summaries [data-key=bytes]`)
	b.await("#summaries th", "Memory ↓")
	b.await(firstRow, "sum by (i) (m)")
	b.click(`#summaries [data-key=id]`)
	b.await("#summaries th", "Id ↓")
	b.click("#next")
	b.await(firstRow, "filler1150{")
	b.enter("#filter", `SUM(rate(filler1100{b='2', a='1'}[60s])) by (job)`)
	b.await(firstRow, "filler1100{")
	b.enter("#filter", "1099")
	b.await(firstRow, "filler1098{")
	b.click(`[data-version="1"] summary`)
	for shown := 500; shown < 2400; shown += 500 {
		b.await("[data-key=more]", fmt.Sprintf("(%d of 2400)", shown))
		b.click("[data-key=more]")
	}
	b.await(`[data-version="1"]`, "pin 1200 ")

	// A selection holds its own panel, and says so.
	script[bool](b, `getSelection().selectAllChildren(document.querySelector("#summaries code")), true`)
	b.await(".held", "filler1098{")
	require.Equal(t, 1, script[int](b, `document.querySelectorAll(".held").length`))
	b.picture("held")
	script[bool](b, `getSelection().removeAllRanges(), true`)

	act(b, chromedp.EmulateViewport(360, 740))
	b.awaitScript(`document.querySelector(".graph canvas").clientWidth < 360`)
	b.requireNoSidewaysScroll()
	b.picture("phone")
	act(b, chromedp.EmulateViewport(1400, 1000))

	// A paused gateway greys the page, and a new query takes the old graph away at once.
	b.await("#health", "An operator has frozen the plan.")
	c.Steer("unfreeze", rig.Query{})
	rig.Until(t, "the page knows of that", func() bool { return !strings.Contains(b.text("#health"), "frozen") })
	require.Empty(t, b.text("#stale, #health p"))
	c.Gateways[0].Signal(syscall.SIGSTOP)
	b.click("#run")
	b.await("#answer", "Running…")
	require.Zero(t, script[int](b, `document.querySelectorAll(".graph").length`))
	b.await("#stale", "Out of date since ")
	b.await("#fleet.old", "3 nodes")
	b.picture("stale")
	c.Gateways[0].Signal(syscall.SIGCONT)
	b.await("#answer", "exact as of")
	rig.Until(t, "the page is fresh", func() bool { return b.text("#stale, .old") == "" })

	// One node down is a warning, and two of three an outage.
	c.Nodes[0].Kill()
	b.await("#health .notice", "Down: "+c.Nodes[0].ID+".")
	require.Empty(t, b.text(".outage"))
	b.picture("warning")
	c.Nodes[1].Kill()
	b.await(".outage", "Down: "+c.Nodes[0].ID+", "+c.Nodes[1].ID+".")
	b.picture("outage")
}

func TestThePageCancelsOnlyWithTheAdminToken(t *testing.T) {
	rig.Parallel(t)
	b := newBrowser(t)
	c, end := rig.Start(t, rig.Options{Env: []string{"GOMAXPROCS=2"}}), rig.Now(second)
	c.Write(manySeries(200, `m{i="%d"}`, end-2*hour, end, second)...)
	gateway := c.Gateways[0]
	gateway.Kill()
	gateway.Args = append(gateway.Args, "--read-token", "reader", "--admin-token", "keeper")
	c.Token = "reader"
	c.Restart(gateway)

	act(b, chromedp.Navigate("http://user:reader@"+gateway.HTTP+"/"))
	b.await("#running", "No query is running.")
	endless := rig.Query{Expr: "sum(stddev_over_time(m[2h]))", Start: end - hour, End: end, Step: 400, Exact: true}
	reply := make(chan rig.Reply, 1)
	go func() { reply <- c.Post("/api/v1/query_range", endless.Form()) }()
	b.await("#running", endless.Expr)
	b.click("#running button")
	b.await("#cancelled", "needs the admin token")
	b.enter("#token", "wrong")
	b.click("#running button")
	b.await("#cancelled", "send the admin token")
	require.Empty(t, reply)
	b.picture("running")
	b.enter("#token", "keeper")
	script[bool](b, `window.cancel = document.querySelector("#running button"), true`)
	b.click("#running button")
	b.await("#cancelled", "has been stopped")
	require.Contains(t, (<-reply).Body, "an operator has stopped this query")
	b.await("#costly", "an operator has stopped this query")
	asksAgain := script[bool](b, `{ const send = fetch; let asked = false;
		window.fetch = (...args) => ((asked = true), send(...args)); cancel.click(); window.fetch = send; asked }`)
	require.False(t, asksAgain, "a second click would be told that the query was not stopped")
	b.await("#costly th", "Work in all ↓")
	b.click("#costly [data-key=runs]")
	b.await("#costly th", "Runs ↓")
	b.picture("costly")
}

func TestTheStatusPageShowsRulesAndAlerts(t *testing.T) {
	rig.Parallel(t)
	b := newBrowser(t)
	c, now := rig.Start(t, rig.Options{}), rig.Now(second)
	c.Write(manySeries(2, `m{i="%d"}`, now, now, second)...)
	require.Zero(t, c.Run("rules", "load", rig.File(t, "docks.yml", `
groups:
- name: g
  interval: 1s
  rules:
  - {alert: CraneStuck, expr: m, annotations: {summary: "<b>crane {{ $labels.i }}</b>"}}
  - {record: collision, expr: m, labels: {i: same}}`)).Code)
	act(b, chromedp.Navigate(c.URL))
	b.await("#alerts", "<b>crane 1</b>")
	b.await("#alerts", "2 firing")
	b.await("#rules tr:nth-child(2)", "same labelset")
	b.picture("rules")
	b.enter("#rule-filter", "stuck")
	b.await("#rules tr:nth-child(2)", "CraneStuck")
	b.click("#rules button")
	require.Equal(t, "m", b.text(editor))
}

func TestThePageShowsACrashButNoOrderlyRestart(t *testing.T) {
	rig.Parallel(t)
	b := newBrowser(t)
	c := rig.Start(t, rig.Options{})
	crashed, stopped := c.Nodes[0], c.Nodes[1]
	crashed.Kill()
	c.Restart(crashed)
	c.AwaitWhole()
	stopped.Signal(syscall.SIGTERM)
	require.Zero(t, stopped.ExitCode())
	c.Restart(stopped)
	c.AwaitWhole()

	act(b, chromedp.Navigate(c.URL))
	b.await("#health", "Restarted after a crash or a kill: "+crashed.ID+" at ")
	b.await("#fleet", "1 back after a crash")
	require.NotContains(t, b.text("#health"), stopped.ID+" at ")
	b.picture("crashed")
}

func TestThePageForgetsAnotherClustersPlanVersions(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	b := newBrowser(t)
	withPins := func(queries ...string) *url.URL {
		c := rig.Start(t, rig.Options{Nodes: 1})
		for _, query := range queries {
			rig.Decode[any](t, c.Post("/api/v1/admin/plan/pin", url.Values{"query": {query}}))
		}
		return &url.URL{Scheme: "http", Host: c.Gateways[0].HTTP}
	}
	var gateway atomic.Pointer[url.URL]
	gateway.Store(withPins("sum(former_a)", "sum(former_b)"))
	address := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(gateway.Load()) }})
	t.Cleanup(address.Close)

	act(b, chromedp.Navigate(address.URL))
	b.await("#versions", "Version 2")
	b.press(`[data-version="1"] summary`)
	b.await("#versions", "former_a")
	gateway.Store(withPins("sum(latter)"))
	b.awaitScript(`document.querySelectorAll("#versions details").length === 1`)
	b.press(`[data-version="1"] summary`)
	b.await("#versions", "latter")
	require.NotContains(t, b.text("#versions"), "former")
}
