package keys

import (
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/suite"
)

// Members of two releases must agree on keys, or every series would travel with its labels.
func TestTheKeyOfASeriesIsPartOfTheFormat(t *testing.T) {
	key := NewHasher("secret").Labels(labels.FromStrings("__name__", "up", "job", "api")).Series()
	require.Equal(t, batch.SeriesKey{Short: 0x10ab8a02, Tail: 0x405708c99de933f7}, key)
}

func TestLabelsThatSwapTheirPartsHaveOtherKeys(t *testing.T) {
	h, long := NewHasher("secret"), "0123456789abcdef0123456789"
	require.NotEqual(t,
		h.Labels(labels.FromStrings("a", long+"x", "b", long+"y")),
		h.Labels(labels.FromStrings("a", long+"y", "b", long+"x")))
	require.NotEqual(t, h.Labels(labels.FromStrings("ab", "c")), h.Labels(labels.FromStrings("a", "bc")))
}

func TestATableAgreesWithAMap(t *testing.T) {
	r := suite.Rand(t)
	for _, shortOf := range []func() uint32{
		func() uint32 { return max(r.Uint32(), 1) },
		func() uint32 { return 1<<32 - 1 - r.Uint32N(40) }, // which all run over the end
		func() uint32 { return 1 + r.Uint32N(300)<<23 },
	} {
		var table Table
		want := map[batch.SeriesKey]batch.Ref{}
		for round := range uint32(60) {
			var some []batch.KnownSeries
			for i := range r.Uint32N(400) {
				s := batch.KnownSeries{Key: batch.SeriesKey{Short: shortOf(), Tail: r.Uint64N(8) << 40}, Ref: batch.MakeRef(i, round)}
				some, want[s.Key] = append(some, s), s.Ref
			}
			table.Learn(some)
			if round%20 == 19 {
				isRetired := func(ref batch.Ref) bool { return ref.Slot()%4 != round/20 }
				for range 3 { // A series that moves up may be passed over once.
					table.Prune(func(refs []batch.Ref) []batch.Ref {
						return slices.DeleteFunc(refs, func(ref batch.Ref) bool { return !isRetired(ref) })
					})
				}
				for key, ref := range want {
					if isRetired(ref) {
						delete(want, key)
					}
				}
				require.LessOrEqual(t, table.homes, 2*len(want)+2)
			}
			require.Equal(t, len(want), table.Len())
			for key, ref := range want {
				isIt := func(c cell) bool { return c.tail() == key.Tail && c.ref() == ref }
				require.True(t, slices.ContainsFunc(table.findLocked(key.Short), isIt))
			}
		}
	}
}

func FuzzResolve(f *testing.F) {
	var b batch.Builder
	b.Float(batch.KeyedRef(7, 0), 1, 2)
	b.Float(b.Define(labels.FromStrings("__name__", "m")), 1, 2)
	known := []batch.KnownSeries{{Key: batch.SeriesKey{Short: 7, Tail: 9}, Ref: 5}}
	keys := batch.Keys{Checks: []uint64{Term(9, 0, 0)}, Lessons: []batch.Lesson{{Series: known}}}
	f.Add(keys.Append(batch.Frame{{Data: b.Append(nil)}}.Append(nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var frame batch.Frame
		var table Table
		keys, err := frame.DecodeKeyed(data)
		if err != nil || keys == nil {
			return
		}
		for _, lesson := range keys.Lessons {
			table.Learn(lesson.Series)
		}
		entries, err := new(Resolver).Resolve(frame, keys, func(int) *Table { return &table })
		if err == nil {
			require.Len(t, entries, len(frame))
		}
	})
}
