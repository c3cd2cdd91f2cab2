package traffic

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/world"
)

// harborline is the library of a world. It draws every query from a grammar.
type harborline struct {
	world   *world.World
	rng     *rand.Rand
	grammar []form
	asked   map[string]bool // ad hoc texts
}

func (h *harborline) newDashboard(rank int) *dashboard {
	levels := []level{
		oneService, oneHost, onePod, oneService, oneNamespace, onePod, allPods, oneService, oneHost, oneService,
		onePod, oneService, oneHost, oneNamespace, oneService, onePod, allHosts, oneService, oneHost, onePod,
	}
	scope := newScope(h.rng, h.world, levels[rank%len(levels)])
	d := newView(rank)
	d.variables = scope.variables
	if scope.single() {
		d.lookup = Request{Lookup, "variable", oneService.String(), client.Query{Label: scope.groups[0], Expr: fmt.Sprintf(`up{job=%q}`, scope.service.Name)}}
	}
	for range min(80, max(4, int(17*math.Exp(0.55*h.rng.NormFloat64())))) {
		d.panels = append(d.panels, panel{
			expression: compose(h.rng, h.grammar, scope, false),
			instant:    h.rng.IntN(100) < 9,
			width:      oneOf(h.rng, 1.0/3, 0.5, 0.5, 1),
		})
	}
	return d
}

func (h *harborline) newRule() expression {
	return compose(h.rng, h.grammar, ruleScope(h.rng, h.world), true)
}

// adHoc has any scope, a window of its own, and a text never seen before.
func (h *harborline) adHoc(now time.Time) Request {
	for {
		l := oneOf(h.rng, onePod, onePod, onePod, oneHost, oneHost, oneService, oneService, oneService, oneService,
			oneService, oneService, oneService, oneService, oneNamespace, oneNamespace, oneNamespace, allHosts, allPods)
		scope := newScope(h.rng, h.world, l)
		e := compose(h.rng, h.grammar, scope, false)
		window := time.Duration(30+h.rng.IntN(570)) * time.Second
		text := withWindow(scope.variables(h.rng, now.UnixMilli()).Replace(e.text), window)
		if h.asked[text] {
			continue
		}
		h.asked[text] = true
		q := Instant(text, now, 0)
		if h.rng.IntN(100) < 75 {
			const m, hour = time.Minute, time.Hour
			span := oneOf(h.rng, 5*m, 15*m, 15*m, 30*m, 30*m, hour, hour, hour, hour, 3*hour)
			q = Range(text, now, span, Step(span, 1500))
		}
		return Request{AdHoc, e.form, e.scope, q}
	}
}

func (h *harborline) reword(text string) string { return h.world.Reword(text) }
