package kernel

import "harborline.example/tidemark/internal/plan/leaf"

// MaxRowSteps is the longest grid that is evaluated 16 series at a time. Only a subquery has more steps. Its series are
// evaluated one by one, which takes a tenth of the memory.
const MaxRowSteps = 1 << 14

func fitsRows(g leaf.Grid) bool { return 0 < g.N && g.N <= MaxRowSteps }

// What a Runner holds for each step of its grid: the value and window of one series, and also up to five rows of a strip.
const (
	seriesStepBytes = 80
	rowStepBytes    = 800
)

// ScratchBytes bounds the memory that a Runner takes for the steps of g. Samples and native histograms come on top.
func (p *Program) ScratchBytes(g leaf.Grid) int64 {
	steps := int64(g.N)
	switch {
	case p.inner != nil && g.N > 0:
		atOnce := g.Slice(0, min(p.stepsAtOnce(g), g.N))
		return steps*seriesStepBytes + p.inner.ScratchBytes(p.innerGrid(atOnce))
	case g.N > MaxRowSteps:
		return steps * seriesStepBytes
	}
	return steps * rowStepBytes
}
