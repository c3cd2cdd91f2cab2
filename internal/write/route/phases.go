package route

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// A node fsyncs once for all the frames that reach it together. So in a large cluster, the 250 ms tick is divided into 32 phases,
// each primary has one of them, and every gateway sends to that primary at that phase. The node then fsyncs about four times a
// second, however many gateways there are.

const phaseLength = cluster.WriteTick / cluster.WritePhases

// phases sends each primary its samples once a tick, at its own instant (see cluster.WriteTick). A request is cut into
// one part for each phase, and the parts that wait for a phase leave as a round.
type phases struct {
	depart func(parts []part, phased bool) // must not block
	clocks clocks

	mu      sync.Mutex
	waiting [cluster.WritePhases][]part
	size    int64 // of the requests that came in this tick
	tick    int64
	timer   *time.Timer
	due     int64 // the phase that the timer is set for, counted from 1970; 0 if it is not set
	closed  bool
}

// submit queues a request's parts. With each halving of the tick, a primary's instant comes twice as often. It reports
// false if a tick's requests are too large to be worth holding.
func (p *phases) submit(r *Request, plan *phasePlan, halvings int) bool {
	period := int64(cluster.WritePhases >> halvings)
	parts := r.split(plan.byShard, uint8(period-1))
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	current := now.UnixNano() / int64(phaseLength)
	if tick := current / cluster.WritePhases; tick != p.tick {
		p.tick = tick
		p.size = 0
	}
	p.size += r.size
	if p.closed || p.size > largeTick {
		return false
	}
	for phase, part := range parts {
		if !part.empty() {
			r.parts++
			next := (current + 1 + (int64(phase)-current-1)&(period-1)) % cluster.WritePhases
			p.waiting[next] = append(p.waiting[next], part)
		}
	}
	// A timer that is late keeps its phase. One that the wall clock has left far ahead does not.
	if p.due == 0 || p.due > current+1 {
		p.armLocked(current+1, now)
	}
	return true
}

// armLocked sets the timer for the first phase that has anything, from the given one on.
func (p *phases) armLocked(from int64, now time.Time) {
	for due := from; due < from+cluster.WritePhases; due++ {
		if len(p.waiting[due%cluster.WritePhases]) == 0 {
			continue
		}
		wait := time.Duration(due*int64(phaseLength) - now.UnixNano())
		if p.timer == nil {
			p.timer = time.AfterFunc(wait, p.expire)
		} else if due != p.due {
			p.timer.Reset(wait)
		}
		p.due = due
		return
	}
}

func (p *phases) expire() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.due == 0 {
		return
	}
	now := time.Now()
	current := now.UnixNano() / int64(phaseLength)
	for due := max(p.due, current-cluster.WritePhases+1); due <= current; due++ {
		p.departLocked(int(due % cluster.WritePhases))
	}
	p.due = 0
	p.armLocked(current+1, now)
}

func (p *phases) departLocked(phase int) {
	if parts := p.waiting[phase]; len(parts) > 0 {
		p.depart(parts, true)
		p.waiting[phase] = make([]part, 0, len(parts)+len(parts)/4)
	}
}

func (p *phases) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	p.due = 0
	if p.timer != nil {
		p.timer.Stop()
	}
	for phase := range p.waiting {
		p.departLocked(phase)
	}
}

// A part is the items of a request that one round sends.
type part struct {
	*Request
	runs, histograms, defines, descriptions, exemplars extent
}

// extent is a range of indexes, without its end.
type extent struct{ from, to uint32 }

func (e extent) len() int { return int(e.to - e.from) }

func (p *part) empty() bool {
	return p.runs.len()+p.histograms.len()+p.defines.len()+p.descriptions.len()+p.exemplars.len() == 0
}

// whole returns all of a request as one part.
func (r *Request) whole() part {
	all := func(n int) extent { return extent{0, uint32(n)} }
	return part{r, all(len(r.runs)), all(len(r.histograms)), all(len(r.defines)), all(len(r.descriptions)), all(len(r.exemplars.ready))}
}

// split orders the request's items by the bits of their phase that are in mask, keeping the order of each series' samples.
func (r *Request) split(byShard []uint8, mask uint8) (parts [cluster.WritePhases]part) {
	ofShard := func(id cluster.ShardID) uint8 { return byShard[id] & mask }
	for _, run := range r.runs {
		parts[ofShard(run.shard)].runs.to++
	}
	var next [cluster.WritePhases]uint32
	end := uint32(0)
	for phase := range parts {
		p := &parts[phase]
		p.Request, p.runs, next[phase] = r, extent{end, end + p.runs.to}, end
		end = p.runs.to
	}
	r.runs = append(r.runs, r.runs...)
	sorted, unsorted := r.runs[:end], r.runs[end:]
	for _, run := range unsorted {
		phase := ofShard(run.shard)
		sorted[next[phase]] = run
		next[phase]++
	}
	r.runs = sorted

	ofSeries := func(i uint32) uint8 { return ofShard(r.series[i].shard) }
	group(r.histograms, func(h histogramSample) uint8 { return ofSeries(h.series) }, func(phase uint8) *extent { return &parts[phase].histograms })
	group(r.defines, func(d define) uint8 { return ofSeries(d.series) }, func(phase uint8) *extent { return &parts[phase].defines })
	group(r.descriptions, func(d description) uint8 { return ofShard(d.shard) }, func(phase uint8) *extent { return &parts[phase].descriptions })
	group(r.exemplars.ready, func(s seriesExemplars) uint8 { return ofShard(s.shard) }, func(phase uint8) *extent { return &parts[phase].exemplars })
	return parts
}

// group sorts items by phase, and notes where each phase's are.
func group[T any](items []T, phaseOf func(T) uint8, extentOf func(uint8) *extent) {
	slices.SortStableFunc(items, func(a, b T) int { return cmp.Compare(phaseOf(a), phaseOf(b)) })
	for i, item := range items {
		e := extentOf(phaseOf(item))
		if e.to == 0 {
			e.from = uint32(i)
		}
		e.to = uint32(i + 1)
	}
}
