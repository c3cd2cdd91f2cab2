package store_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/tenant"
)

func ofTenant(t *testing.T, id tenant.ID, pairs ...string) labels.Labels {
	stored, err := id.Store(labels.FromStrings(pairs...))
	require.NoError(t, err)
	return stored
}

func TestABoundarySelectsItsTenantsSeriesWhereverTheyAre(t *testing.T) {
	for _, writers := range [][]tenant.ID{{tenant.Default}, {"a"}, {tenant.Default, "a", "ab"}} {
		sh := storetest.New(t)
		series, pods := map[tenant.ID][]labels.Labels{}, map[tenant.ID][]string{}
		for _, id := range writers {
			for i := range 600 {
				pod := fmt.Sprint("p", id, i)
				lset := ofTenant(t, id, "__name__", fmt.Sprint("m", min(i%8, 3)), "pod", pod)
				sh.Append(lset, int64(1000+i), 1)
				series[id] = append(series[id], lset)
				pods[id] = append(pods[id], pod)
			}
		}
		for _, age := range []func(){func() {}, sh.RetireAll, sh.Flush} {
			age()
			for _, id := range []tenant.ID{tenant.Default, "a", "ab"} {
				boundary := []*labels.Matcher{id.Boundary()}
				found, err := sh.Select(nil, boundary, 0, 5000)
				require.NoError(t, err)
				var got []labels.Labels
				for _, s := range found {
					got = append(got, sh.Labels(s))
				}
				require.ElementsMatch(t, series[id], got)
				listing := store.ListValues("pod")
				require.NoError(t, sh.List(listing, boundary, 0, 5000))
				require.ElementsMatch(t, pods[id], listing.Sorted())
			}
		}
	}
}

func TestADeletionOutdatesNoOtherTenantsResults(t *testing.T) {
	sh := storetest.New(t)
	tenants := []tenant.ID{tenant.Default, "a", "b"}
	for _, id := range tenants {
		sh.AppendAll(ofTenant(t, id, "__name__", "g"), []int64{1, 2, 3, 4}, []float64{1, 2, 3, 4})
	}
	remove := func(at int64, ms ...*labels.Matcher) {
		sh.Entry((&batch.Deletion{Selectors: [][]*labels.Matcher{ms}, MinT: at, MaxT: at}).Append(nil))
	}
	outdated := func(since cluster.Position) (ids []tenant.ID) {
		for _, id := range tenants {
			metric, _ := id.StoredName("g")
			if _, known := sh.Oldest(metric, since); !known {
				ids = append(ids, id)
			}
		}
		return ids
	}
	first := sh.Position()
	remove(1, tenant.ID("a").Boundary())
	remove(2, tenant.ID("a").Boundary())
	require.Equal(t, []tenant.ID{"a"}, outdated(first))
	second := sh.Position()
	remove(1, tenant.Default.Boundary())
	require.Equal(t, []tenant.ID{tenant.Default}, outdated(second))
	require.Contains(t, outdated(first), tenant.ID("a"))
	third := sh.Position()
	remove(3)
	remove(4, tenant.Default.Boundary())
	require.Equal(t, tenants, outdated(third))
}

func TestADeletionPassesOnlyThoseOfOtherTenants(t *testing.T) {
	deletionOf := func(scope tenant.Scope) []byte {
		selectors, err := scope.SelectAny(nil)
		require.NoError(t, err)
		return (&batch.Deletion{Selectors: selectors, MaxT: 5}).Append(nil)
	}
	scopes := []tenant.Scope{tenant.Default.Scope(), "a", "b", tenant.All}
	for _, earlier := range scopes {
		sh := storetest.New(t)
		sh.Append(ofTenant(t, "a", "__name__", "g"), 1, 1)
		sh.Entry(batch.Stamp{}.Append(nil, deletionOf(earlier)))
		sh.Entry(batch.Stamp{Fence: sh.Fence()}.Append(nil, deletionOf("c")))
		for _, later := range scopes {
			fence, spared := sh.Spares(deletionOf(later), 0)
			require.Equal(t, earlier != later && earlier != tenant.All && later != tenant.All, spared, "%q after %q", later, earlier)
			require.Equal(t, spared, fence == sh.Fence())
		}
	}
}

