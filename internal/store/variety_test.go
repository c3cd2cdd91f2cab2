package store_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// A matcher that every series passes takes the slow way.
func TestListingAllSeriesEqualsListingThoseThatMatchAnything(t *testing.T) {
	r, st := rand.New(rand.NewPCG(1, 0)), storetest.NewStore(t)
	var shards []*storetest.Shard
	for id := range cluster.ShardID(6) {
		shards = append(shards, storetest.Open(t, st, id))
	}
	anything := []*labels.Matcher{labels.MustNewMatcher(labels.MatchNotEqual, "absent", "x")}
	for now := range int64(1500) {
		sh := shards[r.IntN(len(shards))]
		sh.Append(labels.FromStrings("__name__", fmt.Sprint("m", now/40+r.Int64N(5)), []string{"pod", fmt.Sprint("l", now/50)}[r.IntN(2)], fmt.Sprint(now/10+r.Int64N(9))), now, 1)
		if r.IntN(30) == 0 {
			sh.Sweep(0)
		}
		mint := now - r.Int64N(200)
		maxt := mint + r.Int64N(200)
		for _, empty := range []func() *store.Listing{
			store.ListNames, func() *store.Listing { return store.ListValues("pod") }, func() *store.Listing { return store.ListValues("__name__") },
		} {
			want, got := empty(), empty()
			forks := []*store.Listing{got, got.Fork()}
			for _, sh := range shards {
				require.NoError(t, sh.List(want, anything, mint, maxt))
				require.NoError(t, sh.List(forks[r.IntN(2)], nil, mint, maxt))
			}
			got.Absorb(forks[1])
			require.Equal(t, want.Sorted(), got.Sorted())
		}
	}
}
