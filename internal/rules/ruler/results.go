package ruler

import (
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/rules/eval"
)

var errNoRoomForResult = fault.Refused("other rules' results have taken their share of the gateway's --memory")

// ResultsShare returns how much of a gateway's memory the results of recording rules may take. Saving one makes several copies.
func ResultsShare(memory int64) int64 { return memory / 8 }

// takeSeries takes memory for some series of a recording rule. Nobody waits for it, since a round that holds a part may need more
// before it can write. A small rule may pass the limit by a quarter, so that large ones cannot crowd it out.
func takeSeries(pool *memory.Pool, bytes int64) bool {
	isSmall := bytes <= smallRuleBytes
	most := pool.Most
	if isSmall {
		most += most / 4
	}
	if pool.Add(bytes) > most || pool.Overdraws(isSmall) {
		pool.Release(bytes)
		return false
	}
	return true
}

// affordResult charges a task for its series, until dropResult.
func (r *round) affordResult(t *task, bytes int64) error {
	if !takeSeries(r.results, bytes) {
		return errNoRoomForResult
	}
	t.charged += bytes
	return nil
}

func (r *round) dropResult(t *task) {
	r.results.Release(t.charged)
	t.charged = 0
	t.output = eval.Output{}
	t.series = nil
}

// keepSeries keeps the labels of a rule's last result if they fit. Otherwise its next task does as a new owner's.
func (w *worker) keepSeries(memory *ruleMemory, series eval.SeriesSet) {
	w.lastResults.Release(memory.seriesBytes)
	w.keptBytes.Add(-memory.seriesBytes)
	memory.series = nil
	memory.seriesBytes = 0
	if bytes := series.Bytes(); takeSeries(w.lastResults, bytes) {
		memory.series = series
		memory.seriesBytes = bytes
		w.keptBytes.Add(bytes)
	}
}

// affordKept charges for provisional results, until releaseForgotten finds them gone. A round's tasks may call it concurrently.
func (w *worker) affordKept(bytes int64) error {
	if !takeSeries(w.lastResults, bytes) {
		return errNoRoomForResult
	}
	w.keptBytes.Add(bytes)
	return nil
}

// releaseForgotten gives back the series of the rules that the worker no longer remembers.
func (w *worker) releaseForgotten() {
	var kept int64
	for _, memory := range w.memory {
		kept += memory.seriesBytes + memory.ahead.Bytes() + memory.unrepaired.Bytes()
	}
	w.lastResults.Release(w.keptBytes.Swap(kept) - kept)
}

// lastSeries returns those of a recording rule's last result, unless they are RuleState.Unlisted and were not kept.
func (t *task) lastSeries() eval.SeriesSet {
	if t.memory.series != nil {
		return t.memory.series
	}
	return eval.SetOf(t.state.Series)
}
