package operate

import (
	"fmt"
	"net/url"
	"strconv"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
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
	x, y := b.onGraph(0.5)
	act(b, chromedp.MouseEvent("mouseMoved", x, y))
	b.await(".tip .nearest", "1234567384 ")
	b.picture("found")

	// A reload still ends now.
	act(b, chromedp.Reload())
	b.await("#fleet", "3 nodes")
	b.await("#answer", "step 15 s")
	require.Equal(t, query, b.text(editor))
	require.Empty(t, b.linked("end")+b.text("#end"))

	// A drag over a twentieth of the hour asks for those three minutes, at a finer step.
	shownEnd := script[float64](b, `Number(new URLSearchParams(document.querySelector(".about a").hash.slice(1)).get("end"))`)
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
	require.Empty(t, b.linked("end")+b.text("#end"))
}

func TestThePageCompletesNamesThatNeedQuotesOrAreTooManyToList(t *testing.T) {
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
	b.await(".listing", `{lane.id="0"}`)
}

func TestThePageDrawsOrExplainsEveryResult(t *testing.T) {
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
		require.Contains(t, script[string](b, `document.querySelector(".graph").ariaLabel`), levels)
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
