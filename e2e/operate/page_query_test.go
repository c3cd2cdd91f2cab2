package operate

import (
	"cmp"
	"fmt"
	"net/url"
	"strconv"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/suite"
)

func (b browser) keys(text string) {
	b.t.Helper()
	act(b, chromedp.KeyEvent(text))
}

// complete waits until the editor offers a name first, and takes it.
func (b browser) complete(name string) {
	b.t.Helper()
	const chosen = ".cm-tooltip-autocomplete:not(.cm-tooltip-autocomplete-disabled) [aria-selected] .cm-completionLabel"
	b.await(chosen, name)
	b.keys(kb.Tab)
}

func (b browser) ask(query string) {
	b.t.Helper()
	b.enterQuery(query)
	b.keys(kb.Enter)
}

func (b browser) choose(selector, value string) {
	b.t.Helper()
	script[bool](b, `{ const e = document.querySelector(%q); e.value = %q; e.dispatchEvent(new Event("change")) }`, selector, value)
}

// linked returns a value in the page's address.
func (b browser) linked(key string) string {
	b.t.Helper()
	return script[string](b, `new URLSearchParams(location.hash.slice(1)).get(%q) ?? ""`, key)
}

// onGraph returns the point at a share of the graph's width.
func (b browser) onGraph(share float64) (x, y float64) {
	b.t.Helper()
	x, y = b.middle(".u-over")
	return x + (share-0.5)*script[float64](b, `document.querySelector(".u-over").clientWidth`), y
}

func (b browser) pointAt(share float64) {
	b.t.Helper()
	x, y := b.onGraph(share)
	act(b, chromedp.MouseEvent("mouseMoved", x, y))
}

// axis returns the graph's description, such as "Graph of 1 series, from 60 to 120".
func (b browser) axis() string {
	b.t.Helper()
	return script[string](b, `document.querySelector(".graph")?.ariaLabel ?? ""`)
}

// awaitInk waits until the graph has so many pixels in the first line's colour.
func (b browser) awaitInk(pixels int) {
	b.t.Helper()
	b.awaitScript(`[...document.querySelectorAll(".graph canvas:not(.trace)")].some((c) => c.getContext("2d").getImageData(0, 0, c.width, c.height).data
		.filter((red, i, all) => i %% 4 === 0 && all[i + 1] - red > 100 && all[i + 3] > 127).length >= %d)`, pixels)
}

func TestThePageFindsAnUnknownMetricGraphsItAndZoomsIn(t *testing.T) {
	rig.Parallel(t)
	b := newBrowser(t)
	c, now := rig.Start(t, rig.Options{}), rig.Now(second)
	for name, value := range map[string]float64{`quay="north",crane="7"`: 1234567384, `quay="south",crane="2"`: 5} {
		c.Write(rig.Series("harbor_hoisted_grams{"+name+"}", now-2*hour, now, 15*second, func(int) float64 { return value }))
	}
	act(b, chromedp.Navigate(c.URL))
	b.await("#fleet", "3 nodes")

	// Part of its name leads to the metric, and that to its labels and their values.
	b.click(editor)
	b.keys("hoist")
	b.complete("harbor_hoisted_grams")
	b.keys("{q")
	b.complete("quay")
	b.keys(`="n`)
	b.complete("north")
	b.keys(`",crane="`)
	b.complete("7") // Crane 2 is on another quay.
	b.keys(kb.Enter)
	const query = `harbor_hoisted_grams{quay="north",crane="7"}`
	require.Equal(t, query, b.linked("query"))
	b.awaitInk(1000)
	b.await(".spikes", "No spike")
	b.pointAt(0.5)
	b.await(".tip .nearest", "1234567384 ")
	b.picture("found")

	// After a reload, the next run still ends now.
	act(b, chromedp.Reload())
	b.await("#fleet", "3 nodes")
	b.await("#answer", "step 15 s")
	require.Equal(t, query, b.text(editor))
	require.Empty(t, b.text("#end"))

	// A drag over a twentieth of the hour asks for those three minutes, at a finer step.
	shownEnd := script[float64](b, "%s", b.linked("end"))
	from, _ := b.onGraph(0.45)
	to, y := b.onGraph(0.5)
	act(b, chromedp.DragAndDropXY(from, y, to, y))
	b.await("#answer", "step 1 s")
	b.awaitInk(1000)
	length, err := strconv.Atoi(b.linked("range"))
	require.NoError(t, err)
	end, err := strconv.ParseInt(b.linked("end"), 10, 64)
	require.NoError(t, err)
	require.InDelta(t, 180, length, 6)
	require.InDelta(t, shownEnd-1800, end, 20)
	b.await("#answer", "as of "+local(end*second)+" UTC+5:30")
	b.picture("zoomed")

	b.choose("#zone", "utc")
	b.await("#answer", "as of "+time.Unix(end, 0).UTC().Format(time.DateTime)+" UTC,")
	b.click("#zoom-out")
	require.Equal(t, strconv.Itoa(2*length), b.linked("range"))
	script[bool](b, "history.go(-3), true")
	b.awaitScript(`document.querySelector("#range").value === "3600"`)
	require.Empty(t, b.text("#end"))
}

