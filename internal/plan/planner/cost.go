package planner

import (
	"cmp"
	"math/bits"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/plan/telemetry"
)

// cost is measured once the summary serves, and at least the estimate until then. Upkeep is measured later than bytes.
func (u *usage) cost() telemetry.Budget {
	t := u.total()
	if u.measured() {
		return telemetry.Budget{Bytes: t.Bytes, Upkeep: cmp.Or(t.Upkeep, u.estimate.Upkeep)}
	}
	return telemetry.Budget{Bytes: max(t.Bytes, cmp.Or(u.known, u.estimate.Bytes)), Upkeep: max(t.Upkeep, u.estimate.Upkeep)}
}

func warmCopies(m *cluster.Map) int64 { return int64(min(max(m.Copies, 1), 2)) }

// estimate guesses what a summary will cost, from the size of the leaf that the gateways saw.
func estimate(l *leaf.Leaf, size demand.Size, w plan.Window, m *cluster.Map) telemetry.Budget {
	const perValue = 100 * time.Nanosecond
	// Old steps lie in a file, and memory holds only where they are.
	const recent, openSteps, stepsPerPlace = 300_000, 108, 32
	copies := warmCopies(m)
	resident := w
	resident.Span = min(w.Span, recent+openSteps*w.Step+w.Span/stepsPerPlace)
	b := telemetry.Budget{Bytes: copies * size.Bytes(l, resident, m.Directory())}
	if w.Step > 0 && w.Until == 0 {
		b.Upkeep = time.Duration(copies*size.Series*time.Minute.Milliseconds()/w.Step) * perValue
	}
	return b
}

// misjudged sums the guessed and the measured bytes of summaries, by the length of their windows and by their size. A young
// cluster's long windows are mostly empty, and that says nothing of the short ones. Nor do the small summaries, which are warm first, of the large.
type misjudged map[[2]int]judged

type judged struct{ guessed, measured int64 }

func likeOf(w plan.Window, guess int64) [2]int {
	return [2]int{bits.Len64(uint64(w.Steps())), bits.Len64(uint64(guess)) / 4}
}

func (all misjudged) add(w plan.Window, u *usage) {
	if t := u.total(); u.guess > 0 && (u.measured() || t.Bytes > u.guess) {
		like := likeOf(w, u.guess)
		all[like] = judged{all[like].guessed + u.guess, all[like].measured + t.Bytes}
	}
}

// correct scales a guess by how far off its like have been.
func (all misjudged) correct(w plan.Window, guess int64) int64 {
	const limit = 32
	sums := all[likeOf(w, guess)]
	if sums.guessed == 0 {
		return guess
	}
	return int64(float64(guess) * min(max(float64(sums.measured)/float64(sums.guessed), 1.0/limit), limit))
}
