package policy

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// A move copies a metric's whole history, so it should not follow a passing burst. The Pacer lets a Need, a metric that is too
// large or too hot for its shards, start a move only once it has lasted. It also bounds the moves under way, and backs off from a
// metric whose move has failed.

const (
	// Nearly every write touches a metric that is switching, so a move keeps its place for switchGap after it has ended.
	switchGap = time.Second
	// reportLag is how long a move that has begun may be missing from the nodes' reports.
	reportLag = 4 * time.Second
	// A need must last for confirmFor, so that the parts of a metric that has just moved have all been reported anew.
	confirmFor = 12 * time.Second
	// Heat must last for confirmHeatFor, and stay above steadyHeat of its peak. The nodes' averages fall that far within a minute
	// of the end of a burst, so a burst of up to two minutes widens nothing, however strong.
	confirmHeatFor, steadyHeat = 3 * time.Minute, 0.65
	// A cell is a share of a mean node. While a new cluster fills, that grows by more than steadyCellPercent within confirmFor,
	// and a move would make too many cells for good.
	steadyCellPercent = 125
	// A fleet may have one move under way for every nodesPerMove, and at most mostMoves.
	nodesPerMove, mostMoves = 24, 12
	// coolFor lets the averages of CPU forget a metric's old shards, and the work of the move itself.
	coolFor = 10 * time.Minute
	// A metric whose move has failed waits from leastBackoff, twice as long each time, up to mostBackoff.
	leastBackoff, mostBackoff = 30 * time.Second, time.Hour
)

// A Pacer says when the next move may begin. Times are of any monotonic clock. The zero value is ready, and is not safe for concurrent use.
type Pacer struct {
	attempts []*attempt
	metrics  map[string]*history
}

// An attempt is a move that is under way, or has just ended.
type attempt struct {
	metric     string
	generation uint64        // that it leads to
	seen       time.Duration // or when it ended
	ended      bool
	copies     *Copies // nil if another leader has planned it
}

// history is kept while a metric has a need, or has lately moved or failed to.
type history struct {
	needed      bool
	neededSince time.Duration
	hot         bool
	peak        float64 // of the need's excess, since neededSince
	cellSeries  int64   // of the need, at neededSince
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

// Began notes a move that the nodes report.
func (p *Pacer) Began(now time.Duration, metric string, generation uint64) {
	p.note(now, metric, generation)
}

// Planned notes a move that the caller may have begun.
func (p *Pacer) Planned(now time.Duration, metric string, generation uint64, c Copies) {
	p.note(now, metric, generation).copies = &c
}

func (p *Pacer) note(now time.Duration, metric string, generation uint64) *attempt {
	i := slices.IndexFunc(p.attempts, func(a *attempt) bool { return a.metric == metric })
	if i < 0 {
		i = len(p.attempts)
		p.attempts = append(p.attempts, &attempt{metric: metric})
	}
	a := p.attempts[i]
	a.generation = max(a.generation, generation)
	a.seen = now
	a.ended = false
	return a
}

// Observe ends the moves that the nodes have stopped reporting. d tells whether they have succeeded.
func (p *Pacer) Observe(now time.Duration, d cluster.Directory) {
	for _, a := range p.attempts {
		g := d.GridOf(a.metric)
		switched := g != nil && g.Version.Generation >= a.generation
		switch {
		case a.ended || now == a.seen:
			continue
		case switched:
			*p.of(a.metric) = history{coolAt: now + coolFor}
		case now-a.seen >= reportLag:
			p.Failed(now, a.metric, "its last move was cancelled")
		default:
			continue
		}
		a.ended = true
		a.seen = now
	}
	p.attempts = slices.DeleteFunc(p.attempts, func(a *attempt) bool { return a.ended && now-a.seen >= switchGap })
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

// Moving returns the metrics whose moves are under way.
func (p *Pacer) Moving() (metrics []string) {
	for _, a := range p.attempts {
		if !a.ended {
			metrics = append(metrics, a.metric)
		}
	}
	return metrics
}

// Arriving returns Fleet.Arriving.
func (p *Pacer) Arriving() (all []Copies) {
	for _, a := range p.attempts {
		if a.copies != nil {
			all = append(all, *a.copies)
		}
	}
	return all
}

// Allows reports whether a metric's move may begin in a fleet of so many nodes. None begins beside a move whose copies are not known,
// since both might count on the same room.
func (p *Pacer) Allows(metric string, nodes int) bool {
	inTheWay := func(a *attempt) bool { return a.metric == metric || a.copies == nil }
	return len(p.attempts) < min(max(nodes/nodesPerMove, 1), mostMoves) && !slices.ContainsFunc(p.attempts, inTheWay)
}

// confirms notes a need, and reports whether it has lasted long enough.
func (h *history) confirms(now time.Duration, n Need) bool {
	fading := n.Hot && n.excess < steadyHeat*h.peak
	filling := !n.Hot && 100*n.cellSeries > steadyCellPercent*h.cellSeries
	if !h.needed || n.Hot != h.hot || fading || filling {
		h.cellSeries = n.cellSeries
		h.neededSince = now
		h.hot = n.Hot
		h.peak = 0
	}
	h.peak = max(h.peak, n.excess)
	if n.Hot {
		return now-h.neededSince >= confirmHeatFor && now >= h.coolAt
	}
	return now-h.neededSince >= confirmFor
}

// Next takes the present needs, the worst first, and returns the one to meet now.
func (p *Pacer) Next(now time.Duration, needs []Need, nodes int) (next Need, ok bool) {
	present := map[string]bool{}
	for _, n := range needs {
		present[n.Metric] = true
		h := p.of(n.Metric)
		due := h.confirms(now, n) && now >= h.retryAt
		if due && !ok && p.Allows(n.Metric, nodes) {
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
