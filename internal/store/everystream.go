package store

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/pairs"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/turn"
)

// A selector with batch.EveryReplica or batch.EveryStream selects streams, each with its replica's name in one more label.
// Their handles count as retired, and no list of changes tells of them.

// divideForStreams sets apart the matchers that only a stream's labels can answer, and the one that asks for streams.
func divideForStreams(ms []*labels.Matcher) (ofSeries, ofStreams []*labels.Matcher) {
	label := batch.StreamsAs(ms)
	if label == "" {
		return ms, nil
	}
	for _, m := range ms {
		if m.Name == label || batch.AsksForStreams(m) {
			ofStreams = append(ofStreams, m)
		} else {
			ofSeries = append(ofSeries, m)
		}
	}
	return ofSeries, ofStreams
}

// streamsOf replaces some series, which have all their labels, by their streams.
func (sel *Selection) streamsOf(series []Series, label string) ([]Series, error) {
	sh := sel.sh
	streams := make([]Series, 0, 2*len(series))
	for _, s := range series {
		replicas, err := sh.namedReplicas(s.key, segment.Range{MinT: sel.mint, MaxT: sel.maxt})
		if err != nil {
			return nil, err
		}
		sh.reading(func() {
			for _, r := range slices.Insert(replicas, 0, turn.Unnamed) {
				name := sh.replicas.Name(r)
				if label != batch.StreamLabel && dedup.RoleOf(name).IsGuess() { // Backups and moves need guesses, but no sender wrote them.
					continue
				}
				stream := s.stream(r)
				if state := sh.inMemory(stream.key); state.series != nil && !state.overlaps(sel.mint, sel.maxt) {
					continue
				}
				stream.lset = pairs.WithReplica(s.lset, label, name)
				stream.life, stream.place = s.life, s.place
				streams = append(streams, stream)
			}
		})
	}
	return streams, nil
}

// streamOverlaps reports whether a stream has a sample in [mint, maxt], or one file has some on both sides of it. streamsOf
// also gives streams that have none, such as the unnamed one of a pair's series.
func (sh *Shard) streamOverlaps(stream *Series, mint, maxt int64, scratch *Samples) (bool, error) {
	var rd reading
	err := sh.beginInMemory(&rd, stream, mint, maxt, scratch)
	if err != nil || len(scratch.T) > 0 {
		return true, sh.wrap(err)
	}
	for _, f := range slices.Backward(rd.files) {
		if !f.Overlaps(rd.MinT, maxt) {
			continue
		}
		span := segment.NoTimes()
		if err := f.Span(stream.key, &span); err != nil {
			return false, sh.wrap(f.Wrap(err))
		}
		if span.Overlaps(rd.MinT, maxt) {
			return true, nil
		}
	}
	return false, nil
}
