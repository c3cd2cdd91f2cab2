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

// If the findings are made false, the entry deletes the other series. So it cannot have run the expression.
func TestAPreparedDeletionRunsNoSlowExpression(t *testing.T) {
	for spared, falsified := range map[string]bool{"y": false, "x": true} {
		sh, apply := loneShard(t)
		entry := withLongValues(apply)
		_, err := sh.PrepareDeletion(t.Context(), entry)
		require.NoError(t, err)
		for key, matched := range sh.store.findings.matched {
			sh.store.findings.matched[key] = matched != falsified
		}
		apply(entry)

		series, err := sh.Select(nil, nil, math.MinInt64, math.MaxInt64)
		require.NoError(t, err)
		var left []string
		for _, s := range series {
			left = append(left, s.Labels().Get("id"))
		}
		for s := range sh.Exemplars([][]*labels.Matcher{nil}, 0, 100) {
			left = append(left, "exemplar of "+s.Labels.Get("id"))
		}
		require.Equal(t, []string{spared, "exemplar of " + spared}, left)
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
	var f findings
	for i := range 3 * findingsPerDoubling {
		f.add([32]byte{byte(i), byte(i >> 8), byte(i >> 16)}, true, worthKeeping)
	}
	require.Len(t, f.matched, findingsPerDoubling)
	require.True(t, f.add([32]byte{31: 1}, true, 2*worthKeeping))
}

func TestKnownAnUnpreparedDeletionMatchesWhileItsShardWaits(t *testing.T) {
	sh, apply := loneShard(t)
	apply(withLongValues(apply))
	var broken error
	if n := len(sh.store.findings.matched); n > 0 {
		broken = fmt.Errorf("the entry ran a slow expression on %d values", n)
	}
	knownbug.Open(t, "slow-deletion-stalls-shard", broken)
}

func TestKnownADeletionWithManySelectorsMatchesWhileItsShardWaits(t *testing.T) {
	const series, selectors = 2000, 100
	sh, apply := loneShard(t)
	var b batch.Builder
	for i := range series {
		b.Float(b.Define(labels.FromStrings("__name__", "m", "path", fmt.Sprintf("/api/v2/shop/eu-west/users/%d/orders/%012x/items", i, i))), 15, 1)
	}
	apply(b.Append(nil))
	d := batch.Deletion{MaxT: 20}
	for i := range selectors {
		m := labels.MustNewMatcher(labels.MatchRegexp, "path", fmt.Sprintf(".*/(users?|accounts?)/0*%d([/?].*)?", series+i))
		d.Selectors = append(d.Selectors, []*labels.Matcher{m})
	}
	_, err := sh.PrepareDeletion(t.Context(), d.Append(nil))
	require.NoError(t, err)
	var broken error
	if left := series*selectors - len(sh.store.findings.matched); left > 0 {
		broken = fmt.Errorf("%d of %d matches are left to the entry", left, series*selectors)
	}
	knownbug.Open(t, "many-selectors-stall-shard", broken)
}
