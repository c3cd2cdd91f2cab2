package suspect

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/wire"
)

const hour = int64(time.Hour / time.Millisecond)

func selectorOf(lset labels.Labels) (selector []*labels.Matcher) {
	lset.Range(func(l labels.Label) {
		selector = append(selector, labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value))
	})
	return selector
}

// The series pass the bounds on senders, values and spans.
func TestATableIsBoundedAndNeverNarrowerThanTheTruth(t *testing.T) {
	type suspicion struct {
		lset labels.Labels
		at   int64
	}
	rng := rand.New(rand.NewPCG(1, 2))
	var table Table
	var added []suspicion
	for range 3000 {
		s := suspicion{at: rng.Int64N(100 * hour)}
		s.lset = labels.FromStrings("__name__", fmt.Sprint("m", rng.IntN(2)), "instance", fmt.Sprint(rng.IntN(100)),
			fmt.Sprint("k", rng.IntN(2)), fmt.Sprint(rng.IntN(50)))
		table.Add(s.lset, s.at)
		added = append(added, s)
	}
	require.Len(t, table.records, 2*maxSenders)
	require.Equal(t, table, ReadTable(wire.NewReader(table.Append(nil))))

	all := List(nil).With(table.Find(nil, nil, math.MinInt64, math.MaxInt64)...)
	require.Len(t, all, maxListed)
	require.Equal(t, all, ReadList(wire.NewReader(all.Append(nil))))
	for _, s := range added {
		require.NotEmpty(t, table.Find(nil, selectorOf(s.lset), s.at, s.at), s)
		require.NotEmpty(t, all.Matching(selectorOf(s.lset)), s)
	}
}

func TestASuspicionGoesWithItsSamples(t *testing.T) {
	lset := labels.FromStrings("__name__", "m", "job", "api")
	var table Table
	table.Add(lset, hour)
	table.Add(lset, 3*hour)
	saved := table.Clone()

	table.Expire(2 * hour)
	require.Empty(t, table.Find(nil, nil, 0, 2*hour))
	table.Delete(selectorOf(labels.FromStrings("job", "other")), 0, 4*hour)
	require.Len(t, table.Find(nil, nil, 0, 4*hour), 1)
	table.Delete(selectorOf(lset), 0, 4*hour)
	require.Empty(t, table.records)
	require.Len(t, saved.Find(nil, nil, 0, 2*hour), 1)
}

func TestAWarningNamesOneSender(t *testing.T) {
	var table Table
	warning := func() string { return List(nil).With(table.Find(nil, nil, 0, 0)...).Warning() }
	table.Add(labels.FromStrings("__name__", "m", "job", "api", "instance", "b"), 0)
	require.Contains(t, warning(), `m{job="api", instance="b"}, so`)
	table.Add(labels.FromStrings("__name__", "m", "job", "api", "instance", "a"), 0)
	require.Contains(t, warning(), `m{job="api", instance="a"} and others, so`)
}

// Each series that is added may copy the whole record, so its size is also the work for each.
func TestARecordOfManyLabelNamesIsBoundedAndMatchesThemAll(t *testing.T) {
	var (
		table Table
		list  List
	)
	for i := range 2000 {
		lset := labels.FromStrings("__name__", "m", "job", "api", fmt.Sprint("user_", i), "1")
		table.Add(lset, 0)
		list = list.With(Finding{Metric: "m", Series: GroupOf(lset)})
	}
	require.Less(t, len(table.Append(nil)), 200)
	require.Less(t, len(list.Append(nil)), 200)
	require.NotContains(t, list.Warning(), "and others")
	table = ReadTable(wire.NewReader(table.Append(nil)))
	for i := range 2000 {
		require.Len(t, table.Find(nil, []*labels.Matcher{{Name: fmt.Sprint("user_", i), Value: "1"}}, 0, 0), 1)
	}
	require.Empty(t, table.Find(nil, []*labels.Matcher{{Name: "job", Value: "web"}}, 0, 0))
}
