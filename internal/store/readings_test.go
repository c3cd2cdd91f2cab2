package store

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
)

// Release 0.6.0 also takes aa, and a copy that it keeps must stay like the others.
func TestADeletionReadsItsExpressionAsItsEntrySays(t *testing.T) {
	odd := labels.MustNewMatcher(labels.MatchRegexp, "id", "([Aa]|A|A[Aa])|db[^/]+")
	for asPrometheus, spared := range map[bool][]string{true: {"aa", "b"}, false: {"b"}} {
		for _, isPrepared := range []bool{false, true} {
			sh, apply := loneShard(t)
			var b batch.Builder
			for _, id := range []string{"A", "a", "aa", "b", "db1"} {
				b.Float(b.Define(labels.FromStrings("__name__", "m", "id", id)), 15, 1)
			}
			apply(b.Append(nil))
			d := batch.Deletion{Selectors: [][]*labels.Matcher{{odd}}, MinT: 10, MaxT: 20}
			for _, d.AsPrometheus = range []bool{!asPrometheus, asPrometheus} {
				if isPrepared {
					_, err := sh.PrepareDeletion(t.Context(), d.Append(nil))
					require.NoError(t, err)
				}
			}
			apply(d.Append(nil))
			require.ElementsMatch(t, spared, idsLeft(t, sh))
		}
	}
}
