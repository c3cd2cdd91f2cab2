package traffic

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"

	"harborline.example/tidemark/internal/bench/world"
)

// level is how much of the fleet a query looks at.
type level uint8

const (
	onePod level = iota
	oneHost
	oneService
	oneNamespace
	allHosts
	allPods
)

func (l level) String() string {
	return [...]string{"pod", "host", "service", "namespace", "all hosts", "all pods"}[l]
}

// scope is what a dashboard, a rule or an ad hoc query is about.
type scope struct {
	level   level
	service *world.Service
	// filter holds the matchers of every selector. $pod and $instance stand for a viewer's choice.
	filter string
	// groups are the source labels worth grouping by.
	groups []string
}

func newScope(rng *rand.Rand, w *world.World, l level) scope {
	s := scope{level: l, service: pick(rng, w.Services)}
	if rng.IntN(2) == 0 {
		s.service = w.Services[zipf(rng, len(w.Services))] // large services get more attention
	}
	job := fmt.Sprintf(`job=%q`, s.service.Name)
	namespace := fmt.Sprintf(`namespace=%q`, s.service.Namespace)
	cluster := fmt.Sprintf(`cluster=%q`, pick(rng, s.service.Sources).Labels(0).Get("cluster"))
	switch l {
	case onePod:
		s.filter, s.groups = namespace+oneOf(rng, `,pod="$pod"`, `,pod=~"$pod"`, ","+job+`,instance=~"$instance"`), []string{"pod"}
	case oneHost:
		s.service = w.Hosts
		s.filter, s.groups = oneOf(rng, `instance="$instance"`, `instance=~"$instance"`)+`,job="node-exporter"`, []string{"instance"}
	case oneService:
		s.filter = job + oneOf(rng, "", ","+namespace, `,instance=~".*",`+namespace, `,cluster=~".+",pod=~".*"`, ","+cluster)
		s.groups = []string{"pod", "instance", "cluster", "job"}
	case oneNamespace:
		s.filter = namespace + oneOf(rng, "", ","+cluster, `,job=~".+"`, `,cluster=~"(rotterdam|singapore)"`)
		s.groups = []string{"job", "job", "cluster"}
	case allHosts:
		s.service = w.Hosts
		s.filter, s.groups = `job="node-exporter"`+oneOf(rng, "", ","+cluster), []string{"cluster"}
	case allPods:
		s.filter, s.groups = oneOf(rng, `namespace!=""`, `cluster=~".*",job!="node-exporter"`, cluster+`,pod!=""`), []string{"namespace", "cluster", "job"}
	}
	return s
}

// single reports whether the scope is one source.
func (s scope) single() bool { return s.level <= oneHost }

// family picks a metric that exists in the scope. Well-known ones are the more likely.
func (s scope) family(rng *rand.Rand, accept func(*world.Family) bool) *world.Family {
	common := rng.IntN(100) < [...]int{60, 100, 45, 75, 100, 70}[s.level]
	for try := 0; ; try++ {
		if f := pick(rng, s.service.Families); accept(f) && (f.Common == common || try > 500) {
			return f
		}
	}
}

// variables returns the values that a viewer picks at a moment.
func (s scope) variables(rng *rand.Rand, now int64) *strings.Replacer {
	source := s.service.Sources[zipf(rng, len(s.service.Sources))]
	lset := source.UsualLabels(source.Generation(source.After(now) - 1))
	return strings.NewReplacer("$pod", lset.Get("pod"), "$instance", lset.Get("instance"))
}

func pick[T any](rng *rand.Rand, list []T) T { return list[rng.IntN(len(list))] }

func oneOf[T any](rng *rand.Rand, list ...T) T { return pick(rng, list) }

// zipf draws i from [0, n), with a chance that falls as 1/(i+1).
func zipf(rng *rand.Rand, n int) int {
	return min(n-1, int(0.5*math.Pow(2*float64(n)+1, rng.Float64())-0.5))
}
