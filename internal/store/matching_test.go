package store_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// withPaths has n series of g with long paths. Those whose number is a multiple of 10 end in a digit.
func withPaths(t *testing.T, n int) *storetest.Shard {
	sh := storetest.New(t)
	for i := range n {
		path := strings.Repeat("abcde", 30) + string(rune('a'+i%26)) + string(rune('a'+i/26%26)) + string(rune('a'+i/676))
		if i%10 == 0 {
			path += "7"
		}
		sh.Append(labels.FromStrings("__name__", "g", "i", fmt.Sprint(i), "path", path), 1000, 1)
	}
	return sh
}

func onPath(expr string) []*labels.Matcher {
	return []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "g"), labels.MustNewMatcher(labels.MatchRegexp, "path", expr)}
}

func TestASlowMatcherLetsWritesInAndCanBeStopped(t *testing.T) {
	sh, ms, stops := withPaths(t, 300), onPath(`([a-z]*x?){1000}[0-6]+`), 0
	write := func() error {
		sh.Append(labels.FromStrings("__name__", "other"), int64(2000+stops), 1) // It would wait for ever under the read lock.
		stops++
		if stops%5 == 0 {
			return context.Canceled
		}
		return nil
	}
	for range 3 { // live, in limbo and in a file
		_, err := sh.Selection(ms, 0, math.MaxInt64).NextWith(nil, 10, write)
		require.ErrorIs(t, err, context.Canceled)
		require.ErrorIs(t, sh.List(store.ListNames().Pausing(write), ms, 0, math.MaxInt64), context.Canceled)
		sh.RetireAll()
		if stops > 10 {
			sh.Flush()
		}
	}
}

func TestASelectionCanBeStoppedWithinOneLongMatch(t *testing.T) {
	sh := withPaths(t, 0)
	for _, end := range []string{"7", "8"} {
		sh.Append(labels.FromStrings("__name__", "g", "path", strings.Repeat("x", 3000)+end), 1000, 1)
	}
	ms := append(onPath(`([a-z]*x?){900}[0-8]+`), onPath(`([a-y]*x?){900}[0-7]+`)[1])
	slices := 0
	found, err := sh.Selection(ms, 0, math.MaxInt64).NextWith(nil, 10, func() error {
		slices++
		return nil
	})
	require.NoError(t, err)
	require.Len(t, found, 1)
	require.True(t, strings.HasSuffix(found[0].Labels().Get("path"), "7"))
	require.Greater(t, slices, 10, "there are only four matches, of over ten million steps each")
}

func TestMatchersOutsideTheLockSelectTheSame(t *testing.T) {
	sh := withPaths(t, 1000)
	many := onPath(".*7")
	for i := range 40 {
		many = append(many, labels.MustNewMatcher(labels.MatchNotEqual, fmt.Sprint("l", i), "x"))
	}
	var want []string
	for i := 0; i < 1000; i += 10 {
		want = append(want, fmt.Sprint(i))
	}
	slices.Sort(want)
	for _, next := range []func(){sh.RetireAll, sh.Flush, func() {}} {
		for _, ms := range [][]*labels.Matcher{onPath(".*7"), onPath(`[a-z]{0,200}7`), onPath(`[a-z]+(|xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx)7`), many} {
			var got []string
			sel := sh.Selection(ms, 0, 5000).ForOneRead([]string{"i"})
			for {
				some, err := sel.NextWith(nil, 7, func() error { return nil })
				require.NoError(t, err)
				if len(some) == 0 {
					break
				}
				for _, s := range some {
					got = append(got, sh.Labels(s).Get("i"))
				}
			}
			require.ElementsMatch(t, want, got)
			listed := store.ListValues("i")
			require.NoError(t, sh.List(listed, ms, 0, 5000))
			require.Equal(t, want, listed.Sorted())
		}
		next()
	}
}
