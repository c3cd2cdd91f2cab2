package otlp

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/tidemark/internal/suspect"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/write/route"
)

const (
	// suspectFor is how long a gateway names a sender after the last sign of a second writer.
	suspectFor = 10 * time.Minute
	// presumeFor is how long its other requests stay suspect. It is two of an SDK's usual intervals.
	presumeFor = 2 * time.Minute
	// maxSuspects bounds the series of the metric, and maxNamed the senders in a notice.
	maxSuspects, maxNamed = 100, 3
)

// Suspects is the senders behind which a gateway has lately seen several writers. It is a prometheus.Collector.
type Suspects struct {
	lastSeen *lru.Cache[tenantSender, sign]
	desc     *prometheus.Desc
	ofTenant *prometheus.Desc // with one more label, for any but the default tenant
}

// sign is when a sender showed a second writer, by the gateway's clock and by its samples. The two differ in a backlog.
type sign struct {
	seen time.Time
	t    int64
}

type tenantSender struct {
	of tenant.Scope
	suspect.Sender
}

func newSuspects() *Suspects {
	lastSeen, _ := lru.New[tenantSender, sign](maxSuspects) // fails only for a size below 1
	describe := func(labels ...string) *prometheus.Desc {
		return prometheus.NewDesc("tidemark_otlp_suspect_sender",
			"1 for each job and instance that several OTLP senders seemed to share in the last 10 minutes.", labels, nil)
	}
	return &Suspects{lastSeen, describe("sender_job", "sender_instance"), describe("sender_job", "sender_instance", "tenant")}
}

// presume comes before a request's Commit. A collector cuts its batches anywhere, so a suspect's gauges may come
// without the counts that show the second writer.
func (s *Suspects) presume(req *route.Request, senders map[suspect.Sender]int) {
	for sender, number := range senders {
		last, known := s.lastSeen.Peek(tenantSender{req.Scope(), printable(sender)})
		if known && time.Since(last.seen) < presumeFor {
			req.Presume(number, last.t+presumeFor.Milliseconds())
		}
	}
}

// learn follows a request's Commit.
func (s *Suspects) learn(req *route.Request, senders map[suspect.Sender]int) {
	for sender, number := range senders {
		if t, found := req.Suspects(number); found {
			s.add(req.Scope(), sender, t)
		}
	}
}

func (s *Suspects) add(of tenant.Scope, sender suspect.Sender, t int64) {
	key := tenantSender{of, printable(sender)}
	last, _ := s.lastSeen.Peek(key)
	s.lastSeen.Add(key, sign{time.Now(), max(last.t, t)})
}

// printable makes a sender fit for the labels of a metric.
func printable(sender suspect.Sender) suspect.Sender {
	const maxBytes = 256
	cut := func(text string) string { return strings.ToValidUTF8(text[:min(len(text), maxBytes)], "?") }
	return suspect.Sender{Job: cut(sender.Job), Instance: cut(sender.Instance)}
}

func (s *Suspects) recent() []tenantSender {
	senders := slices.DeleteFunc(s.lastSeen.Keys(), func(sender tenantSender) bool {
		last, _ := s.lastSeen.Peek(sender)
		return time.Since(last.seen) > suspectFor
	})
	slices.SortFunc(senders, func(a, b tenantSender) int { return cmp.Or(cmp.Compare(a.of, b.of), a.Compare(b.Sender)) })
	return senders
}

// Notices returns a sentence for the cluster's status, or nothing.
func (s *Suspects) Notices() []string {
	senders := s.recent()
	if len(senders) == 0 {
		return nil
	}
	var names []string
	for _, sender := range senders[:min(len(senders), maxNamed)] {
		names = append(names, tenant.ID(sender.of).Mark(sender.String()))
	}
	if len(senders) > maxNamed {
		names = append(names, "and more that tidemark_otlp_suspect_sender lists")
	}
	return []string{fmt.Sprintf("several OTLP senders seem to write as %s: %s", strings.Join(names, ", "), suspect.Advice)}
}

// Describe implements prometheus.Collector.
func (s *Suspects) Describe(out chan<- *prometheus.Desc) { out <- s.desc }

// Collect implements prometheus.Collector.
func (s *Suspects) Collect(out chan<- prometheus.Metric) {
	for _, sender := range s.recent() {
		if sender.of == tenant.Default.Scope() {
			out <- prometheus.MustNewConstMetric(s.desc, prometheus.GaugeValue, 1, sender.Job, sender.Instance)
		} else {
			out <- prometheus.MustNewConstMetric(s.ofTenant, prometheus.GaugeValue, 1, sender.Job, sender.Instance, string(sender.of))
		}
	}
}
