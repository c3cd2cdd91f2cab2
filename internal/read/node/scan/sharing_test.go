package scan_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/scan"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

const sharedSeries = 300

var sharingGrid = leaf.Grid{Start: epoch, Step: 15_000, N: 40}

func sharingLabels(i int) labels.Labels {
	return labels.FromStrings("__name__", "m", "job", "j", "instance", strconv.Itoa(i/4), "code", strconv.Itoa(i%4))
}

// sharingShard has retired series, and live ones in a file and in memory.
func sharingShard(t *testing.T, r *rand.Rand) *storetest.Shard {
	sh := storetest.New(t)
	for i := range sharedSeries {
		oracle.Write(sh, oracle.Random(r, sharingLabels(i), epoch, epoch+10*minute, oracle.Mix{Odd: true, Histograms: i%9 == 0}))
		if i == sharedSeries/3 {
			sh.RetireAll()
			sh.Flush()
		}
	}
	return sh
}

// panel is one scan in a shared scan.
type panel struct {
	*scan.Sharer
	leaf  *leaf.Leaf
	table *partial.Table
	given [][]store.Series // and not yet evaluated
}

func newPanel(cs *scan.Sharing, sh *store.Shard, l *leaf.Leaf) *panel {
	return &panel{Sharer: cs.Join(sh, l, sharingGrid, sched.Fresh, nil).Start(scan.Selection(sh, l, sharingGrid)), leaf: l, table: partial.New(l, sharingGrid)}
}

func panelLeaf(r *rand.Rand) *leaf.Leaf {
	ms := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m"), labels.MustNewMatcher(labels.MatchEqual, "job", "j")}
	if r.IntN(2) == 0 {
		ms = append(ms, labels.MustNewMatcher(labels.MatchNotEqual, "code", strconv.Itoa(r.IntN(4))))
	}
	return leafOf(leaf.Leaf{
		Matchers: ms, Series: "irate(_[W])", Reach: minute, Op: oracle.Pick(r, leaf.None, leaf.Count, leaf.Max), Grouping: oracle.Pick(r, []string{"code"}, []string{"instance"}),
	})
}

// advance takes a batch or evaluates one, and reports whether there is more to do.
func (p *panel) advance(ctx context.Context, r *rand.Rand, sh *store.Shard) (bool, error) {
	if len(p.given) == 0 || (len(p.given) < 3 && r.IntN(3) == 0) {
		series, err := p.Next(nil, 1+r.IntN(20))
		if len(series) > 0 {
			p.given = append(p.given, series)
		}
		return len(p.given) > 0, err
	}
	_, err := p.Series(ctx, p.table, sh, p.given[0], p.leaf, sharingGrid)
	p.given = p.given[1:]
	return true, err
}

func (p *panel) requireSameAsAlone(t *testing.T, sh *store.Shard) {
	alone := partial.New(p.leaf, sharingGrid)
	_, err := scan.Into(t.Context(), alone, sh, p.leaf, sharingGrid)
	require.NoError(t, err)
	want, err := alone.Finish()
	require.NoError(t, err)
	got, err := p.table.Finish()
	require.NoError(t, err)
	require.NoError(t, oracle.Diff(oracle.Answer{Matrix: got.Matrix}, oracle.Answer{Matrix: want.Matrix}, oracle.Tolerance{}), "%s", p.leaf)
	require.Len(t, got.Notes, len(want.Notes))
}

// Scans join, advance and give up in any order. Each must hold every write from before it joined, though the others have
// evaluated those series already.
func TestAScanThatSharesGivesWhatItWouldAlone(t *testing.T) {
	seeds(t, seedCount(8), func(t *testing.T, r *rand.Rand) {
		var (
			cs      scan.Sharing
			running []*panel
			checked int
		)
		sh, current := sharingShard(t, r), map[*panel]bool{}
		for checked < 12 {
			if len(running) < 4 && r.IntN(1+10*len(running)) == 0 {
				if r.IntN(3) == 0 {
					clear(current)
					sh.Write(func(b *batch.Builder) {
						for i := r.IntN(sharedSeries); i < sharedSeries; i += 1 + r.IntN(5) {
							b.Float(b.Define(sharingLabels(i)), epoch+r.Int64N(10*minute), r.Float64())
						}
					})
				}
				running = append(running, newPanel(&cs, sh.Shard, panelLeaf(r)))
				current[running[len(running)-1]] = true
			}
			i := r.IntN(len(running))
			p := running[i]
			more, err := p.advance(t.Context(), r, sh.Shard)
			require.NoError(t, err)
			if !more && current[p] {
				p.requireSameAsAlone(t, sh.Shard)
				checked++
			}
			if !more || r.IntN(300) == 0 {
				p.Leave()
				running = slices.Delete(running, i, i+1)
			}
		}
		require.Greater(t, cs.Shared.Load(), int64(sharedSeries))
	})
}

func TestScansThatStartTogetherEvaluateEachSeriesOnce(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	sh := storetest.New(t)
	for i := range sharedSeries {
		sh.AppendAll(sharingLabels(i), []int64{epoch, epoch + 9000}, []float64{1, float64(i)})
	}
	var cs scan.Sharing
	l := leafOf(leaf.Leaf{Series: "irate(_[W])", Reach: minute})
	panels := []*panel{newPanel(&cs, sh.Shard, l), newPanel(&cs, sh.Shard, l), newPanel(&cs, sh.Shard, l)}
	for more := true; more; {
		for _, p := range panels {
			series, err := p.Next(nil, 10)
			require.NoError(t, err)
			_, err = p.Series(t.Context(), p.table, sh.Shard, series, l, sharingGrid)
			require.NoError(t, err)
			more = len(series) > 0
		}
	}
	require.EqualValues(t, 2*sharedSeries, cs.Shared.Load())

	// On goroutines of their own, they are as right.
	var all sync.WaitGroup
	sh = sharingShard(t, r)
	for i := range panels {
		panels[i].Leave()
		panels[i] = newPanel(&cs, sh.Shard, panelLeaf(r))
	}
	for i, p := range panels {
		all.Go(func() {
			defer p.Leave()
			for r, more := rand.New(rand.NewPCG(uint64(i), 1)), true; more; {
				var err error
				if more, err = p.advance(t.Context(), r, sh.Shard); err != nil {
					t.Error(err)
				}
			}
		})
	}
	all.Wait()
	for _, p := range panels {
		p.requireSameAsAlone(t, sh.Shard)
	}
}
