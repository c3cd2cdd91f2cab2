package store_test

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestGuessedMarkersAreStreamsButNoReplicas(t *testing.T) {
	sh := storetest.New(t)
	all := []string{"a", batch.EndedStream, batch.RenamedStream, batch.RefutedStream}
	for _, name := range all {
		sh.Send(storetest.Request{Samples: []storetest.Sample{{Labels: named("m"), Replica: name, T: 1000, V: staleMarker}}})
	}
	namesFor := func(every *labels.Matcher) (names []string) {
		found, err := sh.Select(nil, []*labels.Matcher{every}, math.MinInt64, math.MaxInt64)
		require.NoError(t, err)
		for _, s := range found {
			if name := s.Labels().Get(every.Value); name != "" {
				names = append(names, name)
			}
		}
		return names
	}
	require.Equal(t, []string{"a"}, namesFor(batch.EveryReplica()))
	require.ElementsMatch(t, all, namesFor(batch.EveryStream()))
}
