package index

import (
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/pattern"
)

const podsOfService = 3

// newMesh indexes a service mesh's histogram. Each strip has buckets of both directions, so a workload's name is in variants.
// The pods of a service have the same pattern, and were born far apart.
func newMesh(services int) (*Metric, *model) {
	m, src := new(Metric), new(model)
	for pod := range podsOfService * services {
		service := fmt.Sprint("service-", pod%services)
		for i := range lane.Count {
			reporter, from, to := "destination", "peer", service
			if i >= lane.Count/2 {
				reporter, from, to = "source", service, "peer"
			}
			lset := labels.FromStrings("pod", fmt.Sprint(pod), "le", fmt.Sprint(i%4), "reporter", reporter, "from", from, "to", to)
			m.Add(src.add(pod, lset))
		}
	}
	return m, src
}

func outOfService(service int) []*labels.Matcher {
	return []*labels.Matcher{
		labels.MustNewMatcher(labels.MatchEqual, "reporter", "source"),
		labels.MustNewMatcher(labels.MatchEqual, "from", fmt.Sprint("service-", service)),
	}
}

// Select runs under the lock that writes wait for, and every query of a mesh's dashboards goes to all its shards.
func TestSelectingOneServiceOfAMeshLooksOnlyAtItsRows(t *testing.T) {
	for _, services := range []int{100, 1000} {
		m, src := newMesh(services)
		ms := outOfService(7)
		var ts Trials
		m.Select(nil, ms, src, &ts)
		require.LessOrEqual(t, ts.Work, 5*podsOfService, "of %d services", services)

		want := slices.DeleteFunc(slices.Clone(m.Slots), func(slot uint32) bool { return !labels.Selector(ms).Matches(src.lsets[slot]) })
		require.Len(t, want, podsOfService*lane.Count/2)
		checkSelect(t, m, src, ms, []string{"le"}, want, "a mesh")
	}
}

// A stream selects each of its pages so. If that looked at all values, a large metric would take the square of its size.
func TestSelectingBetweenBoundsLooksOnlyAtTheirValues(t *testing.T) {
	const wanted = 100
	for _, series := range []int{5000, 50_000} {
		m, src := new(Metric), new(model)
		id := func(i int) string { return fmt.Sprintf("é%06d", i) }
		for i := range series {
			m.Add(src.add(i, labels.FromStrings("id", id(i*7919%series), "job", "api")))
		}
		ms := []*labels.Matcher{
			labels.MustNewMatcher(labels.MatchEqual, "job", "api"),
			labels.MustNewMatcher(labels.MatchRegexp, "id", "é00.*"),
			pattern.Between("id", pattern.Bounds{Low: id(1950), High: id(1950 + wanted - 1)}),
		}
		var ts Trials
		for attempt := 0; attempt == 0 || ts.Pending(); attempt++ { // The first attempts sort the values.
			ts.Run(func() bool { return false })
			ts.Work = 0
			ts.Begin(false)
			m.Select(nil, ms, src, &ts)
		}
		require.LessOrEqual(t, ts.Work, 6*wanted, "of %d series", series)

		want := slices.DeleteFunc(slices.Clone(m.Slots), func(slot uint32) bool { return !labels.Selector(ms).Matches(src.lsets[slot]) })
		require.Len(t, want, wanted)
		checkSelect(t, m, src, ms, []string{"job"}, want, "bounds")
	}
}

func BenchmarkSelectingOneServiceOfAMesh(b *testing.B) {
	const services = 170_000 // four million series
	m, src := newMesh(services)
	hits, _, _ := m.Select(nil, outOfService(0), src, nil)
	for i := 0; b.Loop(); i++ {
		hits, _, _ = m.Select(hits[:0], outOfService(i%services), src, nil)
	}
}
