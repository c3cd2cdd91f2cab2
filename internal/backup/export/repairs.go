package export

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// splitRepairs divides a page's streams for the way back, since 0.5.0 would take a repair's revisions for a replica, and show
// them beside the samples that they replace. repairs are those revisions and samples, and results is what queries show of them.
func splitRepairs(streams []shardapi.Series) (others, repairs, results []shardapi.Series) {
	if !slices.ContainsFunc(streams, isRevision) {
		return streams, nil, nil
	}
	bySeries := map[string][]shardapi.Series{}
	for _, s := range streams {
		key := string(s.Labels.BytesWithoutLabels(nil, batch.StreamLabel))
		bySeries[key] = append(bySeries[key], s)
	}
	for _, own := range bySeries {
		shown := shownRevisions(own)
		isReplaced := func(t int64) bool { _, found := shown[t]; return found }
		for _, s := range own {
			switch {
			case isRevision(s):
				repairs = append(repairs, s)
			case len(shown) == 0:
				others = append(others, s)
			default:
				replaced, rest := partition(s, isReplaced)
				repairs = append(repairs, replaced)
				others = append(others, rest)
			}
		}
		if len(shown) == 0 {
			continue
		}
		result := shardapi.Series{Labels: labels.NewBuilder(own[0].Labels).Del(batch.StreamLabel).Labels()}
		for _, t := range slices.Sorted(maps.Keys(shown)) {
			appendSample(&result, t, shown[t])
		}
		results = append(results, result)
	}
	return others, repairs, results
}

func revisionOf(s shardapi.Series) int { return batch.RevisionOf(s.Labels.Get(batch.StreamLabel)) }

func isRevision(s shardapi.Series) bool { return revisionOf(s) > 0 }

// shownRevisions takes the streams of one series. It returns the latest revision at each time at which no replica has sent a sample.
func shownRevisions(streams []shardapi.Series) map[int64]sample {
	if !slices.ContainsFunc(streams, isRevision) {
		return nil
	}
	slices.SortFunc(streams, func(a, b shardapi.Series) int { return revisionOf(a) - revisionOf(b) })
	shown := map[int64]sample{}
	for _, s := range streams[slices.IndexFunc(streams, isRevision):] {
		for i, t := range s.T {
			shown[t] = sampleAt(s, i)
		}
	}
	for _, s := range streams {
		name := s.Labels.Get(batch.StreamLabel)
		if name == "" || name == batch.FilledStream || isRevision(s) {
			continue
		}
		for _, t := range s.T {
			delete(shown, t)
		}
	}
	return shown
}

// sample is a float, unless h is set.
type sample struct {
	v float64
	h *histogram.FloatHistogram
}

func sampleAt(s shardapi.Series, i int) sample {
	if len(s.H) == 0 {
		return sample{v: s.V[i]}
	}
	return sample{s.V[i], s.H[i]}
}

func appendSample(s *shardapi.Series, t int64, one sample) {
	s.T = append(s.T, t)
	s.V = append(s.V, one.v)
	s.H = append(s.H, one.h)
}

func partition(s shardapi.Series, isChosen func(t int64) bool) (chosen, rest shardapi.Series) {
	chosen.Labels = s.Labels
	rest.Labels = s.Labels
	for i, t := range s.T {
		if isChosen(t) {
			appendSample(&chosen, t, sampleAt(s, i))
		} else {
			appendSample(&rest, t, sampleAt(s, i))
		}
	}
	return chosen, rest
}
