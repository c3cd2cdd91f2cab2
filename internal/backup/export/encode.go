package export

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/backup/frame"
	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// encode puts a page's notes after its samples. It returns about how large the node took the page to be.
func encode(page gather.Raw, enc *frame.Encoder) (bytes int64) {
	byKind := [frame.Results + 1][]shardapi.Series{frame.Sources: page.Sources, frame.Doubts: page.Doubts}
	for _, s := range page.Series {
		switch s.Labels.Get(batch.StreamLabel) {
		case batch.EndedStream, batch.RenamedStream, batch.RefutedStream:
			byKind[frame.Guesses] = append(byKind[frame.Guesses], s)
		default:
			byKind[frame.Samples] = append(byKind[frame.Samples], s)
		}
	}
	byKind[frame.Samples], byKind[frame.Repairs], byKind[frame.Results] = splitRepairs(byKind[frame.Samples])
	for _, kind := range []frame.Kind{frame.Samples, frame.Repairs, frame.Results, frame.Sources, frame.Guesses, frame.Doubts} {
		slices.SortFunc(byKind[kind], func(a, b shardapi.Series) int { return labels.Compare(a.Labels, b.Labels) })
		for _, s := range byKind[kind] {
			enc.Add(&frame.Series{Labels: s.Labels, T: s.T, V: s.V, H: s.H, Kind: kind})
			bytes += sizeOf(s)
		}
	}
	return bytes
}
