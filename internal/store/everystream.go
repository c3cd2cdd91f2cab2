package store

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/turn"
)

// This file serves dedup=false and backups. A selector with batch.EveryReplica or batch.EveryStream selects each replica's stream
// as if it were a series, with the replica's name in one more label. The handles of streams count as retired, and Events and
// Rewrites do not report on them.

// divideForStreams splits the matchers of a selector. ofStreams gets the special matcher that asks for streams, and any matchers
// on the replica's name. ofSeries gets the rest.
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
				stream := s.stream(r)
				if state := sh.inMemory(stream.key); state != nil && !state.overlaps(sel.mint, sel.maxt) {
					continue
				}
				stream.lset = withReplica(s.lset, label, sh.replicas.names[r].name)
				stream.life, stream.place = s.life, s.place
				streams = append(streams, stream)
			}
		})
	}
	return streams, nil
}

// withReplica puts a replica's name in a label, after any value that the series has there itself.
func withReplica(lset labels.Labels, label, name string) labels.Labels {
	if name == "" {
		return lset
	}
	return labels.NewBuilder(lset).Set(label, batch.JoinNames(lset.Get(label), name)).Labels()
}
