package plan

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/prometheus/common/model"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/wire"
)

// OpenWindow is how far from its edge, in milliseconds, a summary answers an instant that is not on its grid.
const OpenWindow = 75_000

// Window says which evaluation times a summary keeps. All fields are milliseconds.
type Window struct {
	// Step and Phase give the stored times: t mod Step = Phase. With a Step of 0 nothing is stored.
	Step  int64 `json:"step_ms"`
	Phase int64 `json:"phase_ms"`
	// Span is how far before the edge the stored times begin. With a Step of 0, any instant in it is answered.
	Span int64 `json:"span_ms"`
	// The edge is Until if that is not 0, and otherwise Lag before now.
	Lag   int64 `json:"lag_ms,omitempty"`
	Until int64 `json:"until_ms,omitempty"`
}

// Live reports whether the edge is now.
func (w Window) Live() bool { return w.Lag == 0 && w.Until == 0 }

// Edge returns the newest time that the window keeps.
func (w Window) Edge(now int64) int64 {
	if w.Until != 0 {
		return w.Until
	}
	return now - w.Lag
}

// Stored returns the times in [edge-Span, edge] that are on the window's grid.
func (w Window) Stored(now int64) leaf.Grid {
	if w.Step == 0 {
		return leaf.Grid{}
	}
	edge := w.Edge(now)
	return leaf.Between(edge-w.Span+leaf.Mod(w.Phase-(edge-w.Span), w.Step), edge, w.Step)
}

// OnGrid reports whether every time of g is on the window's grid, however old or new.
func (w Window) OnGrid(g leaf.Grid) bool {
	return w.Step > 0 && leaf.Mod(g.Start, w.Step) == w.Phase && (g.N <= 1 || g.Step%w.Step == 0)
}

// OpenSpan returns how far before the edge any instant is answered, on the grid or not.
func (w Window) OpenSpan() int64 {
	if w.Step == 0 {
		return OpenWindow + w.Span
	}
	return OpenWindow
}

// Reaches reports whether a fully warm summary with this window could answer g. A live window also answers steps that
// are still in the future. It is a guide for choosing; only a shard's attestation makes an answer safe.
func (w Window) Reaches(g leaf.Grid, now int64) bool {
	edge := w.Edge(now)
	if g.N == 1 && w.Until == 0 && g.Start >= edge-w.OpenSpan() && (w.Live() || g.Start <= edge+OpenWindow) {
		return true
	}
	return w.OnGrid(g) && g.Start >= edge-w.Span && (w.Live() || g.End() <= edge)
}

// Contains reports whether w reaches all that o reaches, now and later.
func (w Window) Contains(o Window) bool {
	switch {
	case (w.Until == 0) != (o.Until == 0):
		return false
	case o.Step == 0 && w.Lag == o.Lag:
		return w.OpenSpan() >= o.OpenSpan()
	case o.Step == 0: // The further OpenWindow leaves an aging request time to earn its next summary.
		return w.Live() && w.OpenSpan() >= o.Lag+o.OpenSpan()+2*OpenWindow
	}
	return w.Step > 0 && leaf.Mod(o.Phase, w.Step) == w.Phase && (o.Span == 0 || o.Step%w.Step == 0) &&
		w.Edge(0) >= o.Edge(0) && w.Edge(0)-w.Span <= o.Edge(0)-o.Span
}

// Steps returns how many times the window stores, at least 1.
func (w Window) Steps() int64 {
	if w.Step == 0 {
		return 1
	}
	return w.Span/w.Step + 1
}

func (w Window) String() string {
	text := "instants"
	if w.Step > 0 {
		text = fmt.Sprintf("%s at %s", duration(w.Span), duration(w.Step))
	} else if w.Span > 0 {
		text = fmt.Sprintf("instants of the last %s", duration(w.Span))
	}
	if w.Phase != 0 {
		text += "+" + duration(w.Phase).String()
	}
	switch {
	case w.Until != 0:
		text += " until " + time.UnixMilli(w.Until).UTC().Format(time.RFC3339)
	case w.Lag != 0:
		text += fmt.Sprintf(", %s ago", duration(w.Lag))
	}
	return text
}

func duration(ms int64) model.Duration { return model.Duration(ms) * model.Duration(time.Millisecond) }

// Append encodes w.
func (w Window) Append(b []byte) []byte {
	for _, v := range [...]int64{w.Step, w.Phase, w.Span, w.Lag, w.Until} {
		b = binary.AppendVarint(b, v)
	}
	return b
}

// ReadWindow decodes what Window.Append wrote.
func ReadWindow(r *wire.Reader) Window {
	w := Window{Step: r.Varint(), Phase: r.Varint(), Span: r.Varint(), Lag: r.Varint(), Until: r.Varint()}
	if w.Step < 0 || w.Span < 0 || w.Phase < 0 || w.Phase >= max(w.Step, 1) {
		r.Failf("window with step %d, phase %d and span %d", w.Step, w.Phase, w.Span)
	}
	return w
}
