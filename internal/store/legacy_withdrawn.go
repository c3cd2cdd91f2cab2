package store

import (
	"slices"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/legacy"
)

// withdrawnStream names the replica of the tentative samples that a pair has taken back, and that a backup by 0.3.0 brings again.
const withdrawnStream = "~withdrawn"

// divertWithdrawn sends such samples of an entry to that stream. They are a second replica's, so queries show them only in holes.
func (sh *Shard) divertWithdrawn(b *batch.Batch, res *batch.Result) {
	if !slices.ContainsFunc(b.Runs, func(run batch.Run) bool { return run.Source == batch.OwnBackup }) {
		return
	}
	withdrawn := map[batch.Ref][]legacy.Sample{}
	for ref, in := range writtenSpans(b) {
		if s := sh.live.byRef(resolve(ref, res)); s != nil && !s.is(aStream) {
			withdrawn[ref] = sh.readRecord(withdrawalsOf(s.key), in.MinT, in.MaxT)
		}
	}
	for ref, t := range unclaimedSamples(b) {
		if _, found := slices.BinarySearchFunc(withdrawn[*ref], t, atTime); found {
			*ref = sh.admitStream(resolve(*ref, res).Slot(), withdrawnStream, b.Stamp.Salt, t)
		}
	}
}
