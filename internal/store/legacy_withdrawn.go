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
	divert := func(ref *batch.Ref, t int64) {
		if _, found := slices.BinarySearchFunc(withdrawn[*ref], t, atTime); found {
			*ref = sh.admitStream(resolve(*ref, res).Slot(), withdrawnStream, b.Stamp.Salt, t)
		}
	}
	for i := range b.Floats {
		divert(&b.Floats[i].Ref, b.Floats[i].T)
	}
	for i := range b.Histograms {
		divert(&b.Histograms[i].Ref, b.Histograms[i].T)
	}
}
