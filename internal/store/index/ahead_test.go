package index

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/labelpool"
)

// countingSource counts the series and the label sets that an index looks at.
type countingSource struct {
	*model
	series, sets int
}

func (s *countingSource) Members(dst []Member, slots []uint32) []Member {
	s.series += len(slots)
	return s.model.Members(dst, slots)
}

func (s *countingSource) Get(r labelpool.Ref, label string) string {
	s.sets++
	return s.model.Get(r, label)
}

func TestALargeIndexIsBuiltInStepsWhileSeriesComeAndGo(t *testing.T) {
	for seed := range uint64(3) {
		rng := rand.New(rand.NewPCG(seed, 1))
		var m Metric
		src := &countingSource{model: new(model)}
		add := func(n int) {
			for range n {
				strip := max(len(src.strips)-rng.IntN(5), 0)
				if strip < len(src.strips) && (len(src.strips[strip]) == lane.Count || src.live[strip] == 0) {
					strip = len(src.strips)
				}
				m.Add(src.add(strip, labels.FromStrings("pod", fmt.Sprint(strip), "team", fmt.Sprint(strip%7), "le", fmt.Sprint(rng.IntN(40)))))
			}
		}
		steps := 0
		underLock := func(f func()) {
			src.series, src.sets = 0, 0
			f()
			require.LessOrEqual(t, src.series, stepSeries)
			require.LessOrEqual(t, src.sets, 3*stepRows)
			add(rng.IntN(20))
			for range 20 {
				src.live[rng.IntN(len(src.live))] &= lane.Mask(rng.Uint32())
			}
			src.removeEnded(&m)
			steps++
			if seed == 2 && steps == 3 {
				m.Reset()
			}
		}
		ms := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "team", "3"), labels.MustNewMatcher(labels.MatchNotEqual, "le", "5")}
		for _, more := range []int{2*stepSeries + 100, stepSeries + 100} {
			add(more)
			ts := Trials{Reading: underLock}
			for isPending := true; isPending; {
				ts.Run(func() bool { return false })
				underLock(func() { m.Select(nil, ms, src, &ts) })
				isPending = ts.Pending()
			}
			require.Positive(t, ts.Built())
			want := slices.DeleteFunc(slices.Clone(m.Slots), func(slot uint32) bool { return !labels.Selector(ms).Matches(src.lsets[slot]) })
			checkSelect(t, &m, src.model, ms, []string{"le"}, want, fmt.Sprint("seed ", seed))
		}
	}
}
