package plan

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/suite"
)

func numbered(id ID) *leaf.Leaf {
	return leaf.New(leaf.Leaf{Series: "_", Op: leaf.Sum, Matchers: []*labels.Matcher{
		labels.MustNewMatcher(labels.MatchEqual, "__name__", fmt.Sprint("m", id%7)), labels.MustNewMatcher(labels.MatchEqual, "pod", fmt.Sprint(id)),
	}})
}

func lines(list []*Summary) (out []string) {
	for _, s := range list {
		out = append(out, fmt.Sprint(s.ID, s.Leaf.Key(), s.Window, s.Since, s.State, s.Changed, s.Pinned))
	}
	return out
}

// randomDelta changes a run of summaries and adds some. It does the same to a plain list.
func randomDelta(t *rapid.T, p *Plan, list []*Summary) (d Delta, next []*Summary) {
	d = p.Next(0)
	from, n, stride := rapid.IntRange(0, len(list)).Draw(t, "from"), rapid.IntRange(0, 400).Draw(t, "changes"), rapid.IntRange(1, 3).Draw(t, "stride")
	for i, old := range list {
		s := *old
		switch {
		case i < from || i >= from+n || i%stride != 0:
		case s.State == Draining:
			d.Changes = append(d.Changes, Change{Kind: Delete, ID: s.ID})
			continue
		default:
			d.Changes, s.State, s.Changed, s.Pinned = append(d.Changes, Change{Kind: Drain, ID: s.ID}), Draining, d.Version, false
		}
		next = append(next, &s)
	}
	for i := range ID(rapid.IntRange(0, 300).Draw(t, "adds")) {
		s := Summary{Leaf: numbered(p.NextID + i), Window: Window{Step: 1000, Span: 1000 * int64(i)}, Since: d.Version, Changed: d.Version, Pinned: i%5 == 0}
		s.ID = d.Add(p, s.Leaf, s.Window, "")
		if s.Pinned {
			d.Changes = append(d.Changes, Change{Kind: Pin, ID: s.ID})
		}
		next = append(next, &s)
	}
	return d, next
}

func TestPagesHoldWhatAListWould(t *testing.T) {
	suite.Check(t, func(t *rapid.T) {
		var list, before []*Summary
		opened, closed := Empty(), Empty() // as on a gateway, and as on a node
		sub := Subset{Metric: func(m string) bool { return m < "m3" }, Selector: func(_ string, ms []*labels.Matcher) bool { return !strings.Contains(fmt.Sprint(ms), "9") }}
		for range 6 {
			var d Delta
			d, list = randomDelta(t, closed, list)
			parent := closed
			skimmed, err := SkimDelta(d.Encode())
			require.NoError(t, err)
			closed, err = closed.Apply(skimmed)
			require.NoError(t, err)
			opened, err = opened.Apply(d)
			require.NoError(t, err)
			decoded, err := Decode(closed.Encode())
			require.NoError(t, err)

			require.Equal(t, lines(list), lines(opened.All()))
			require.Equal(t, lines(list), lines(decoded.All()))
			require.Equal(t, opened.Encode(), closed.Encode())
			require.NoError(t, closed.Extends(parent))
			wanted := slices.DeleteFunc(slices.Clone(list), func(s *Summary) bool { return !sub.Metric(s.Leaf.Metric()) || !sub.Selector("", s.Leaf.Equalities()) })
			require.Equal(t, lines(wanted), lines(sub.Of(closed)))
			for _, s := range slices.Concat(list, before) {
				require.Equal(t, lines(slices.DeleteFunc([]*Summary{opened.Get(s.ID)}, func(s *Summary) bool { return s == nil })), lines(slices.Collect(opened.Serving(s.Leaf))))
			}
			before = list
			var held []*Summary
			for id := range closed.NextID + 1 {
				if closed.Has(id) {
					held = append(held, opened.Get(id))
				}
			}
			require.Equal(t, lines(list), lines(held))
			require.False(t, slices.ContainsFunc(closed.pages, func(pg *page) bool { return pg.opened.Load() != nil }), "a node decoded a page for good")
		}
	})
}
