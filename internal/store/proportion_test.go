package store_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// A podFleet is a shard with two metrics for each pod of so many services. A service has ten pods, however many there are.
type podFleet struct {
	*storetest.Shard
	series []labels.Labels
}

func podName(service, pod int) string {
	return fmt.Sprintf("svc%d-%x-p%d", service, uint32(service+1)*0x9e3779b1, pod)
}

func newPodFleet(t *testing.T, services int) *podFleet {
	f := &podFleet{Shard: storetest.New(t)}
	for pod := range 10 {
		f.Write(func(b *batch.Builder) {
			for service := range services {
				for _, metric := range []string{"cpu", "memory"} {
					lset := labels.FromStrings("__name__", metric, "job", fmt.Sprint("job", service), "instance", fmt.Sprint("node", pod),
						"namespace", fmt.Sprint("team", service/2), "pod", podName(service, pod), "container", "main")
					f.series = append(f.series, lset)
					b.Float(b.Define(lset), 1000, 1)
				}
			}
		})
	}
	return f
}

// selects checks what a selector gives against each series' labels, and returns the selection and how many it gave.
func (f *podFleet) selects(t *testing.T, selector string) (*store.Selection, int) {
	ms, err := parser.NewParser(parser.Options{}).ParseMetricSelector(selector)
	require.NoError(t, err)
	sel := f.Selection(ms, 0, 2000)
	found, err := sel.Next(nil, math.MaxInt)
	require.NoError(t, err)
	var got, want []string
	for _, s := range found {
		got = append(got, f.Labels(s).String())
	}
	for _, lset := range f.series {
		if labels.Selector(ms).Matches(lset) {
			want = append(want, lset.String())
		}
	}
	slices.Sort(got)
	slices.Sort(want)
	require.NotEmpty(t, want)
	require.Equal(t, want, got)
	return sel, len(got)
}

func choiceOf(n int, value func(i int) string) string {
	values := make([]string, n)
	for i := range values {
		values[i] = value(i)
	}
	return "(" + strings.Join(values, "|") + ")"
}

func TestASelectorCostsTheSameInAFleetTenTimesAsLarge(t *testing.T) {
	selectors := map[string]string{
		"an equality":                  `cpu{job="job7"}`,
		"a wide one beside that":       `cpu{container="main", job="job7"}`,
		"a wide one beside a prefix":   `cpu{container="main", pod=~"svc7-.*"}`,
		"a list":                       `cpu{job=~"job7|job8"}`,
		"inequalities beside that":     `cpu{job="job7", pod!="", container!~"POD|", instance=~".+", namespace=~".*"}`,
		"a prefix":                     `cpu{pod=~"svc7-.*"}`,
		"a pattern in a namespace":     `cpu{namespace="team3", pod=~".*c7.*"}`,
		"its opposite":                 `cpu{namespace="team3", pod!~".*c7.*"}`,
		"a prefix and another pattern": `cpu{pod=~"svc7-.*", job=~".*7"}`,
		"Grafana's All":                `cpu{pod=~"` + choiceOf(300, func(i int) string { return podName(i/5, i%5) }) + `"}`,
		"many prefixes":                `cpu{pod=~"` + choiceOf(100, func(i int) string { return fmt.Sprintf("svc%d-[^-]+-p[0-2]", i*7%50+i/50*5000) }) + `"}`,
		"a pattern on names":           `{__name__=~"cp.*", job="job7"}`,
		"no name":                      `{pod="` + podName(7, 1) + `"}`,
	}
	small, large := newPodFleet(t, 200), newPodFleet(t, 2000)
	for _, place := range []string{"live", "in limbo", "in a file"} {
		for kind, selector := range selectors {
			t.Run(place+"/"+kind, func(t *testing.T) {
				work := func(f *podFleet) (work, series int) {
					f.selects(t, selector) // The first builds what the index lacks.
					sel, series := f.selects(t, selector)
					return sel.Work(), series
				}
				limit, series := work(small)
				limit += limit / 2
				if place == "in a file" { // The pods of a small fleet share pages. At worst, each has its own.
					limit = 255 * series
				}
				got, _ := work(large)
				require.LessOrEqual(t, got, limit)
			})
		}
		for _, f := range []*podFleet{small, large} {
			if place == "in limbo" {
				f.Flush()
			}
			f.RetireAll()
		}
	}
}

// Such a pattern has to meet each pod's name, but no series' labels, and writes go on meanwhile.
func TestAPatternOnManyValuesStaysOnTheIndex(t *testing.T) {
	f := newPodFleet(t, 2500)
	sel, _ := f.selects(t, `cpu{pod=~".*c77-.*"}`)
	require.False(t, sel.Sieves())
	require.Less(t, sel.Work(), 26_000)

	// Each pause brings a pod that matches. A write would wait for ever if the pause were under the lock.
	pauses := 0
	listed := store.ListValues("pod").Pausing(func() error {
		pauses++
		f.Append(labels.FromStrings("__name__", "cpu", "pod", fmt.Sprint("new-c77-", pauses)), 1000, 1)
		return nil
	})
	ms := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "cpu"), labels.MustNewMatcher(labels.MatchRegexp, "pod", ".*c77-.*")}
	require.NoError(t, f.List(listed, ms, 0, 2000))
	require.Greater(t, pauses, 10)
	require.Len(t, listed.Sorted(), 10+pauses)
}