func TestThePageCompletesNamesThatNeedQuotesOrAreTooManyToList(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	b := newBrowser(t)
	c, now := rig.Start(t, rig.Options{}), rig.Now(second)
	c.Write(manySeries(10_100, `yard_slots{slot="s%05d"}`, now, now, second)...)
	c.Write(manySeries(1, `{"gate.lorries","lane.id"="%d"}`, now, now, second)...)
	act(b, chromedp.Navigate(c.URL+"/#range=0"))

	b.enterQuery(`yard_slots{slot=`)
	b.keys(`"10099`)
	b.complete("s10099")
	b.keys(`"}` + kb.Enter)
	b.await(".listing", `yard_slots{slot="s10099"}`)

	b.enterQuery("sum")
	b.keys("(lorr")
	b.complete("gate.lorries")
	b.keys(") by (lan")
	b.complete("lane.id")
	b.keys(kb.Enter)
	require.Equal(t, `sum({"gate.lorries"}) by ("lane.id")`, b.linked("query"))
	b.await(".listing", `{"lane.id"="0"}`)
}

func TestThePageDrawsOrExplainsEveryResult(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	b := newBrowser(t)
	c, lastStep := rig.Start(t, rig.Options{}), rig.Now(10*minute)-10*minute
	end := lastStep + 3*minute
	c.Write(rig.Series("newborn", lastStep+minute, end, 15*second, func(i int) float64 { return float64(30 * i) }))
	for i := range 3 {
		c.Write(rig.Series(fmt.Sprintf(`m{i="%d"}`, i), end-2*hour, end, minute, func(j int) float64 { return float64(1000*i + j) }))
	}

	// The metric began after the week's last step.
	act(b, chromedp.Navigate(fmt.Sprintf("%s/#query=%s&range=604800&end=%d", c.URL, url.QueryEscape("irate(newborn[1m])"), end/second)))
	b.await("#fleet", "3 nodes")
	b.awaitInk(15)
	require.Equal(t, "2\n2\n2", b.text(".listing .number"))

	b.choose("#step", "3600")
	b.await("#answer", "step 1 h")

	b.choose("#range", "3600")
	for query, want := range map[string]string{
		"m * 0 / 0":         "The result has only NaN, which a graph cannot show.",
		`m{i="1"} / 0 or m`: "1 of 3 series has only +Inf",
		"absent_metric":     "No series at any step of 15 s",
		"sum(m":             "unclosed left parenthesis",
	} {
		b.ask(query)
		b.await("#answer", want)
	}

	// The axis tells close values apart, and its labels leave the canvas' first column of pixels empty.
	for query, levels := range map[string]string{
		`-1234567000000 - m{i="0"}`: "from -1234567000120 to -1234567000060",
		`m{i="0"} * 1e300`:          "from 6.0e+301 to 1.2e+302",
		`m{i="0"} * 0`:              "from 0 to 1.0",
	} {
		b.ask(query)
		b.awaitInk(1000)
		require.Contains(t, b.axis(), levels)
		require.False(t, script[bool](b, `document.querySelector(".graph canvas").getContext("2d").getImageData(0, 0, 1, 320).data.some(Boolean)`))
	}

	// The legend sorts, picks and filters the lines.
	b.ask("m")
	b.await(".listing .count", "3 series")
	b.click(".listing [data-key=Max]")
	b.click(".listing td button")
	b.awaitScript(`document.querySelector(".graph").ariaLabel === "Graph of 1 series, from 2.06k to 2.12k"`)
	b.enter(".listing input", `i="0"`)
	b.await(".listing .count", "1 of 3 series")
	b.awaitScript(`document.querySelector(".graph").ariaLabel === "Graph of 1 series, from 60 to 120"`)
}

