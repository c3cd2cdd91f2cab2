package traffic

import (
	"math/rand/v2"
	"strings"
	"time"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/estate"
)

// stock is the library of an estate. Its teams all use the same few dashboards and rules, each with its own filter.
type stock struct {
	estate *estate.Estate
	rng    *rand.Rand
	// boards has a kind of dashboard for each popularity rank, and repeats.
	boards []board
	// spans, if set, replace the usual ranges of dashboards.
	spans         []time.Duration
	rules, adHocs []template
}

func newStock(e *estate.Estate, rng *rand.Rand) *stock {
	s := &stock{estate: e, rng: rng, rules: stockRules(), adHocs: stockAdHocs()}
	pod, workload, namespace, node, mesh, app := podBoard(), workloadBoard(), namespaceBoard(), nodeBoard(), meshBoard(), appBoard()
	for range 10 {
		s.boards = append(s.boards, app, workload, pod, mesh, namespace, app, node, pod, mesh, workload)
	}
	s.boards[21] = clusterBoard()
	s.boards[71] = clusterBoard()
	s.boards[37] = fleetBoard()
	if e.SLO {
		s.useObjectives()
	}
	return s
}

// service draws a service that has the metrics of a text. So many in a hundred are drawn by their size.
func (s *stock) service(text string, bySize int) estate.Service {
	for {
		svc := s.estate.Service(s.rng.IntN(s.estate.Services))
		if s.rng.IntN(100) < bySize {
			svc = s.estate.ServiceOfPod(s.rng.IntN(s.estate.Pods))
		}
		if svc.Meshed || !strings.Contains(text, "istio_") {
			return svc
		}
	}
}

// fill returns a template's expression about a service. It has no text if it names a metric outside the slice.
func (s *stock) fill(t template, scope string, svc estate.Service) expression {
	place := s.estate.Place(svc, 0, 0)
	words := strings.Split(place.Service, "-")
	text := t.text
	// A strings.Replacer takes too long to build for each of 67,000 rules.
	for _, variable := range [...][2]string{
		{"$cluster", place.Cluster}, {"$zone", place.Zone}, {"$namespace", place.Namespace}, {"$service", place.Service},
		{"$counter", svc.Own.Counter}, {"$gauge", svc.Own.Gauge}, {"$histogram", svc.Own.Histogram}, {"$label", svc.Own.Label},
		{"$words", words[1] + "-" + words[2]},
	} {
		text = strings.ReplaceAll(text, variable[0], variable[1])
	}
	for before, rest, found := strings.Cut(text, "{"); found; before, rest, found = strings.Cut(rest, "{") {
		if metric := before[strings.LastIndexAny(before, "( ")+1:]; metric != "" && !s.estate.Keeps(metric) {
			return expression{}
		}
	}
	return expression{text, t.name, scope}
}

// pods returns how someone picks one of a service's pods, and with it a node.
func (s *stock) pods(svc estate.Service) func(*rand.Rand, int64) *strings.Replacer {
	return func(rng *rand.Rand, now int64) *strings.Replacer {
		const known = 2 * 60_000 // A pod is in the lists only once it has been scraped.
		place := s.estate.Place(svc, zipf(rng, svc.Pods), now-known)
		return strings.NewReplacer("$pod", place.Pod, "$node", place.Node, "$address", place.NodeAddress, "$there", place.Cluster)
	}
}

func (s *stock) newDashboard(rank int) *dashboard {
	b := s.boards[rank%len(s.boards)]
	svc := s.service(b.panels[0].text, 30)
	d := newView(rank)
	if s.spans != nil {
		d.span = s.spans[rank%len(s.spans)]
		d.refresh = max(d.refresh, time.Minute)
	}
	d.variables = s.pods(svc)
	if b.variable != "" {
		e := s.fill(template{text: `kube_pod_info{cluster="$cluster",namespace="$namespace"}`}, "", svc)
		d.lookup = Request{Lookup, "variable", "namespace", client.Query{Label: b.variable, Expr: e.text}}
	}
	for _, t := range b.panels {
		d.panels = append(d.panels, panel{expression: s.fill(t, b.scope, svc), instant: t.weight == table, width: oneOf(s.rng, 0.5, 0.5, 1)})
	}
	return d
}

func (s *stock) draw(from []template) template {
	total := 0
	for _, t := range from {
		total += t.weight
	}
	i := 0
	for left := s.rng.IntN(total); left >= from[i].weight; i++ {
		left -= from[i].weight
	}
	return from[i]
}

func (s *stock) newRule() expression {
	t := s.draw(s.rules)
	// Grafana applies the threshold of its own alerts to the answer. That also gives the check values to compare.
	if query, _, found := strings.Cut(t.text, threshold); found && s.rng.IntN(2) == 0 {
		t.text = query
	}
	t.text = strings.Replace(t.text, threshold, " ", 1)
	return s.fill(t, "service", s.service(t.text, 5))
}

func (s *stock) adHoc(now time.Time) Request {
	t := s.draw(s.adHocs)
	svc := s.service(t.text, 30)
	scope := "fleet"
	if strings.Contains(t.text, "$namespace") {
		scope = "service"
	}
	window := time.Duration(120+s.rng.IntN(480)) * time.Second
	text := withWindow(s.pods(svc)(s.rng, now.UnixMilli()).Replace(s.fill(t, scope, svc).text), window)
	q := Instant(text, now, 0)
	switch chance := s.rng.IntN(100); {
	case chance < 15:
		q = Instant(text, now.Add(-window), 0)
	case chance < 65 && !strings.HasSuffix(t.name, instantOnly):
		span := oneOf(s.rng, 15*time.Minute, 30*time.Minute, time.Hour)
		q = Range(text, now, span, Step(span, 1500))
	}
	return Request{AdHoc, strings.TrimSuffix(t.name, instantOnly), scope, q}
}

func (*stock) reword(text string) string { return text }
