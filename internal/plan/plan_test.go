package plan

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/suite"
)

func firstVersion(t require.TestingT) (*Plan, Delta) {
	l := leaf.New(leaf.Leaf{Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")}, Series: "_", Reach: 300_000, Op: leaf.Sum})
	d := Empty().Next(1)
	d.Add(Empty(), l, Window{Step: 15_000, Span: 3600_000}, "asked for")
	d.Policy.Forbidden = []Forbid{{Leaf: l.Lift([]string{"pod"})}}
	p, err := Empty().Apply(d)
	require.NoError(t, err)
	return p, d
}

func TestApplyKeepsTheRulesOfVersions(t *testing.T) {
	p, first := firstVersion(t)
	with := func(p *Plan, changes ...Change) (*Plan, error) {
		d := p.Next(2)
		d.Changes = changes
		return p.Apply(d)
	}

	_, err := p.Apply(first)
	require.ErrorIs(t, err, ErrOrder)
	_, err = p.Apply(Delta{Version: 2})
	require.ErrorIs(t, err, ErrFork)
	_, err = with(p, Change{Kind: Drain, ID: 1}, Change{Kind: Delete, ID: 1})
	require.ErrorContains(t, err, "an earlier version must drain it")

	draining, err := with(p, Change{Kind: Drain, ID: 1})
	require.NoError(t, err)
	require.Equal(t, Active, p.Get(1).State, "the parent changed")
	deleted, err := with(draining, Change{Kind: Delete, ID: 1})
	require.NoError(t, err)
	require.Empty(t, deleted.All())
	_, err = with(deleted, first.Changes[0])
	require.ErrorContains(t, err, "unused id")
}

func TestEncodingKeepsAVersion(t *testing.T) {
	p, d := firstVersion(t)
	decoded, err := Decode(p.Encode())
	require.NoError(t, err)
	require.Equal(t, p.Encode(), decoded.Encode())
	require.Equal(t, "sum(m)", decoded.Get(1).Leaf.String())

	d, err = DecodeDelta(d.Encode())
	require.NoError(t, err)
	again, err := Empty().Apply(d)
	require.NoError(t, err)
	require.Equal(t, p.Hash(), again.Hash())
}

func TestAWindowReachesWhatItsPartsReach(t *testing.T) {
	window := rapid.Custom(func(t *rapid.T) Window {
		step := rapid.Int64Range(1, 4).Draw(t, "step") * 100_000
		return Window{
			Step: step, Phase: rapid.Int64Range(0, 3).Draw(t, "phase") * 100_000 % step,
			Span: rapid.Int64Range(1, 20).Draw(t, "span") * 100_000, Lag: rapid.Int64Range(0, 2).Draw(t, "lag") * 100_000,
		}
	})
	suite.Check(t, func(t *rapid.T) {
		outer, inner, now := window.Draw(t, "outer"), window.Draw(t, "inner"), rapid.Int64Range(0, 1e9).Draw(t, "now")
		if g := inner.Stored(now); g.N > 0 {
			require.True(t, inner.Reaches(g, now))
			require.True(t, !outer.Contains(inner) || outer.Reaches(g, now))
		}
	})
}

func FuzzDecode(f *testing.F) {
	p, d := firstVersion(f)
	f.Add(p.Encode())
	f.Add(d.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if p, err := Decode(b); err == nil {
			_, err = Decode(p.Encode())
			require.NoError(t, err)
		}
		if d, err := DecodeDelta(b); err == nil {
			_, _ = Empty().Apply(d) // it may refuse, but must not panic
		}
	})
}