func TestThePageShowsASpikeOfOneSample(t *testing.T) {
	rig.Parallel(t)
	b := newBrowser(t)
	c := rig.Start(t, rig.Options{Nodes: 1, Shards: 4})
	lastStep := rig.Now(10*minute) - 10*minute
	start, end := lastStep-6*hour, lastStep+4*minute
	// Neither odd sample is at a step of any graph below, and the dip comes after the week's last round step.
	odd := map[int64]float64{lastStep - 3*hour + 45*second: 1900, lastStep + 75*second: 1100}
	c.Write(rig.Series(`{"quay.load","crane id"="<b>\"7\"</b>"}`, start, end, 15*second, func(i int) float64 {
		return cmp.Or(odd[start+int64(i)*15*second], 1500)
	}))
	graph := func(query string, seconds int) {
		b.open(fmt.Sprintf("%s/#query=%s&range=%d&end=%d", c.URL, url.QueryEscape(query), seconds, end/second))
	}
	requireBoth := func() {
		t.Helper()
		b.await(".spikes", "Upright strokes")
		require.Equal(t, "1500\n1100\n1900", b.text(".listing .number"))
		require.Contains(t, b.axis(), "from 1.0k to 2.0k")
	}

	for _, seconds := range []int{6 * 3600, 7 * 86400} {
		graph(`{"quay.load", "crane id"=~"<b>.*"} # a comment`, seconds)
		requireBoth()
	}
	graph(`{"quay.load"}`, 6*3600)
	requireBoth()
	b.picture("spike")
	// The top quarter of the canvas has nothing but the spike.
	require.True(t, script[bool](b, `{ const c = document.querySelector(".graph canvas"), all = c.getContext("2d").getImageData(0, 0, c.width, c.height / 4).data;
		all.some((red, i) => i %% 4 === 0 && all[i + 1] - red > 100 && all[i + 3] > 127) }`))

	graph(`{"quay.load"} offset 1h`, 6*3600)
	b.await(".spikes", "Upright strokes")
	require.Equal(t, "1500\n1500\n1900", b.text(".listing .number"))

	graph(`sum({"quay.load"}) # a comment`, 7*86400)
	b.await(".spikes", "Look for spikes")
	require.Equal(t, "1500\n1500\n1500", b.text(".listing .number"))
	b.press(".spikes button")
	requireBoth()

	graph(`1 / ({"quay.load"} - 1900)`, 6*3600)
	b.await(".spikes", "Look for spikes")
	b.press(".spikes button")
	b.await(".spikes", "Some samples are infinite")
}

func TestThePageBrowsesNamesAndKeepsThemAsText(t *testing.T) {
	rig.Parallel(t)
	b := newBrowser(t)
	c, now := rig.Start(t, rig.Options{Nodes: 1, Shards: 4}), rig.Now(second)
	const (
		metric = `läst <img src=x>`
		label  = `kaj/"nr" 🚢`
		value  = `<b>"a"</b> it's C:\new (1)`
	)
	name := fmt.Sprintf(`{%q, crane="7", %q=%q}`, metric, label, value)
	for _, series := range []string{name, fmt.Sprintf(`{%q, crane="2", %q="south"}`, metric, label), "other"} {
		c.Write(rig.Series(series, now-10*minute, now, 15*second, func(i int) float64 { return float64(i) }))
	}
	c.Write(manySeries(1100, `yard_slots{slot="s.%04d"}`, now, now, second)...)
	b.open(c.URL)
	b.await("#fleet", "1 node")

	b.press("#browse")
	b.await("#metrics", "Metrics: 3")
	b.enter("#metric-filter", "LÄ")
	b.await("#metrics", "Metrics: 1")
	b.press("#metrics button")
	b.await(".listing .count", "2 series")
	b.await("#labels", label+" 2\n"+value+"\nsouth")
	b.press("#labels .values:last-of-type button")
	b.await("#labels", "crane 1\n7")
	b.await(".listing td", name)
	require.Equal(t, fmt.Sprintf(`{%q, %q=%q}`, metric, label, value), b.linked("query"))
	b.picture("browse")
	act(b, chromedp.EmulateViewport(360, 740))
	b.awaitScript(`document.querySelector(".graph canvas").clientWidth < 360`)
	b.requireNoSidewaysScroll()
	b.picture("browse-phone")
	act(b, chromedp.EmulateViewport(1400, 1000))

	// A value beyond the first thousand is found too.
	b.enter("#metric-filter", "yard")
	b.await("#metrics", "yard_slots")
	b.press("#metrics button")
	b.await("#labels", "slot 30 of 1,000 or more")
	b.enter("#value-filter", "S.1099")
	b.await("#labels", "slot 1\ns.1099")

	// Completion escapes a value for either kind of quotes.
	c.Write(rig.Series(fmt.Sprintf("plain{note=%q}", value), now-minute, now, 15*second, func(int) float64 { return 1 }))
	for i, mark := range []string{`"`, "'"} {
		b.enterQuery(fmt.Sprintf("%d + plain{note=", 40+i))
		b.keys(mark + "new")
		b.complete(value)
		b.keys(mark + "}" + kb.Enter)
		b.await(".listing", fmt.Sprintf("{note=%q}\t%d", value, 41+i))
	}
	require.Zero(t, script[int](b, `document.querySelectorAll("img, #ask b, #names b, .listing b").length`))
}
