package policy

import (
	"time"

	"harborline.example/tidemark/internal/cluster"
)

const (
	// Nearly every write touches a metric that is switching, so the next move begins at least switchGap after the last has ended.
	switchGap = time.Second
	// reportLag is how long a move that has begun may be missing from the nodes' reports.
	reportLag = 4 * time.Second
	// A need must last for confirmFor, so that the parts of a metric that has just moved have all been reported anew.
	confirmFor = 12 * time.Second
	// coolFor lets the averages of CPU forget a metric's old shards, and the work of the move itself.
	coolFor = 10 * time.Minute
	// A metric whose move has failed waits from leastBackoff, twice as long each time, up to mostBackoff.
	leastBackoff, mostBackoff = 30 * time.Second, time.Hour
)

// A Pacer says when the next move may begin. Times are of any monotonic clock. The zero value is ready, and is not safe for concurrent use.
type Pacer struct {
	current *attempt
	freeAt  time.Duration
	metrics map[string]*history
}

// An attempt is the move that is under way.
type attempt struct {
	metric     string
	generation uint64 // that it leads to
	seen       time.Duration
}

// history is kept while a metric has a need, or has lately moved or failed to.
type history struct {
	needed      bool
	neededSince time.Duration
	retryAt     time.Duration
	coolAt      time.Duration
	backoff     time.Duration
	failure     string
}

func (p *Pacer) of(metric string) *history {
	if p.metrics == nil {
		p.metrics = map[string]*history{}
	}
	if p.metrics[metric] == nil {
		p.metrics[metric] = &history{}
	}
	return p.metrics[metric]
}

// Began notes a move that may have begun, or that the nodes report.
func (p *Pacer) Began(now time.Duration, metric string, generation uint64) {
	p.current = &attempt{metric, generation, now}
}

// Observe ends the present move once the nodes have stopped reporting it. d tells whether it has succeeded.
func (p *Pacer) Observe(now time.Duration, d cluster.Directory) {
	a := p.current
	if a == nil || now == a.seen {
		return
	}
	g := d.GridOf(a.metric)
	switched := g != nil && g.Version.Generation >= a.generation
	if !switched && now-a.seen < reportLag {
		return
	}
	p.current = nil
	p.freeAt = now + switchGap
	if !switched {
		p.Failed(now, a.metric, "its last move was cancelled")
		return
	}
	*p.of(a.metric) = history{coolAt: now + coolFor}
}

// Failed backs off from a metric.
func (p *Pacer) Failed(now time.Duration, metric, why string) {
	h := p.of(metric)
	h.backoff = min(max(2*h.backoff, leastBackoff), mostBackoff)
	h.retryAt = now + h.backoff
	h.failure = why
}

// Failure returns why a metric's last try failed, or "".
func (p *Pacer) Failure(metric string) string {
	if h := p.metrics[metric]; h != nil {
		return h.failure
	}
	return ""
}

// Busy reports whether no move may begin now. The metric is that of the move under way, if there is one.
func (p *Pacer) Busy(now time.Duration) (metric string, busy bool) {
	if p.current != nil {
		return p.current.metric, true
	}
	return "", now < p.freeAt
}

// Next takes the present needs, the worst first, and returns the one to meet now.
func (p *Pacer) Next(now time.Duration, needs []Need) (next Need, ok bool) {
	_, busy := p.Busy(now)
	present := map[string]bool{}
	for _, n := range needs {
		present[n.Metric] = true
		h := p.of(n.Metric)
		if !h.needed {
			h.needed = true
			h.neededSince = now
		}
		due := now-h.neededSince >= confirmFor && now >= h.retryAt
		cooling := n.Hot && now < h.coolAt
		if due && !cooling && !busy && !ok {
			next, ok = n, true
		}
	}
	for metric, h := range p.metrics {
		h.needed = present[metric]
		if !h.needed && now >= max(h.coolAt, h.retryAt+h.backoff) {
			delete(p.metrics, metric)
		}
	}
	return next, ok
}
