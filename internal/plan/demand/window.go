package demand

import (
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
)

const (
	second = int64(1000)
	minute = 60 * second
	hour   = 60 * minute

	// liveInstant and liveRange are how old a request's end may be for it to count as "now". Both are well inside what
	// the resulting window reaches, so a query that is repeated verbatim gets its next summary before it slides out.
	liveInstant = 45 * second
	liveRange   = 15 * minute
	// horizon is a little over the longest steady pause between the requests of a shape that keeps missing. A request's next
	// summary is asked for that long before its present one stops reaching it.
	horizon = 3 * minute
	// recentPast is the span of the window that serves instants of all ages up to an hour.
	recentPast = 65 * minute
)

// Windows is WindowsWithin for a leaf that is read at the request's own times.
func Windows(g leaf.Grid, now int64) []plan.Window { return WindowsWithin(g, g, leaf.Course{}, now) }

// WindowsWithin returns the summary windows that one request argues for, on behalf of a leaf that it reads at the times g.
// Times in the past either stay or slide with the clock. One request cannot always tell, so it argues for both, in that
// order. The sliding window is the same wherever a live request or a subquery stands between two of its steps, so that
// all their misses count together.
func WindowsWithin(request, g leaf.Grid, c leaf.Course, now int64) []plan.Window {
	if request.N == 1 && request.Step == 0 && g.N == 1 && c.Before == 0 {
		g.Step = 0 // it moves as freely as its request
	}
	follows := followsClock(request, c, now)
	var sliding plan.Window
	if isInstant(request, g, c, now) {
		sliding = slidingInstants(request, g, follows, now)
	} else {
		sliding = slidingRange(request, g, c, follows, now)
	}
	fixed := fixedWindow(g)
	if !c.Pinned && g.N > 1 && aligned(request) && now-g.End() > liveRange+g.Step {
		// It may be a panel with a time shift, between two steps. Then this answers it until its sliding window is warm.
		more := min(max(horizon, request.Step)+g.Step-1, now-g.End()) / g.Step * g.Step
		fixed.Until, fixed.Span = nonZero(fixed.Until+more), fixed.Span+more
	}
	switch {
	case sliding.Steps() > leaf.MaxSteps: // Up to that, the budget decides.
		return []plan.Window{fixed}
	case sliding.Live() && !c.Pinned:
		return []plan.Window{sliding}
	}
	return []plan.Window{fixed, sliding}
}

// Windows is WindowsWithin, but gives all instants of the recent past one window. A summary of instants is only a list of series,
// so one for "2m ago" and one for "5m ago" would each be a copy of the same.
func (t *Table) Windows(request, g leaf.Grid, c leaf.Course, now int64) []plan.Window {
	windows := WindowsWithin(request, g, c, now)
	recent, sliding := plan.Window{Span: recentPast}, windows[len(windows)-1]
	if !c.Pinned && sliding.Lag > 0 && recent.Contains(sliding) && t.cfg.Level() >= level.Grown {
		return []plan.Window{recent}
	}
	return windows
}

// followsClock reports whether a leaf moves with a request that ends now, or did when its last step was due.
func followsClock(request leaf.Grid, c leaf.Course, now int64) bool {
	still := now - request.End()
	return !c.Pinned && request.N > 0 && still >= -liveInstant && still <= request.Step+liveInstant
}

// Habit is the same for the times of requests that repeat each other: verbatim, as instants at now, or sliding by whole seconds.
func Habit(request leaf.Grid, now int64) leaf.Grid {
	switch {
	case !followsClock(request, leaf.Course{}, now):
	case request.N == 1:
		request.Start = 0
	default:
		request.Start = leaf.Mod(request.Start, second)
	}
	return request
}

func aligned(g leaf.Grid) bool { return g.Step > 0 && leaf.Mod(g.Start, g.Step) == 0 }

// isInstant reports whether a window of instants suits g. A subquery that has one step now may have two next time, and
// a single time with a long step, as under `@ start()`, jumps too far. Both count as ranges.
func isInstant(request, g leaf.Grid, c leaf.Course, now int64) bool {
	switch {
	case g.N > 1 || c.Before > 0:
		return false
	case g.Step > minute && aligned(request) && followsClock(request, c, now):
		return false
	}
	return g.Step <= liveInstant || now-g.Start <= liveInstant
}

func fixedWindow(g leaf.Grid) plan.Window {
	if g.N == 1 {
		g.Step = minute
	}
	until := nonZero(g.End())
	return plan.Window{Step: g.Step, Phase: leaf.Mod(g.Start, g.Step), Until: until, Span: until - g.Start}
}

func slidingInstants(request, g leaf.Grid, follows bool, now int64) plan.Window {
	age := now - g.Start
	if age <= liveInstant {
		return plan.Window{}
	}
	if distance := request.End() - g.Start; follows && distance > liveInstant && now-request.End() <= liveInstant {
		age = distance
	}
	return plan.Window{Lag: (age + minute/2) / minute * minute}
}

func slidingRange(request, g leaf.Grid, c leaf.Course, follows bool, now int64) plan.Window {
	w := plan.Window{Step: g.Step, Phase: leaf.Mod(g.Start, g.Step)}
	from, to := g.Start-c.Before, g.End()+c.After
	age, until := now-to, now
	if follows {
		age = request.End() - to
		if aligned(request) || (request != g && request.Step > minute) { // it may stand still until its next step
			until = max(now, request.End()+request.Step)
		}
	} else if !c.Pinned && aligned(request) && request.Step > minute && request.End() < now { // so may a panel with a time shift
		still := now % request.Step
		age, until = age-still, now-still+2*request.Step // the shift need not be a whole number of steps
	}
	if age > liveRange+g.Step {
		w.Lag = (age - g.Step - minute) / (10 * minute) * (10 * minute)
	}
	w.Span = roundSpan(max(until-w.Lag-from, g.Step) + horizon)
	return w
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

// SamePhase reports whether a range with some step can get from one phase to another as it slides by whole seconds. At a step of
// 1.05 s it reaches every multiple of 50 ms. Finer grids are left out, since a client's milliseconds would meet them by chance.
func SamePhase(a, b, step int64) bool {
	const finest = 50
	unit := gcd(step, second)
	if unit < finest {
		unit = second
	}
	return (a-b)%unit == 0
}

// shapeKey identifies the requests that count as repeats of each other. Sliding ranges whose starts differ by whole
// seconds share a key, and Refine finds their grid.
func shapeKey(l *leaf.Leaf, w plan.Window) string {
	switch {
	case w.Until != 0:
	case SamePhase(w.Phase, 0, w.Step):
		w.Phase = 0
	default:
		w.Phase %= second
	}
	return string(w.Append(append(make([]byte, 0, len(l.Key())+32), l.Key()...)))
}
