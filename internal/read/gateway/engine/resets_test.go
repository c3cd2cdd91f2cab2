package engine_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/engine"
)

// resettingPods has more raw samples than a gateway of 1 MiB holds. The pods of one wave reset together.
func resettingPods(t *testing.T) *world {
	w := newWorld(t, small)
	w.now.Store(noon)
	const before, after = `{{count:9 sum:9 buckets:[9]}}`, `{{count:1 sum:1 buckets:[1]}}`
	for pod := range 100 {
		w.load(noon-20*minute, fmt.Sprintf(`h{pod="%d",wave="%d"} %sx%d %sx20`, pod, pod%9, before, 60+pod%9, after))
		w.load(noon-20*minute, fmt.Sprintf(`steady{pod="%d"} %sx80`, pod, before))
		if pod > 0 {
			w.load(noon-20*minute, fmt.Sprintf(`gap{pod="%d"} %sx80`, pod, before))
		}
	}
	w.load(noon-20*minute, fmt.Sprintf(`gap{pod="0"} %sx30 _x28 %sx20`, before, after))
	return w
}

func TestALargeSumOfCountersHasTheWarningAboutResets(t *testing.T) {
	g := resettingPods(t).gateway(engine.Config{Memory: 1 << 20})
	for query, warns := range map[string]bool{
		`histogram_count(sum(h))`:                                      true,
		`histogram_sum(sum(h)) / histogram_count(avg((-h offset 1m)))`: true,
		`histogram_count(sum without (pod, wave) (h @ end()))`:         false,
		`histogram_count(sum by (wave) (h))`:                           false,
		`histogram_count(sum by (wave) (sum_over_time(h[1m])))`:        true,
		`histogram_count(sum(last_over_time(h[1m])))`:                  true,
		`histogram_count(sum(gap))`:                                    true,
		`histogram_count(sum(steady))`:                                 false,
		`histogram_count(sum(steady) + sum(steady offset 1m))`:         false,
	} {
		for _, step := range []int64{15 * second, 4 * minute, 330 * second} {
			res := g.check(engine.Request{Query: query, Start: noon - 10*minute, End: noon, Step: step})
			require.False(t, res.Unsure(), query)
			if step == 15*second {
				require.True(t, res.Lenient(), query)
				require.Equal(t, warns, len(res.Warnings) > 0, query)
			}
		}
	}
}
