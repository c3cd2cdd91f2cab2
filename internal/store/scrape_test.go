package store

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
)

// applyOneByOne is Apply for an entry of in-order floats, with put in the place of putScrapes. now is the other shard's clock.
func applyOneByOne(t *testing.T, sh *Shard, pos cluster.Position, entry []byte, now int64) {
	var (
		x   scratch
		res batch.Result
	)
	require.NoError(t, x.batch.Decode(entry))
	sh.history.Add(pos)
	sh.arrivals.now = now
	sh.define(&x, &res)
	sh.live.writes.Begin(pos.Index)
	for _, f := range x.batch.Floats {
		require.Zero(t, sh.put(res.Resolve(f.Ref), f.T, f.V, nil, &x.stored))
	}
	sh.endWrites()
	sh.recount(time.UnixMilli(now))
}

// A sibling takes over what noteAppend has done for the one before. All that depends on appends must come out as if it had not.
func TestScrapesLeaveAShardAsSingleSamplesDo(t *testing.T) {
	const sources, siblings, interval = 6, 20, 4000
	quick, _ := seedShard(t)
	slow, _ := seedShard(t)
	r := rand.New(rand.NewPCG(3, 4))
	var (
		refs [sources][siblings]batch.Ref
		at   [sources]int64
		res  batch.Result
	)
	for i := range at { // Some senders are timely, and others far behind.
		at[i] = time.Now().UnixMilli() - int64(i*i)*20_000
	}
	for round := range 240 {
		pos := cluster.Position{Epoch: 1, Index: quick.Position().Index + 1}
		if round%10 == 9 {
			require.NoError(t, quick.Apply(pos, batch.Sweep(0), nil))
			require.NoError(t, slow.Apply(pos, batch.Sweep(0), nil))
			continue
		}
		var (
			b       batch.Builder
			defined []*batch.Ref
		)
		for i := range refs {
			at[i] += interval
			if r.IntN(30) == 0 {
				at[i] -= interval / 2
			}
			for k := range refs[i] {
				away := k%5 < 2 && (round/40+i)%3 == 0 // for long enough to retire
				if away || r.IntN(50) == 0 {
					continue
				}
				ref := refs[i][k]
				if quick.live.byRef(ref) == nil {
					lset := labels.FromStrings("__name__", "m"+strconv.Itoa(i%2), "instance", strconv.Itoa(i), "le", strconv.Itoa(k))
					ref = b.Define(lset)
					defined = append(defined, &refs[i][k])
				} else if r.IntN(20) == 0 {
					quick.live.byRef(ref).traits |= isWatched
					slow.live.byRef(ref).traits |= isWatched
				}
				if ref.Provisional() && i%3 < 2 { // Its first sample comes later, with no define.
					continue
				}
				b.Float(ref, at[i], []float64{float64(round * k), r.Float64(), math.Float64frombits(value.StaleNaN)}[r.IntN(100)/49])
			}
		}
		require.NoError(t, quick.Apply(pos, b.Append(nil), &res))
		applyOneByOne(t, slow, pos, b.Append(nil), quick.arrivals.now)
		for i, ref := range res.Refs {
			*defined[i] = ref
		}
		requireSameAppends(t, slow, quick)
	}
	require.NotZero(t, quick.loggedEvents)
	require.NotEmpty(t, quick.arrivals.heard)
}

func TestRunsLeaveAShardAsSingleSamplesDo(t *testing.T) {
	const siblings, interval = 20, 4000
	quick, _ := seedShard(t)
	slow, _ := seedShard(t)
	r := rand.New(rand.NewPCG(5, 6))
	var at [siblings]int64
	for k := range at {
		at[k] = time.Now().UnixMilli() - 3600_000
	}
	for range 60 {
		var b batch.Builder
		for k := range at {
			ref := b.Define(labels.FromStrings("__name__", "m", "le", strconv.Itoa(k)))
			for range r.IntN(1 << r.IntN(10)) {
				at[k] += interval
				if r.IntN(100) == 0 {
					at[k] -= interval / 2
				}
				b.Float(ref, at[k], float64(r.IntN(1+k*k)))
			}
		}
		pos := cluster.Position{Epoch: 1, Index: quick.Position().Index + 1}
		require.NoError(t, quick.Apply(pos, b.Append(nil), nil))
		applyOneByOne(t, slow, pos, b.Append(nil), quick.arrivals.now)
		requireSameAppends(t, slow, quick)
		require.Equal(t, slow.unflushed, quick.unflushed)
	}
}

func requireSameAppends(t *testing.T, want, got *Shard) {
	require.Equal(t, want.live.writes, got.live.writes)
	require.Equal(t, want.rewrites, got.rewrites)
	require.Equal(t, want.arrivals.heard, got.arrivals.heard)
	require.Equal(t, want.loggedEvents, got.loggedEvents)
	var a, b Samples
	for slot, s := range want.live.all {
		other := got.live.at(slot)
		require.Equal(t, s.beat, other.beat)
		require.Equal(t, want.live.oldestAt(slot), got.live.oldestAt(slot))
		a.Reset()
		b.Reset()
		want.arena.Load(&s.buffer, s.newest-60_000, math.MaxInt64, &a)
		got.arena.Load(&other.buffer, s.newest-60_000, math.MaxInt64, &b)
		require.Len(t, b.T, len(a.T))
		for i := range a.T {
			if a.T[i] != b.T[i] || math.Float64bits(a.V[i]) != math.Float64bits(b.V[i]) {
				t.Fatalf("slot %d has %v at %v, and not %v at %v", slot, b.V, b.T, a.V, a.T)
			}
		}
	}
}
