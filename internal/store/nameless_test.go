package store_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/tenant"
)

// Two tenants have the same pods. Slots and strips pass between them, and to a pair's streams, while the indexes last.
func TestSelectorsWithNoNameAgreeWithEachSeriesWhilePodsComeAndGo(t *testing.T) {
	rng := suite.Rand(t)
	sh := storetest.New(t)
	tenants := []tenant.ID{tenant.Default, "shop"}
	type written struct {
		lset           labels.Labels
		oldest, newest int64
	}
	all := map[string]*written{}
	for round := range int64(40) {
		now := 1000 * round
		var scrape []labels.Labels
		for pod := 3 * round; pod < 3*round+25; pod++ {
			for metric := range 40 {
				for code := range 1 + metric%3 {
					name := []string{"", "__tenant__/shop/"}[(pod+int64(metric))%2] + fmt.Sprint("m", metric+int(pod%2)*40)
					b := labels.NewBuilder(labels.FromStrings("__name__", name, "job", fmt.Sprint("j", pod%5), "instance", fmt.Sprint(pod%7)))
					scrape = append(scrape, b.Set("pod", fmt.Sprint("p", pod)).Set("code", []string{"", "200", "500"}[code]).Labels())
				}
			}
		}
		rng.Shuffle(len(scrape), func(i, j int) { scrape[i], scrape[j] = scrape[j], scrape[i] })
		sh.Write(func(b *batch.Builder) {
			for _, lset := range scrape {
				b.Float(b.Define(lset), now, 1)
			}
		})
		paired := labels.FromStrings("__name__", "paired", "job", "j0", "pod", fmt.Sprint("p", 3*round))
		sh.Send(storetest.Request{Samples: []storetest.Sample{{Labels: paired, Replica: "a", T: now, V: 1}}})
		for _, lset := range append(scrape, paired) {
			if all[lset.String()] == nil {
				all[lset.String()] = &written{lset: lset, oldest: now}
			}
			all[lset.String()].newest = now
		}
		sh.Sweep(math.MinInt64)
		if round%9 == 8 {
			sh.Flush()
		}
		for range 12 {
			ms := []*labels.Matcher{tenants[rng.IntN(2)].Boundary()}
			choices := []*labels.Matcher{
				labels.MustNewMatcher(labels.MatchEqual, "pod", fmt.Sprint("p", 3*round+rng.Int64N(45)-20)),
				labels.MustNewMatcher(labels.MatchRegexp, "job", "j1|j2"),
				labels.MustNewMatcher(labels.MatchEqual, "code", []string{"", "500"}[rng.IntN(2)]),
				labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".*m1.*"),
				labels.MustNewMatcher(labels.MatchRegexp, "pod", "p.*3"),
			}
			for range rng.IntN(3) {
				ms = append(ms, choices[rng.IntN(len(choices))])
			}
			mint := []int64{0, now}[rng.IntN(2)]
			label := []string{"pod", "code", "__name__"}[rng.IntN(3)]
			var want, got []string
			wantNames, wantValues := map[string]bool{}, map[string]bool{}
			for key, s := range all {
				if labels.Selector(ms).Matches(s.lset) && s.newest >= mint {
					want = append(want, key)
					wantValues[s.lset.Get(label)] = true
					s.lset.Range(func(l labels.Label) { wantNames[l.Name] = true })
				}
			}
			delete(wantValues, "")
			found, err := sh.Select(nil, ms, mint, now)
			require.NoError(t, err)
			for _, s := range found {
				got = append(got, sh.Labels(s).String())
			}
			slices.Sort(want)
			slices.Sort(got)
			require.Equal(t, want, got, "%v in round %d", ms, round)
			names, values := store.ListNames(), store.ListValues(label)
			require.NoError(t, sh.List(names, ms, mint, now))
			require.NoError(t, sh.List(values, ms, mint, now))
			require.Equal(t, slices.Sorted(maps.Keys(wantNames)), names.Sorted(), "%v in round %d", ms, round)
			require.Equal(t, slices.Sorted(maps.Keys(wantValues)), values.Sorted(), "%s of %v in round %d", label, ms, round)
		}
	}
}

func TestALookUpCostsTheSameInAFleetTenTimesAsLarge(t *testing.T) {
	job := labels.MustNewMatcher(labels.MatchEqual, "job", "job7")
	work := func(f *podFleet) (counts []int) {
		for _, ms := range [][]*labels.Matcher{nil, {job}, {job, labels.MustNewMatcher(labels.MatchEqual, "__name__", "cpu")}} {
			for _, l := range []*store.Listing{store.ListNames(), store.ListValues("instance")} {
				require.NoError(t, f.List(l, ms, 0, 2000))
				require.NotEmpty(t, l.Sorted())
				counts = append(counts, l.Work())
			}
		}
		return counts
	}
	require.Equal(t, work(newPodFleet(t, 200)), work(newPodFleet(t, 2000)))
}

func TestALargeShardIsIndexedInStepsWhileSeriesComeAndGo(t *testing.T) {
	sh := storetest.New(t)
	now, pods := time.Now().UnixMilli(), 0
	add := func(n int) {
		sh.Write(func(b *batch.Builder) {
			for end := pods + n; pods < end; pods++ {
				b.Float(b.Define(labels.FromStrings("__name__", "up", "pod", strconv.Itoa(pods), "team", strconv.Itoa(pods%100))), now, 1)
			}
		})
	}
	add(40_000)
	sh.Sweep(math.MinInt64)
	sh.Sweep(math.MinInt64)
	add(40_000)
	selectors := [][]*labels.Matcher{
		{labels.MustNewMatcher(labels.MatchEqual, "team", "7")},
		{labels.MustNewMatcher(labels.MatchRegexp, "team", "7|x.+")},
		{labels.MustNewMatcher(labels.MatchEqual, "__name__", "up"), labels.MustNewMatcher(labels.MatchEqual, "team", "7")},
	}
	var readers sync.WaitGroup
	selectAtLeast := func(want int) {
		for _, ms := range selectors {
			readers.Go(func() {
				found, err := sh.Select(nil, ms, 0, now)
				assert.NoError(t, err)
				assert.GreaterOrEqual(t, len(found), want, ms)
				assert.LessOrEqual(t, len(found), 850, ms)
			})
		}
	}
	selectAtLeast(800)
	for i := range 50 {
		add(100)
		if i == 25 {
			sh.Sweep(math.MinInt64) // which retires the first half
		}
	}
	readers.Wait()
	selectAtLeast(850)
	readers.Wait()
}
