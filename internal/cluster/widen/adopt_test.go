package widen

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

// loseTails puts some shards back to any earlier states.
func (l *logs) loseTails(rng *rand.Rand) {
	for shard := range cluster.ShardID(len(l.states)) {
		earlier := []State{{}}
		for _, e := range l.entries {
			if e.shard == shard {
				earlier = append(earlier, e.state)
			}
		}
		if rng.IntN(2) == 0 {
			l.states[shard] = earlier[rng.IntN(len(earlier))]
		}
	}
}

func (l *logs) adopt(shard cluster.ShardID) {
	for _, e := range l.states[shard].Adoptions(shard, l.published) {
		l.append(shard, e)
	}
}

func TestShardsThatHaveLostStepsCatchUpWithTheDirectory(t *testing.T) {
	for seed := range uint64(2000) {
		rng := rand.New(rand.NewPCG(seed, 1))
		l := newLogs(t)
		for range 1 + seed%3 {
			l.move()
		}
		l.published = l.directory()
		grid, route := l.published.GridOf("m"), l.published.Route(nil)
		l.loseTails(rng)
		var haveCopies []cluster.ShardID
		for _, shard := range grid.Shards {
			if m := l.states[shard].get("m"); versionOf(m.grid) == grid.Version || leadsTo(m.move, grid.Version) {
				haveCopies = append(haveCopies, shard)
			}
		}

		l.entries = nil
		for range 3 {
			for _, i := range rng.Perm(len(l.states)) {
				shard := cluster.ShardID(i)
				l.adopt(shard)
				isOutside := !slices.Contains(grid.Shards, shard)
				if hasAnyState := !l.states[shard].IsZero(); isOutside && hasAnyState {
					require.NotEqual(t, Proceed, l.states[shard].AdmitDefine("m", nil).Verdict, "seed %d: a stale gateway can write", seed)
				}
				l.drive(shard, InquireEvery, noStop)
			}
		}

		l.requireNoMoves()
		for _, e := range l.entries {
			if slices.Contains(haveCopies, e.shard) {
				require.Equal(t, NoEffect, e.effect, "seed %d: step %v takes a shard's copy", seed, e.entry.Step)
			}
		}
		for _, shard := range route.Shards {
			want := Admission{}
			if !slices.Contains(grid.Shards, shard) {
				want.Hidden = []string{"m"}
			}
			require.Equal(t, want, l.states[shard].AdmitDeletion(nil, route.Pins(shard)), "seed %d", seed)
			require.Empty(t, l.states[shard].Adoptions(shard, l.published))
		}
		for _, shard := range cluster.NewDirectory(l.layout).Route(named("m")).Shards {
			require.Equal(t, Redirect, l.states[shard].AdmitDefine("m", nil).Verdict, "seed %d", seed)
		}
	}
}

func TestAMoveWithoutALossNeedsAdoptionsOnlyOfItsLastSources(t *testing.T) {
	l := newLogs(t)
	m := l.plan()
	l.drive(m.Coordinator(), 0, Release)
	l.append(m.Sources[0], m.entry(Release))
	for shard := range cluster.ShardID(len(l.states)) {
		adoptions := l.states[shard].Adoptions(shard, l.directory())
		require.Equal(t, shard == m.Sources[1], len(adoptions) > 0)
		for _, e := range adoptions {
			requireEncodes(t, e, ReadEntry)
		}
	}
}

func TestANodeRedirectsAReadThatIsBehindItsMap(t *testing.T) {
	l := newLogs(t)
	m := l.move()
	d := l.directory()
	require.Equal(t, []*Grid{m.To}, Outdated(d, nil, named("other"), named("m.*")))
	require.Empty(t, Outdated(d, nil, named("other")))
	require.Empty(t, Outdated(d, d.Route(nil).Pins(0), nil))
}

func TestWritesAreNotFrozenUntilEveryTargetIsWarm(t *testing.T) {
	l := newLogs(t)
	m := l.plan()
	d := NewDriver(m.Coordinator())
	for rounds := 0; rounds < 5; {
		copies := 0
		calls := d.Calls(l.states[m.Coordinator()], l.published, 0)
		for _, c := range calls {
			require.NotEqual(t, Freeze, c.Entry.Step)
			result := l.serve(c)
			result.Pending = c.Action == Warm && c.Shard == m.To.Shards[1]
			d.Done(c, result)
			if c.Action == Copy {
				copies++
			}
		}
		if calls[0].Action == Warm {
			require.Equal(t, len(m.Sources)*len(m.To.Shards), copies, "the copy goes on meanwhile")
			rounds++
		}
	}
}

func TestRequestsToCopyEncode(t *testing.T) {
	m := newLogs(t).plan()
	targets := []Progress{{Cell: 2, Cursor: Cursor{Index: 7, Epoch: 2, Before: -5, Part: 9}}, {Failed: true}}
	requireEncodes(t, CopyRequest{Move: m, Source: 1, Targets: targets}, ReadCopyRequest)
	requireEncodes(t, CopyReply(targets), ReadCopyReply)

	r := wire.NewReader(CopyRequest{Move: m, Targets: []Progress{{Cell: 3}}}.Append(nil))
	ReadCopyRequest(r)
	require.ErrorIs(t, r.Err(), wire.ErrMalformed)
}
