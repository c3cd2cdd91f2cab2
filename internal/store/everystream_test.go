package store_test

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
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

func TestALookUpOfStreamsListsOnlyThoseWithSamples(t *testing.T) {
	sh := storetest.New(t)
	send := func(job, replica string, at int64) {
		sh.Send(storetest.Request{Samples: []storetest.Sample{{Labels: labels.FromStrings("__name__", "m", "job", job), Replica: replica, T: at, V: 1}}})
	}
	send("named later", "", 1000)
	for _, at := range []int64{5000, 9000} {
		send("alone", "", at)
		send("named later", "a", at)
		send("pair", "a", at)
		send("pair", "b", at-3000)
	}
	jobsOf := func(replica string, from int64) []string {
		l, every := store.ListValues("job"), batch.EveryReplica()
		require.NoError(t, sh.List(l, []*labels.Matcher{every, labels.MustNewMatcher(labels.MatchEqual, every.Value, replica)}, from, 10_000))
		return l.Sorted()
	}
	for _, next := range []func(){func() {}, sh.Flush, sh.RetireAll, sh.Flush} {
		next()
		require.Equal(t, []string{"alone", "named later"}, jobsOf("", 0))
		require.Equal(t, []string{"alone"}, jobsOf("", 2000))
		require.Equal(t, []string{"named later", "pair"}, jobsOf("a", 0))
		require.Equal(t, []string{"pair"}, jobsOf("b", 6000))
		require.Empty(t, jobsOf("b", 7000))
	}
}
