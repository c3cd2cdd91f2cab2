package demand

import (
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/leaf"
)

const (
	second = int64(1000)
	minute = 60 * second
	hour   = 60 * minute

	// liveInstant and liveRange are how old a request's end may be for it to count as "now". Both are well inside what
	// the resulting window reaches, so a query that is repeated verbatim gets its next summary before it slides out.
	liveInstant = 45 * second
	liveRange   = 15 * minute
	// maxSteps keeps a window within what a node will store.
	maxSteps = 200_000
)

// Windows returns the summary windows that one request argues for. A request that ends in the past is either repeated
// verbatim or slides with the clock, as under `offset`. One request cannot tell, so it argues for both, in that order.
// A single time with a long step, as under `@ start()`, jumps too far for a window of instants, and counts as a range.
func Windows(g leaf.Grid, now int64) []plan.Window { return WindowsWithin(g, g, now) }

// WindowsWithin is Windows for a leaf whose times g follow from those of a request. A live request with a long step may
// stand still until its next step is due, so all that it asks until then argues for one sliding window.
func WindowsWithin(request, g leaf.Grid, now int64) []plan.Window {
	age := now - g.End()
	switch {
	case g.N > 1:
	case age <= liveInstant:
		return []plan.Window{{}}
	case g.Step <= liveInstant:
		return []plan.Window{
			{Step: minute, Phase: leaf.Mod(g.Start, minute), Until: nonZero(g.Start), Span: nonZero(g.Start) - g.Start},
			{Lag: (age + minute/2) / minute * minute},
		}
	}
	w := plan.Window{Step: g.Step, Phase: leaf.Mod(g.Start, g.Step)}
	fixed, sliding := w, w
	fixed.Until = nonZero(g.End())
	fixed.Span = fixed.Until - g.Start
	until := now
	if still := now - request.End(); request != g && request.Step > minute && still >= 0 && still <= request.Step+minute {
		age, until = age-still, max(now, request.End()+request.Step)
	}
	if age > liveRange+g.Step {
		sliding.Lag = (age - g.Step - minute) / (10 * minute) * (10 * minute)
	}
	sliding.Span = roundSpan(max(until-sliding.Lag-g.Start, g.Step) + minute)
	switch {
	case sliding.Steps() > maxSteps:
		return []plan.Window{fixed}
	case sliding.Live():
		return []plan.Window{sliding}
	}
	return []plan.Window{fixed, sliding}
}

// nonZero moves an Until off the value that means "none".
func nonZero(t int64) int64 {
	if t == 0 {
		return 1
	}
	return t
}

// roundSpan rounds up to a little more than one of Grafana's usual ranges, so that few windows serve all requests.
func roundSpan(span int64) int64 {
	for _, usual := range [...]int64{10 * minute, 20 * minute, 35 * minute, 65 * minute, 130 * minute, 195 * minute, 390 * minute, 13 * hour} {
		if span <= usual {
			return usual
		}
	}
	rounded := 25 * hour
	for rounded < span && rounded < 1<<60 {
		rounded *= 2
	}
	return rounded
}

// Refine returns the coarsest grid that holds the times of both windows, over the span of the first.
func Refine(a, b plan.Window) plan.Window {
	if a.Step > 0 {
		a.Step = gcd(gcd(a.Step, b.Step), max(a.Phase-b.Phase, b.Phase-a.Phase))
		a.Phase %= a.Step
	}
	return a
}

func gcd(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// shapeKey identifies the requests that count as repeats of each other. Sliding ranges whose starts differ by whole
// seconds share a key, and Refine finds their grid.
func shapeKey(l *leaf.Leaf, w plan.Window) string {
	if w.Until == 0 {
		w.Phase %= second
	}
	return string(w.Append(append(make([]byte, 0, len(l.Key())+32), l.Key()...)))
}
