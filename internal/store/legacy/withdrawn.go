package legacy

import (
	"slices"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/legacy/internal/rule"
)

// withdrawnStream names the replica of the tentative samples that a pair has taken back, and that a backup by 0.3.0 brings again.
const withdrawnStream = "~withdrawn"

// DivertWithdrawn sends such samples of an entry to that stream. They are a second replica's, so queries show them only in holes.
func (to *Entry) DivertWithdrawn(b *batch.Batch, res *batch.Result) {
	if !slices.ContainsFunc(b.Runs, func(run batch.Run) bool { return run.Source == batch.OwnBackup }) {
		return
	}
	withdrawn := map[batch.Ref][]rule.Sample{}
	for ref, in := range writtenSpans(b) {
		if live := res.Resolve(ref); to.sh.IsLive(live) && !to.sh.IsStream(live.Slot()) {
			withdrawn[ref] = to.target().readRecord(WithdrawalsOf(to.sh.Key(live.Slot())), in.MinT, in.MaxT)
		}
	}
	for ref, t := range unclaimedSamples(b) {
		if _, found := slices.BinarySearchFunc(withdrawn[*ref], t, atTime); found {
			*ref = to.sh.Stream(res.Resolve(*ref).Slot(), withdrawnStream, t)
		}
	}
}
