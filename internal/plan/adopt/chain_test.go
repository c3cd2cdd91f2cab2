package adopt

import (
	"errors"
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
)

// extend returns c after one more version, which adds summaries of metrics with this name.
func extend(t testing.TB, c Chain, name string, adds int) Chain {
	d := c.Head.Next(0)
	for i := range adds {
		m := labels.MustNewMatcher(labels.MatchEqual, "__name__", fmt.Sprint(name, i))
		l := leaf.New(leaf.Leaf{Matchers: []*labels.Matcher{m}, Series: "rate(_[1m])", Reach: 60_000, Op: leaf.Sum, Grouping: []string{"service"}})
		d.Add(c.Head, l, plan.Window{Step: 15_000, Span: 3_600_000}, "")
	}
	c, err := c.Apply(Update{Deltas: [][]byte{d.Encode()}})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func grow(t testing.TB, c Chain, name string, versions int) Chain {
	for range versions {
		c = extend(t, c, name, 1)
	}
	return c
}

func TestChainTakesVersionsInOrder(t *testing.T) {
	one := grow(t, NewChain(plan.Empty()), "a", 1)
	near, far := grow(t, one, "a", 2), grow(t, one, "a", maxDeltas+1)
	if _, err := one.Apply(near.Since(2)); !errors.Is(err, plan.ErrOrder) {
		t.Errorf("a gap: %v", err)
	}
	if u := near.Since(1); u.Whole != nil || len(u.Deltas) != 2 || far.Since(1).Whole == nil {
		t.Error("a member that is near should get deltas, and one that is far a whole plan")
	}
	for _, source := range []Chain{near, far} {
		for _, from := range []uint64{0, 1} {
			if got, err := one.Apply(source.Since(from)); err != nil || got.Head.Hash() != source.Head.Hash() {
				t.Errorf("from %d to %d: %v", from, source.Head.Version, err)
			}
		}
		if got, err := source.Apply(Update{Whole: one.Head.Encode()}); err != nil || got.Head != source.Head {
			t.Errorf("an older plan replaced a newer one: %v", err)
		}
	}
}

func TestAMemberThatLacksSeveralLargeVersionsGetsDeltas(t *testing.T) {
	first := grow(t, NewChain(plan.Empty()), "a", 1)
	last := first
	for i := range 10 {
		last = extend(t, last, fmt.Sprint("a_metric_with_a_name_of_the_usual_length_", i), 5000)
	}
	u := last.Since(1)
	size := 0
	for _, raw := range u.Deltas {
		size += len(raw)
	}
	if size <= maxDeltaBytes || last.Exceeds(1, size) || !last.Exceeds(1, size-1) {
		t.Errorf("%d deltas of %d bytes", len(u.Deltas), size)
	}
	if got, err := first.Apply(u); err != nil || got.Head.Hash() != last.Head.Hash() {
		t.Errorf("they lead to another plan: %v", err)
	}
}

func TestChainRefusesForks(t *testing.T) {
	trunk := grow(t, NewChain(plan.Empty()), "a", 2)
	ours := grow(t, trunk, "ours", 1)
	for name, theirs := range map[string]Chain{
		"deltas":                grow(t, trunk, "theirs", 3),
		"whole, id redefined":   NewChain(grow(t, trunk, "theirs", 3).Head),
		"whole, id added later": NewChain(grow(t, extend(t, trunk, "", 0), "ours", 2).Head),
		"whole, ids rewound":    NewChain(extend(t, extend(t, trunk, "", 0), "", 0).Head),
	} {
		if got, err := ours.Apply(theirs.Since(3)); !errors.Is(err, plan.ErrFork) || got.Head != ours.Head {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// BenchmarkAdopt takes a version that adds 100 summaries to 50,000, as a delta and as a whole plan.
func BenchmarkAdopt(b *testing.B) {
	old := extend(b, NewChain(plan.Empty()), "metric", 50_000)
	next := extend(b, old, "other", 100)
	for name, u := range map[string]Update{"delta": next.Since(1), "whole": {Whole: next.Head.Encode()}} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := old.Apply(u); err != nil {
					b.Fatal(err)
				}
			}
			size := len(u.Whole)
			for _, d := range u.Deltas {
				size += len(d)
			}
			b.ReportMetric(float64(size), "bytes")
		})
	}
}
