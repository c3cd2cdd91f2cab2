package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func splitShape() Shape {
	byLabels := SplitOf("job2", "instance2", 5)
	byLabels.ByLabels = true
	return Shape{Bands: 4, Rows: 8, Splits: []Split{SplitOf("job0", "instance0", 16), SplitOf("", "instance1", 3), byLabels}}
}

func seriesOfM(pairs ...string) labels.Labels {
	return labels.FromStrings(append(pairs, "__name__", "m")...)
}

func equalities(pairs ...string) (ms []*labels.Matcher) {
	for pair := range slices.Chunk(pairs, 2) {
		ms = append(ms, labels.MustNewMatcher(labels.MatchEqual, pair[0], pair[1]))
	}
	return ms
}

func TestSelectorsAndHintsAskTheCellOfEverySeriesThatTheyMatch(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	shape := splitShape()
	for range 5000 {
		var pairs []string
		var ms []*labels.Matcher
		for _, name := range []string{"job", "instance", "pod", "code"} {
			value := ""
			if rng.IntN(4) > 0 {
				value = fmt.Sprint(name, rng.IntN(3))
				pairs = append(pairs, name, value)
			}
			switch rng.IntN(4) {
			case 0:
				ms = append(ms, equalities(name, value)...)
			case 1:
				ms = append(ms, labels.MustNewMatcher(labels.MatchRegexp, name, value+"|other"))
			case 2:
				ms = append(ms, labels.MustNewMatcher(labels.MatchNotEqual, name, "other"))
			}
		}
		ls := seriesOfM(pairs...)
		cells := shape.CellsFor("m", ms)
		require.Contains(t, cells, shape.CellOf(ls), "%v by %v", ls, ms)
		require.IsIncreasing(t, cells)
		for _, pod := range NewsOf(ls) {
			require.Contains(t, shape.CellsOfPod("m", pod), shape.CellOf(ls), "%v by %v", ls, pod)
		}
	}
}

func TestOneFilterAsksFewCells(t *testing.T) {
	shape := splitShape()
	asked := func(pairs ...string) int { return len(shape.CellsFor("m", equalities(pairs...))) }
	require.Equal(t, shape.Cells(), asked())
	require.Equal(t, 8, asked("job", "api"))
	require.Equal(t, 4, asked("instance", "host"))
	require.Equal(t, 1, asked("job", "api", "instance", "host"))
	require.Equal(t, 1+16, asked("job", "job0", "instance", "instance0"))
	require.Equal(t, 1+1, asked("job", "job0", "instance", "instance0", "pod", "p"))
}

func TestAShapeKeepsTogetherWhatBelongsTogether(t *testing.T) {
	shape := splitShape()
	together := func(base []string, others ...[]string) {
		for _, other := range others {
			ls := seriesOfM(slices.Concat(base, other)...)
			require.Equal(t, shape.CellOf(seriesOfM(base...)), shape.CellOf(ls), ls)
		}
	}
	for i := range 100 {
		id := fmt.Sprint(i)
		together([]string{"job", "api", "instance", id}, []string{"pod", id}, []string{"code", id})
		together([]string{"instance", id}, []string{"pod", id}, []string{"code", id})
		together([]string{"job", "job0", "instance", "instance0", "pod", id}, []string{"container", id})
		together([]string{"code", id}, []string{"le", "1"}, []string{StreamLabel, "a"}, []string{ProcessLabel, "2026-01-01T00:00:00Z"})
	}
}

func TestAShapeSpreadsEvenly(t *testing.T) {
	for name, c := range map[string]struct {
		cells  int
		series func(id string) labels.Labels
	}{
		"many jobs":       {32, func(id string) labels.Labels { return seriesOfM("job", id, "instance", id) }},
		"one job":         {8, func(id string) labels.Labels { return seriesOfM("job", "api", "instance", id) }},
		"no job":          {32, func(id string) labels.Labels { return seriesOfM("instance", id) }},
		"no source":       {32, func(id string) labels.Labels { return seriesOfM("code", id) }},
		"one huge source": {16, func(id string) labels.Labels { return seriesOfM("job", "job0", "instance", "instance0", "pod", id) }},
		"and no pods":     {16, func(id string) labels.Labels { return seriesOfM("job", "job0", "instance", "instance0", "code", id) }},
		"or one pod": {5, func(id string) labels.Labels {
			return seriesOfM("job", "job2", "instance", "instance2", "pod", "p", "code", id)
		}},
	} {
		const perCell = 1000
		counts := map[int]int{}
		for i := range perCell * c.cells {
			counts[splitShape().CellOf(c.series(fmt.Sprint(i)))]++
		}
		require.Len(t, counts, c.cells, name)
		for _, count := range counts {
			require.InEpsilon(t, perCell, count, 0.15, name)
		}
	}
}

func TestUnusableShapesAreRefused(t *testing.T) {
	require.NoError(t, splitShape().Validate())
	for _, shape := range []Shape{
		{},
		{Bands: -1, Rows: -1},
		{Bands: 1 << 10, Rows: 1 << 10},
		{Bands: 1, Rows: 1, Splits: []Split{SplitOf("j", "i", 0)}},
		{Bands: 1, Rows: 1, Splits: []Split{SplitOf("j", "", 2)}},
		{Bands: 1, Rows: 1, Splits: []Split{SplitOf("j", "i", 2), SplitOf("j", "i", 3)}},
	} {
		require.Error(t, shape.Validate(), "%+v", shape)
	}
}
