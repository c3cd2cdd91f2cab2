package store

import (
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/head"
)

// placer defines series in a shard.
type placer struct {
	t  *testing.T
	sh *Shard
}

func newPlacer(t *testing.T) placer {
	sh, _ := seedShard(t)
	return placer{t, sh}
}

// born writes one sample of a series, in an entry of its own, and returns the series' place.
func (p placer) born(at int64, pairs ...string) head.Place {
	var (
		b   batch.Builder
		res batch.Result
	)
	b.Float(b.Define(labels.FromStrings(append([]string{"__name__", "m", "job", "j"}, pairs...)...)), at, 1)
	require.NoError(p.t, p.sh.Apply(cluster.Position{Epoch: 1, Index: p.sh.Position().Index + 1}, b.Append(nil), &res))
	return p.sh.live.byRef(res.Refs[0]).buffer.Place()
}

func TestASeriesJoinsThoseOfItsPodOrOfItsFirstScrape(t *testing.T) {
	p := newPlacer(t)
	first := p.born(1000, "instance", "ksm", "pod", "0")
	for i := 1; i < 20; i++ {
		want := head.Place{Strip: first.Strip + uint32(i/16), Lane: uint8(i % 16)}
		require.Equal(t, want, p.born(1000, "instance", "ksm", "pod", strconv.Itoa(i)))
	}
	later := p.born(2000, "instance", "ksm", "pod", "new")
	require.Equal(t, head.Place{Strip: first.Strip + 2}, later)
	require.Equal(t, head.Place{Strip: later.Strip, Lane: 1}, p.born(3000, "instance", "ksm", "pod", "new", "phase", "Failed"))
	require.Zero(t, p.born(2000, "instance", "other", "pod", "new").Lane)

	a := p.born(1000, "pod", "a")
	require.NotEqual(t, a.Strip, p.born(1000, "pod", "b").Strip)
	require.Equal(t, head.Place{Strip: a.Strip, Lane: 1}, p.born(1000, "pod", "a", "code", "500"))
}

func TestAStreamHasTheLaneOfItsSeries(t *testing.T) {
	p := newPlacer(t)
	a0 := p.born(1000, "instance", "i", "le", "0", batch.StreamLabel, "a")
	a1 := p.born(1000, "instance", "i", "le", "1", batch.StreamLabel, "a")
	b1 := p.born(1300, "instance", "i", "le", "1", batch.StreamLabel, "b")
	b0 := p.born(1300, "instance", "i", "le", "0", batch.StreamLabel, "b")
	require.NotEqual(t, a0.Strip, b0.Strip)
	require.Equal(t, []head.Place{{Strip: a0.Strip}, {Strip: a0.Strip, Lane: 1}, {Strip: b0.Strip}, {Strip: b0.Strip, Lane: 1}}, []head.Place{a0, a1, b0, b1})
}

func TestLanesSurviveACheckpoint(t *testing.T) {
	p := newPlacer(t)
	for sweep := range retireAfter + 1 {
		for i := range 40 {
			if sweep == 0 || i%3 > 0 {
				p.born(1000+int64(sweep), "instance", "i", "n", strconv.Itoa(i))
				p.born(1000+int64(sweep), "instance", "pair", "n", strconv.Itoa(i), batch.StreamLabel, "a")
			}
		}
		require.NoError(t, p.sh.Apply(cluster.Position{Epoch: 1, Index: p.sh.Position().Index + 1}, batch.Sweep(0), nil))
	}
	st, err := decodeState(p.sh.encoded(), nil)
	require.NoError(t, err)
	require.EqualValues(t, 3*26, st.live.series.Len())
	for slot, s := range p.sh.live.all {
		before, after := s.buffer.Place(), st.live.at(slot).buffer.Place()
		require.Equal(t, before.Lane, after.Lane)
		require.Equal(t, p.sh.arena.Live(p.sh.arena.ID(before.Strip)), st.arena.Live(st.arena.ID(after.Strip)))
		require.Equal(t, p.sh.arena.Odd(before.Strip), st.arena.Odd(after.Strip))
		require.Equal(t, slot, st.arena.Slot(after.Strip, int(after.Lane)))
	}
}
