package summary

import (
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/suite"
)

func parseFilter(tb testing.TB, text string) []*labels.Matcher {
	ms, err := parser.NewParser(parser.Options{}).ParseMetricSelector("{" + text + "}")
	require.NoError(tb, err)
	return ms
}

// podFleet has services of three pods with two series each. Each service has one pod that has retired.
type podFleet struct {
	*world
	services int
	first    []int // the number of each service's oldest live pod
}

func podSeries(service, pod int, code string) labels.Labels {
	return named("m", "cluster", fmt.Sprint("c", service%2), "namespace", fmt.Sprint("team", service/2), "job", fmt.Sprint("svc", service),
		"pod", fmt.Sprintf("svc%d-%d", service, pod), "code", code)
}

func newPodFleet(tb testing.TB, services int) *podFleet {
	f := &podFleet{world: newWorld(tb, 1, Config{}), services: services, first: make([]int, services)}
	for range 3 {
		f.scrape()
	}
	for service := range services {
		f.replacePod(service)
	}
	for range 22 {
		f.scrape()
	}
	return f
}

func (f *podFleet) scrape() {
	f.clock.Add(minute)
	for service, first := range f.first {
		for pod := first; pod < first+3; pod++ {
			f.write(podSeries(service, pod, "200"), f.now(), float64(f.now()-epoch))
			f.write(podSeries(service, pod, "500"), f.now(), float64(f.now()-epoch)/float64(pod+2))
		}
	}
	f.sweep(never)
}

func (f *podFleet) replacePod(service int) {
	for _, code := range []string{"200", "500"} {
		f.write(podSeries(service, f.first[service], code), f.now()+second, stale())
	}
	f.first[service]++
}

func TestAReadOfOneServiceDoesNoMoreWorkInAFleetTenTimesAsLarge(t *testing.T) {
	increase := overTime("increase(_[1h])", hour, leaf.Sum)
	byPod := filtered(increase, []string{"cluster", "code", "job", "namespace", "pod"})
	summaries := map[string]*leaf.Leaf{"by pod": byPod, "by series": overTime("increase(_[1h])", hour, leaf.None)}
	filters := []string{
		`job="svc3"`,
		`job="svc3",code=~"5.."`,
		`job=~"svc3|svc4"`,
		`cluster="c1",job="svc3",pod!=""`,
		`namespace="team1",pod=~"svc3-.*"`,
		`cluster="c1",pod=~"svc3-[^-]+"`,
		`code="500",pod=~".*c3-.*"`,
		`job="absent"`,
	}
	work := func(services int) map[string]int64 {
		f, counts := newPodFleet(t, services), map[string]int64{}
		for name, l := range summaries {
			id := f.add(l, plan.Window{Step: minute, Span: 10 * minute})
			f.settle()
			for _, filter := range filters {
				for kind, g := range map[string]leaf.Grid{"instant": leaf.Instant(f.now() + 1), "range": f.last(10*minute, minute)} {
					q := filtered(increase, []string{"pod"}, parseFilter(t, filter)...)
					f.served(id, q, g)
					before := f.examined.Load()
					a := f.read(id, q, g)
					counts[fmt.Sprintf("%s of {%s} from a summary %s", kind, filter, name)] = f.examined.Load() - before + a.cost.Series
				}
			}
		}
		require.Len(t, f.parts()[0].retired.list, 2*services)
		return counts
	}
	small, large := work(20), work(200)
	for read, n := range small {
		require.LessOrEqual(t, large[read], n+n/10, read)
	}
}

func TestTheIndexesOfAPartFollowItsSeries(t *testing.T) {
	r := suite.Rand(t)
	f := newPodFleet(t, 12)
	plain := overTime("increase(_[10m])", 10*minute, leaf.Sum)
	id := f.add(filtered(plain, []string{"cluster", "code", "job", "namespace", "pod"}), plan.Window{})
	f.settle()
	mostGroups := 0
	for range 60 {
		f.replacePod(r.IntN(f.services))
		f.replacePod(r.IntN(f.services))
		f.scrape()
		if service := r.IntN(f.services); r.IntN(3) == 0 { // A pod that had gone sends a late sample, or comes back.
			f.write(podSeries(service, r.IntN(f.first[service]), "200"), f.now()-r.Int64N(5*minute), 1)
		}
		f.settle()
		mostGroups = max(mostGroups, len(f.parts()[0].groups))
		for range 4 {
			var filter []*labels.Matcher
			for range 1 + r.IntN(3) {
				n := r.IntN(f.services)
				filter = append(filter, parseFilter(t, oracle.Pick(r,
					fmt.Sprintf(`job="svc%d"`, n), fmt.Sprintf(`job!="svc%d"`, n), fmt.Sprintf(`job=~"svc%d|svc1|svc1"`, n),
					fmt.Sprintf(`pod=~"svc%d-.*"`, n), fmt.Sprintf(`pod!~"svc%d-.*"`, n), fmt.Sprintf(`pod=~".*-%d"`, n),
					fmt.Sprintf(`pod=~"(?i)SVC%d.*"`, n), `pod=~"svc1.?-[13579]"`, `code=~"5.."`, `cluster="c0"`, `namespace=~"|team2"`))...)
			}
			filter = slices.CompactFunc(filter, func(a, b *labels.Matcher) bool { return a.String() == b.String() })
			f.served(id, filtered(plain, []string{"pod"}, filter...), leaf.Instant(f.now()))
		}
	}
	require.Less(t, mostGroups, 2*(4*f.services+60), "groups have expired, so the others were numbered anew")
}

// BenchmarkOneService reads service after service from one shared summary, in a fleet and in one ten times as large.
func BenchmarkOneService(b *testing.B) {
	rate := overTime("rate(_[5m])", 5*minute, leaf.Sum)
	for _, services := range []int{2000, 20_000} {
		f := newPodFleet(b, services)
		for name, filter := range map[string]string{"job": `job="svc%[1]d",code=~"5.."`, "pod": `namespace="team%[2]d",pod=~"svc%[1]d-.*"`} {
			id := f.add(filtered(rate, []string{"code", name, "namespace"}), plan.Window{})
			f.settle()
			var queries []*leaf.Leaf
			for i := range 2000 {
				service := i * 7919 % services
				queries = append(queries, filtered(rate, nil, parseFilter(b, fmt.Sprintf(filter, service, service/2))...))
			}
			b.Run(fmt.Sprintf("by=%s/services=%d", name, services), func(b *testing.B) {
				for i := 0; b.Loop(); i++ {
					f.read(id, queries[i%len(queries)], leaf.Instant(f.now()))
				}
			})
			f.remove(id)
		}
	}
}