func TestLongSelectorsBarOnlyTheirOwnTenant(t *testing.T) {
	deletionOf := func(id tenant.ID, pod string) []byte {
		selector := []*labels.Matcher{id.Boundary(), labels.MustNewMatcher(labels.MatchEqual, "pod", pod)}
		return (&batch.Deletion{Selectors: [][]*labels.Matcher{selector}, MaxT: 5}).Append(nil)
	}
	for selectorBytes, deletions := range map[int]int{100: 200, 5000: 2, 100_000: 3} {
		sh := storetest.New(t)
		sh.Append(ofTenant(t, "a", "__name__", "g"), 1, 1)
		passes := func(id tenant.ID) bool {
			whole := batch.Deletion{Selectors: [][]*labels.Matcher{{id.Boundary()}}, MaxT: 5}
			_, ok := sh.Spares(whole.Append(nil), 0)
			return ok
		}
		long := strings.Repeat("x", selectorBytes)
		for range deletions {
			sh.Entry(batch.Stamp{Fence: sh.Fence()}.Append(nil, deletionOf("b", long)))
		}
		require.True(t, passes("a"), selectorBytes)
		require.True(t, passes(tenant.Default), selectorBytes)
		require.False(t, passes("b"), selectorBytes)

		ofAll := batch.Deletion{Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "pod", long)}}, MaxT: 5}
		sh.Entry(batch.Stamp{Fence: sh.Fence()}.Append(nil, ofAll.Append(nil)))
		require.False(t, passes("a"), selectorBytes)
	}
}

func TestASeriesThatHasEndedCountsAgainstNoQuotaAfterARestart(t *testing.T) {
	sh, now := storetest.New(t), time.Now()
	times := []int64{now.UnixMilli() - 30_000, now.UnixMilli() - 15_000, now.UnixMilli()}
	sh.AppendAll(ofTenant(t, "a", "__name__", "g", "pod", "ended"), times, []float64{1, 1, math.Float64frombits(value.StaleNaN)})
	sh.AppendAll(ofTenant(t, "a", "__name__", "g", "pod", "running"), times, []float64{1, 1, 1})
	sh.Reopen()
	require.NoError(t, sh.RecallEndings(t.Context(), "a", now))
	var sizes []store.MetricSize
	sh.Weigh(func(s store.Scale) { sizes = slices.Collect(s.Metrics("a", 0)) })
	require.Len(t, sizes, 1)
	require.EqualValues(t, 2, sizes[0].Live)
	require.EqualValues(t, 1, sizes[0].Active)
}

func TestABacklogCountsOnlyAtItsOwnTime(t *testing.T) {
	sh, now := storetest.New(t), time.Now().UnixMilli()
	const minute = 60_000
	sh.AppendAll(ofTenant(t, "a", "__name__", "g", "pod", "old"), []int64{now - 60*minute, now - 59*minute}, []float64{1, 1})
	sh.AppendAll(ofTenant(t, "a", "__name__", "g", "pod", "slow"), []int64{now - 6*minute - 1000, now - minute}, []float64{1, 1})
	for at, want := range map[int64][2]int64{
		0: {1, 1}, math.MinInt64: {1, 2}, now - 61*minute: {0, 0}, now - 60*minute: {0, 1}, now - 44*minute: {0, 1}, now - 43*minute: {0, 0},
	} {
		sh.Weigh(func(s store.Scale) {
			size := slices.Collect(s.Metrics("a", at))[0]
			require.Equal(t, want, [2]int64{size.Active, size.Live}, "active and live at %d", at)
		})
	}
}

func TestATenantsBytesCountWhatIsInNoFileYet(t *testing.T) {
	sh := storetest.New(t)
	for i := range 1000 {
		sh.Append(ofTenant(t, "shop", "__name__", "m"), int64(i)*15_000, math.Sin(float64(i)))
	}
	bytes := func() (total int64) {
		sh.Weigh(func(s store.Scale) {
			for size := range s.Metrics("shop", 0) {
				total += size.Bytes
			}
		})
		return total
	}
	before := bytes()
	sh.Flush()
	require.InEpsilon(t, bytes(), before, 0.5)
}
