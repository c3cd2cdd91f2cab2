package store_test

import (
	"math"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/suite"
)

// Samples come late, twice, with other values, below the floor and for retired series. Later, a pair begins to write.
func TestEntriesThatAreAppliedTogetherStoreWhatTheyDoOneByOne(t *testing.T) {
	const series, rounds = 1500, 24
	rng := suite.Rand(t)
	single, together := storetest.New(t), storetest.New(t)
	both := []*storetest.Shard{single, together}
	all := []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "pod", ".+")}
	var refs []batch.Ref
	define := func(at int64, more ...string) {
		var b batch.Builder
		for i := range series {
			name := "m" + strconv.Itoa(i/8%3)
			b.Float(b.Define(labels.FromStrings(append(more, "__name__", name, "pod", strconv.Itoa(i/8), "le", strconv.Itoa(i%8))...)), at, 0)
		}
		for _, sh := range both {
			refs = append(refs[:min(len(refs), series)], sh.Entry(b.Append(nil)).Refs...)
		}
	}
	define(1000)
	merged := 0
	for round := range int64(rounds) {
		now := 60_000 * (round + 1)
		var entries [][]byte
		for range 2 + rng.IntN(20) {
			var p batch.Packer
			for range 1 + rng.IntN(200) {
				f := batch.Float{Ref: refs[rng.IntN(len(refs)-int(round)*20)], T: now - int64(rng.IntN(10)/7*rng.IntN(9))*30_000, V: float64(rng.IntN(3))}
				p.Floats([]batch.Float{f})
			}
			entries = append(entries, batch.Stamp{}.Append(nil, p.Append(nil)))
			require.True(t, batch.IsPlainFloats(entries[len(entries)-1]))
		}
		before := single.Position()
		for _, entry := range entries {
			single.Entry(entry)
		}
		ok, err := together.ApplyTogether(single.Position(), entries)
		require.NoError(t, err)
		if ok {
			merged++
		} else {
			require.Equal(t, before, together.Position())
			for _, entry := range entries {
				together.Entry(entry)
			}
		}
		since := cluster.Position{Epoch: before.Epoch, Index: before.Index + uint64(rng.IntN(len(entries)))}
		require.LessOrEqual(t, together.WrittenSince(all, since, math.MaxInt64), now)
		for _, sh := range both {
			if round%7 == 6 {
				sh.Sweep(now - 200_000)
				sh.Flush()
			}
		}
		if round == rounds*2/3 {
			define(now, batch.StreamLabel, "a")
		}
		require.Equal(t, samplesOf(t, single.Shard, all), samplesOf(t, together.Shard, all), "round %d", round)
	}
	require.Equal(t, rounds*2/3+1, merged)
}

func samplesOf(t *testing.T, sh *store.Shard, ms []*labels.Matcher) map[string][2][]uint64 {
	found, err := sh.Select(nil, ms, 0, math.MaxInt64)
	require.NoError(t, err)
	got := map[string][2][]uint64{}
	for _, s := range found {
		var samples store.Samples
		require.NoError(t, sh.Load(s, 0, math.MaxInt64, &samples))
		var bits [2][]uint64
		for i, at := range samples.T {
			bits = [2][]uint64{append(bits[0], uint64(at)), append(bits[1], math.Float64bits(samples.V[i]))}
		}
		if len(samples.T) > 0 {
			got[s.Labels().String()] = bits
		}
	}
	return got
}
