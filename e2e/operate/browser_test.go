package operate

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

var screenshots = flag.String("screenshots", "", "a folder in which to save pictures of the status page")

// browser is one tab of Chromium. Its clicks and keys are real events.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func newBrowser(t *testing.T) browser {
	program, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(program), chromedp.DisableGPU, chromedp.WSURLReadTimeout(rig.Timeout),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.Env("TZ=Asia/Kolkata"))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // it does not start as root otherwise
	}
	ctx, giveUp := context.WithTimeout(context.Background(), 2*rig.Timeout)
	ctx, stop := chromedp.NewExecAllocator(ctx, options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(func() { closeTab(); stop(); giveUp() })
	b := browser{t, ctx}
	act(b, chromedp.EmulateViewport(1400, 1000))
	return b
}

func act[T any](b browser, a chromedp.Action[T]) T {
	b.t.Helper()
	v, err := chromedp.Run(b.ctx, a)
	require.NoError(b.t, err)
	return v
}

func script[T any](b browser, format string, args ...any) T {
	b.t.Helper()
	return act(b, chromedp.Evaluate[T](fmt.Sprintf(format, args...)))
}

// text returns what the elements of a selector show, with the values of fields.
func (b browser) text(selector string) string {
	b.t.Helper()
	return script[string](b, `[...document.querySelectorAll(%q)].map((e) => e.innerText || e.value || "").join("\n")`, selector)
}

func (b browser) await(selector, want string) {
	b.t.Helper()
	for began := time.Now(); !strings.Contains(b.text(selector), want); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > rig.Timeout/3 {
			b.t.Fatalf("%s lacks %q:\n%.2000s", selector, want, b.text(selector))
		}
	}
}

// awaitScript waits until an expression is true.
func (b browser) awaitScript(format string, args ...any) {
	b.t.Helper()
	rig.Until(b.t, fmt.Sprintf(format, args...), func() bool { return script[bool](b, "Boolean("+format+")", args...) })
}

// middle scrolls an element into view, and returns where it is.
func (b browser) middle(selector string) (x, y float64) {
	b.t.Helper()
	at := script[[2]float64](b, `{ const e = document.querySelector(%q); e.scrollIntoView({block: "center"});
		const r = e.getBoundingClientRect(); [r.x + r.width / 2, r.y + r.height / 2] }`, selector)
	return at[0], at[1]
}

func (b browser) click(selector string) {
	b.t.Helper()
	act(b, chromedp.MouseClickXY(b.middle(selector)))
}

// press clicks an element wherever it is. A real click could miss it while the panels above it are still filling.
func (b browser) press(selector string) {
	b.t.Helper()
	script[bool](b, `document.querySelector(%q).click(), true`, selector)
}

func (b browser) requireNoSidewaysScroll() {
	b.t.Helper()
	require.Empty(b.t, script[[]string](b, `[document.documentElement, ...document.querySelectorAll("section, .scroll")]
		.filter((e) => e.scrollWidth > e.clientWidth).map((e) => e.id || e.tagName)`), "these scroll sideways")
}

// enter replaces the text of a field.
func (b browser) enter(selector, text string) {
	b.t.Helper()
	script[bool](b, `{ const e = document.querySelector(%q); e.focus(); e.select(); document.execCommand("insertText", false, %q) }`, selector, text)
}

// editor holds the query's text.
const editor = "#query .cm-content"

// enterQuery pastes over all of the editor's text, which opens no list of completions.
func (b browser) enterQuery(text string) {
	b.t.Helper()
	script[bool](b, `{ const e = document.querySelector(%q), clipboardData = new DataTransfer(), mac = /Mac/.test(navigator.platform);
		e.focus();
		e.dispatchEvent(new KeyboardEvent("keydown", {key: "a", ctrlKey: !mac, metaKey: mac}));
		clipboardData.setData("text/plain", %q);
		e.dispatchEvent(new ClipboardEvent("paste", {clipboardData})) }`, editor, text)
	require.Equal(b.t, text, b.text(editor))
}

func (b browser) picture(name string) {
	if *screenshots != "" {
		require.NoError(b.t, os.WriteFile(filepath.Join(*screenshots, name+".png"), act(b, chromedp.FullScreenshot(100)), 0o644))
	}
}
