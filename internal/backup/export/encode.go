package export

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/backup/frame"
	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// encode puts a page's notes after its samples. It returns about how large the node took the page to be.
func encode(page gather.Raw, enc *frame.Encoder) (bytes int64) {
	byKind := [...][]shardapi.Series{frame.Sources: page.Sources, frame.Doubts: page.Doubts}
	for _, s := range page.Series {
		switch s.Labels.Get(batch.StreamLabel) {
		case batch.EndedStream, batch.RenamedStream, batch.RefutedStream:
			byKind[frame.Guesses] = append(byKind[frame.Guesses], s)
		default:
			byKind[frame.Samples] = append(byKind[frame.Samples], s)
		}
	}
	for _, all := range byKind {
		slices.SortFunc(all, func(a, b shardapi.Series) int { return labels.Compare(a.Labels, b.Labels) })
	}
	byKind[frame.StandIns] = standIns(byKind[frame.Samples], byKind[frame.Guesses])
	for kind, all := range byKind {
		for _, s := range all {
			enc.Add(&frame.Series{Labels: s.Labels, T: s.T, V: s.V, H: s.H, Kind: frame.Kind(kind)})
			bytes += sizeOf(s)
		}
	}
	return bytes
}

// standIns returns the guessed ends that queries show, as 0.4.0 would have stored them. Both lists are sorted.
func standIns(samples, guesses []shardapi.Series) (all []shardapi.Series) {
	for _, guess := range guesses {
		role := guess.Labels.Get(batch.StreamLabel)
		b := labels.NewBuilder(guess.Labels)
		refuted := b.Set(batch.StreamLabel, batch.RefutedStream).Labels()
		markers := shardapi.Series{Labels: b.Del(batch.StreamLabel).Labels()}
		for _, t := range guess.T {
			if hasTime(guesses, refuted, t) {
				continue
			}
			if role == batch.RenamedStream { // A plain marker cannot take a sample's place.
				t++
			}
			if !hasTime(samples, markers.Labels, t) {
				markers.T = append(markers.T, t)
				markers.V = append(markers.V, math.Float64frombits(value.StaleNaN))
			}
		}
		if len(markers.T) > 0 {
			all = append(all, markers)
		}
	}
	return all
}

func hasTime(sorted []shardapi.Series, lset labels.Labels, t int64) bool {
	i, found := slices.BinarySearchFunc(sorted, lset, func(s shardapi.Series, lset labels.Labels) int { return labels.Compare(s.Labels, lset) })
	if found {
		_, found = slices.BinarySearch(sorted[i].T, t)
	}
	return found
}
