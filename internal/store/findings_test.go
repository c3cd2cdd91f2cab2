package store

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/exemplar"
	"harborline.example/tidemark/internal/knownbug"
)

// loneShard returns a new shard, and what applies its next entry.
func loneShard(t *testing.T) (*Shard, func(entry []byte)) {
	s, err := Open(t.TempDir(), Options{})
	require.NoError(t, err)
	t.Cleanup(func() { s.Close() })
	sh, err := s.Open(0)
	require.NoError(t, err)
	return sh, func(entry []byte) {
		require.NoError(t, sh.Apply(cluster.Position{Epoch: 1, Index: sh.Position().Index + 1}, entry, nil))
	}
}

// withLongValues writes the series x and y, with exemplars. It returns a deletion of x that is slow to match.
func withLongValues(apply func([]byte)) []byte {
	var b batch.Builder
	for _, id := range []string{"x", "y"} {
		lset := labels.FromStrings("__name__", "m", "id", id, "v", strings.Repeat("a", 2000)+id)
		b.Float(b.Define(lset), 15, 1)
		b.Exemplars(exemplar.Series{Labels: lset, Records: exemplar.Records{}.Append(exemplar.Exemplar{T: 15}, 0)})
	}
	apply(b.Append(nil))
	slow := labels.MustNewMatcher(labels.MatchRegexp, "v", "(.*a){4}[wx]")
	return (&batch.Deletion{Selectors: [][]*labels.Matcher{{slow}}, MinT: 10, MaxT: 20}).Append(nil)
}

func falsifyFindings(sh *Shard) {
	for _, r := range []*results{&sh.store.findings.verdicts, &sh.store.findings.matches} {
		for key, result := range r.byKey {
			r.byKey[key] = !result
		}
	}
}

// idsLeft returns the label id of each series that has samples, and then of each that has exemplars.
func idsLeft(t *testing.T, sh *Shard) (left []string) {
	series, err := sh.Select(nil, nil, math.MinInt64, math.MaxInt64)
	require.NoError(t, err)
	for _, s := range series {
		left = append(left, s.Labels().Get("id"))
	}
	for s := range sh.Exemplars([][]*labels.Matcher{nil}, 0, 100) {
		left = append(left, "exemplar of "+s.Labels.Get("id"))
	}
	return left
}

// If the findings are made false, the entry deletes the other series. So it cannot have run the expression.
func TestAPreparedDeletionRunsNoSlowExpression(t *testing.T) {
	for spared, falsified := range map[string]bool{"y": false, "x": true} {
		sh, apply := loneShard(t)
		entry := withLongValues(apply)
		_, err := sh.PrepareDeletion(t.Context(), entry)
		require.NoError(t, err)
		if falsified {
			falsifyFindings(sh)
		}
		apply(entry)
		require.Equal(t, []string{spared, "exemplar of " + spared}, idsLeft(t, sh))
	}
}

func TestADeletionStopsMatchingWhenItsClientLeaves(t *testing.T) {
	sh, apply := loneShard(t)
	withLongValues(apply)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	none := labels.MustNewMatcher(labels.MatchRegexp, "v", "(.*a){4}[bc]")
	_, err := sh.PrepareDeletion(ctx, (&batch.Deletion{Selectors: [][]*labels.Matcher{{none}}, MaxT: 20}).Append(nil))
	require.ErrorIs(t, err, context.Canceled)
}

func TestManyCheapFindingsLeaveRoomForCostlyOnes(t *testing.T) {
	var f results
	for i := range 3 * matchesPerDoubling {
		f.add(resultKey{byte(i), byte(i >> 8), byte(i >> 16)}, true, worthKeeping, matchesPerDoubling)
	}
	require.Len(t, f.byKey, matchesPerDoubling)
	require.True(t, f.add(resultKey{15: 1}, true, 2*worthKeeping, matchesPerDoubling))
}

func TestKnownAnUnpreparedDeletionMatchesWhileItsShardWaits(t *testing.T) {
	sh, apply := loneShard(t)
	apply(withLongValues(apply))
	var broken error
	if n := len(sh.store.findings.matches.byKey); n > 0 {
		broken = fmt.Errorf("the entry ran a slow expression on %d values", n)
	}
	knownbug.Open(t, "slow-deletion-stalls-shard", broken)
}

// With false findings the entry spares just what it selects. Only the series that is born after the preparation is matched by the entry.
func TestAPreparedDeletionWithManySelectorsMatchesOnlyNewSeries(t *testing.T) {
	const series, selectors = 2000, 100
	sh, apply := loneShard(t)
	write := func(from, to int) {
		var b batch.Builder
		for i := from; i < to; i++ {
			path := fmt.Sprintf("/api/v2/shop/eu-west/users/%d/orders/%012x/items", i, i)
			lset := labels.FromStrings("__name__", "m", "id", fmt.Sprint(i), "path", path)
			b.Float(b.Define(lset), 15, 1)
			b.Exemplars(exemplar.Series{Labels: lset, Records: exemplar.Records{}.Append(exemplar.Exemplar{T: 15}, 0)})
		}
		apply(b.Append(nil))
	}
	write(0, series)
	d := batch.Deletion{MaxT: 20}
	for i := range selectors {
		m := labels.MustNewMatcher(labels.MatchRegexp, "path", fmt.Sprintf(".*/(users?|accounts?)/0*%d([/?].*)?", series-1+2*i))
		d.Selectors = append(d.Selectors, []*labels.Matcher{m})
	}
	_, err := sh.PrepareDeletion(t.Context(), d.Append(nil))
	require.NoError(t, err)
	falsifyFindings(sh)
	write(series, series+2)
	apply(d.Append(nil))
	require.ElementsMatch(t, []string{"1999", "2000", "exemplar of 1999", "exemplar of 2000"}, idsLeft(t, sh))
}

func TestAPreparationThatIsCutShortLeavesNoVerdict(t *testing.T) {
	sh, apply := loneShard(t)
	entry := withLongValues(apply)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := sh.PrepareDeletion(ctx, entry)
	require.ErrorIs(t, err, context.Canceled)
	apply(entry)
	require.Equal(t, []string{"y", "exemplar of y"}, idsLeft(t, sh))
}
