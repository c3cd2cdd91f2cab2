package plan_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
)

// Release 0.2.0 let such a leaf into the plan.
func TestAPlanWithHugeExpressionsLoadsWithoutCompilingThem(t *testing.T) {
	huge := leaf.Leaf{Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "g")}, Series: "_", Reach: 300_000, Op: leaf.Sum}
	for i := range 4 {
		huge.Matchers = append(huge.Matchers, &labels.Matcher{Type: labels.MatchNotRegexp, Name: fmt.Sprint("l", i), Value: fmt.Sprintf("(?:%d%s){1000}", i, strings.Repeat(".", 600))})
	}
	d := plan.Empty().Next(0)
	id := d.Add(plan.Empty(), leaf.New(huge), plan.Window{}, "")
	stored, err := plan.Empty().Apply(d)
	require.NoError(t, err)

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	delta, err := plan.DecodeDelta(d.Encode())
	require.NoError(t, err)
	replayed, err := plan.Empty().Apply(delta)
	require.NoError(t, err)
	loaded, err := plan.Decode(stored.Encode())
	require.NoError(t, err)
	l := loaded.Get(id).Leaf
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(20<<20))

	require.Equal(t, stored.Hash(), replayed.Hash())
	require.Equal(t, stored.Encode(), loaded.Encode())
	require.True(t, l.TooLarge())
	require.Empty(t, loaded.Candidates(l, leaf.Instant(0), 0))
}

// No member compiles a leaf to decode it, so a bad regular expression shows only later.
func TestASkimmedLeafThatCannotBeCompiledServesNothing(t *testing.T) {
	good := leaf.New(leaf.Leaf{Series: "_", Op: leaf.Sum, Matchers: []*labels.Matcher{
		labels.MustNewMatcher(labels.MatchEqual, "__name__", "g"), labels.MustNewMatcher(labels.MatchRegexp, "job", "(a.*)"),
	}})
	d := plan.Empty().Next(0)
	id := d.Add(plan.Empty(), good, plan.Window{}, "")
	bad := []byte(strings.Replace(string(d.Encode()), "(a.*)", "(a.*(", 1))

	decoded, err := plan.DecodeDelta(bad)
	require.NoError(t, err)
	require.True(t, decoded.Changes[0].Leaf.TooLarge())
	skimmed, err := plan.SkimDelta(bad)
	require.NoError(t, err)
	p, err := plan.Empty().Apply(skimmed)
	require.NoError(t, err)
	l := p.Get(id).Leaf
	_, serves := l.Serves(l)
	require.False(t, serves)
	require.Equal(t, "g", l.Metric())
}

// A member does all this in its heartbeat's loop, or before it serves.
func TestAPlanIsAppliedAndLoadedWithoutCompiling(t *testing.T) {
	d := plan.Empty().Next(0)
	var ids []plan.ID
	for i := range 12 {
		costly := &labels.Matcher{Type: labels.MatchRegexp, Name: "a", Value: fmt.Sprintf("plan%d(?i)%s", i, strings.Repeat("[C-\U0001e941]", 30))}
		l := leaf.Leaf{Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "g"), costly}, Series: "_", Op: leaf.Sum}
		ids = append(ids, d.Add(plan.Empty(), leaf.New(l), plan.Window{}, ""))
	}
	delta, err := plan.SkimDelta(d.Encode())
	require.NoError(t, err)
	applied, err := plan.Empty().Apply(delta)
	require.NoError(t, err)
	loaded, err := plan.Decode(applied.Encode())
	require.NoError(t, err)
	for _, id := range ids {
		for _, p := range []*plan.Plan{applied, loaded} {
			l := p.Get(id).Leaf
			require.Contains(t, l.String(), "(?i)")
			require.False(t, l.TooLarge() || l.Slow())
			require.True(t, pattern.IsCostly(l.Matchers))
		}
	}
}
