package ruler

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/rules/eval"
)

const (
	// While writes fail, a rule keeps maxUnwritten runs of ALERTS, and runsPerAlert more for each alert. Later times are dropped.
	maxUnwritten = 10_000
	// runsPerAlert is enough for one life: pending, firing and ALERTS_FOR_STATE, each with its stale marker.
	runsPerAlert = 6
)

// sampleRun is equal samples of one series, at consecutive times. So an alert's samples can wait for any time in the same memory.
type sampleRun struct {
	Labels labels.Labels `json:"labels"`
	Time   int64         `json:"time"` // of the first
	Bits   uint64        `json:"bits"`
	// More samples follow the first, Step apart.
	More int   `json:"more,omitempty"`
	Step int64 `json:"step,omitempty"`
}

func (r sampleRun) at(i int) int64 { return r.Time + int64(i)*r.Step }

// earlierSamples returns how many of a rule's unwritten samples a task takes. It is none if they would only have to wait again.
func (r *round) earlierSamples() int {
	if r.canSave() || r.isTooLarge() {
		return writePoints
	}
	return 0
}

// unwrittenAfter returns what an alerting rule has yet to write, oldest first, if a task's output must wait too.
func (r *round) unwrittenAfter(t *task) []sampleRun {
	runs := slices.Clone(t.result.State.Unwritten)
	for _, s := range slices.Concat(t.output.Samples, t.output.Stale) {
		for _, p := range s.Floats {
			runs = append(runs, sampleRun{Labels: s.Metric, Time: p.T, Bits: math.Float64bits(p.F)})
		}
	}
	sortRuns(runs)
	return joinRuns(runs, r.group.Grid.Interval)
}

func sortRuns(runs []sampleRun) {
	slices.SortStableFunc(runs, func(a, b sampleRun) int { return cmp.Compare(a.Time, b.Time) })
}

// joinRuns joins each of some sorted runs to the one that it continues.
func joinRuns(runs []sampleRun, step int64) (joined []sampleRun) {
	hasStep := func(r sampleRun) bool { return r.More == 0 || r.Step == step }
	latest := map[uint64]int{} // in joined, by series
	for _, run := range runs {
		series := run.Labels.Hash()
		if i, ok := latest[series]; ok {
			last := &joined[i]
			continues := last.Bits == run.Bits && last.at(last.More)+step == run.Time
			if continues && hasStep(*last) && hasStep(run) {
				last.More += 1 + run.More
				last.Step = step
				continue
			}
		}
		latest[series] = len(joined)
		joined = append(joined, run)
	}
	return joined
}

// takeSamples returns up to so many samples of the first runs, and the runs that remain.
func takeSamples(runs []sampleRun, limit int) (out eval.Output, rest []sampleRun) {
	for _, run := range runs {
		points := make([]promql.FPoint, min(1+run.More, limit))
		for i := range points {
			points[i] = promql.FPoint{T: run.at(i), F: math.Float64frombits(run.Bits)}
		}
		if len(points) > 0 {
			out.Samples = append(out.Samples, promql.Series{Metric: run.Labels, Floats: points})
		}
		limit -= len(points)
		run.Time = run.at(len(points))
		run.More -= len(points)
		if run.More >= 0 {
			rest = append(rest, run)
		}
	}
	sortRuns(rest)
	return out, rest
}
