package rule

import (
	"cmp"
	"math"
	"slices"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/legacy/internal/rule/released"
)

// Which request comes first differs among the series of a target, so what is stored for good must not depend on it. A
// sample whose fate could depend on one that has not come yet waits in a queue, and the rule takes it in the order of
// time once the other replicas have passed it. Meanwhile a copy of the rule runs ahead, in the order of arrival. What
// that stores is tentative: queries see it, and it gives way to what is stored for good.
const (
	// A late sample is waited for during draftScrapes, or draftWait if that is longer. When a writer stops, all its series
	// have a draft at once, so these bound a node's memory. They are the same for every series, or a target's would differ.
	draftScrapes, draftWait = 4, 30_000
	// So many samples with long gaps are enough to tell a new interval from missed scrapes.
	longGaps  = 12
	maxQueued = 2 * maxHeld
)

func draftWindow(interval int64) int64 { return max(draftWait, draftScrapes*wholeSeconds(interval)) }

// insert is slices.Insert that leaves little room in a short list, of which there may be one for every series.
func insert[T any](list []T, i int, x T) []T {
	if n := len(list); n == cap(list) && n < 2*longGaps {
		list = append(make([]T, 0, n+2), list...)
	}
	return slices.Insert(list, i, x)
}

// draft is what a series has while it cannot tell what to store for good.
type draft struct {
	ahead *Series  // has been offered all that is queued
	queue []queued // by time, and then by replica
}

// hint is what the queue shows about the sample that the rule is taking. Each part may be 0.
type hint struct {
	most, onward int64 // of the interval
	waited       int64 // how far the series has moved on since it came, which does not make its replica late
}

// mend returns the interval by which to judge, given the one that the samples so far show.
func (h hint) mend(interval int64) int64 {
	if h.onward != 0 && max(h.onward, interval) > min(h.onward, interval)*3/2 {
		return h.onward
	}
	return least(interval, h.most)
}

type queued struct {
	Sample
	came      int64 // the newest time of any replica, when it came
	from      uint32
	replaying bool
}

// Offer stores a replica's sample for good and returns 0, or says why it did not. After batch.Standby it may be stored
// tentatively, or later. A histogram is shared from here on.
func (p *Series) Offer(from batch.Sender, s Sample, st Store) batch.Cause {
	if p.old != nil {
		return p.old.Offer(from, released.Sample(s), oldStore{st})
	}
	if from.Replica == p.writer {
		p.watchWriter(s.T, st)
	}
	certain := p.certain(from.Replica, s)
	if certain && p.draft == nil && len(p.shown) == 0 {
		return p.offer(from, s, from.Replaying, st)
	} else if certain && p.draft == nil {
		return p.take(queued{s, max(p.latest(), s.T), from.Replica, from.Replaying}, false, st)
	}
	d, was := p.open(), p.seam()
	q := queued{s, max(d.ahead.latest(), s.T), from.Replica, from.Replaying}
	var cause batch.Cause
	p.refute(d.ahead, from.Replica, s, st)
	if certain && (s.T <= was.stored || len(d.queue) == 0 || q.from == p.writer && d.firstOf(q.from) < 0) {
		cause = p.take(q, false, st)
		d.ahead.offer(from, s, from.Replaying, tentative{st, p})
	} else {
		cause = cmp.Or(d.ahead.offer(from, s, from.Replaying, tentative{st, p}), batch.Standby)
		if i, found := slices.BinarySearchFunc(d.queue, q, inTimeOrder); !found {
			d.queue = insert(d.queue, i, q)
		}
	}
	for i, ordered := p.next(); i >= 0; i, ordered = p.next() {
		next := d.queue[i]
		d.queue = slices.Delete(d.queue, i, i+1)
		if fate := p.take(next, ordered, st); inTimeOrder(next, q) == 0 && cause != batch.Conflict {
			cause = fate
		}
	}
	p.trim(was, st)
	switch tip := p.tip(); {
	case len(d.queue) > 0:
	case len(tip) == 0:
		p.close(st)
	case d.ahead.writer != p.writer && p.newest.T > was.stored && !slices.ContainsFunc(tip, p.failed):
		// The writer is back. What queries have seen of a standby's samples stays until the writer passes it.
		d.ahead.writer = p.writer
		d.ahead.drain(0, nil, tentative{st, p})
	}
	return cause
}

// watchWriter is called with each sample of the writer. One that has been overtaken at every scrape for a while is not catching
// up: its clock is slow, or its queue stays behind. The seam with the tip would then travel with the present, so it hands over.
func (p *Series) watchWriter(t int64, st Store) {
	ahead := p
	if p.draft != nil {
		ahead = p.draft.ahead
	}
	w := ahead.find(p.writer)
	if w == nil || t <= w.last.T {
		return
	}
	if ahead.writer == p.writer || p.failed(w.last) {
		p.overtaken = None
		return
	}
	switch interval := ahead.knownInterval(); {
	case t-w.last.T > interval*3/2 || ahead.newest.T-w.last.T <= interval+batchDelay:
		p.overtaken = None
	case p.overtaken == None:
		p.overtaken = ahead.newest.T
	case ahead.newest.T-p.overtaken >= draftWindow(interval)-interval/10:
		p.adopt(st)
		if w := p.find(w.id); w != nil {
			w.late, w.wait = p.newest.T, longestWait(interval)
		}
		p.overtaken = None
	}
}

func inTimeOrder(a, b queued) int { return cmp.Or(cmp.Compare(a.T, b.T), cmp.Compare(a.from, b.from)) }

// certain reports whether the rule may take a sample at once, since nothing that is yet to come would change its fate.
func (p *Series) certain(id uint32, s Sample) bool {
	r, w := p.find(id), p.find(p.writer)
	if s.T <= p.newest.T || r != nil && s.T > p.erased && r.hasSent(s.T) {
		return true
	}
	if r == nil || w == nil || p.failed(s) || p.failed(w.last) || s.T <= r.last.T {
		return false
	}
	interval := p.knownInterval()
	if s.T-r.last.T > interval*3/2 || p.contested(w, s.T, interval) {
		return false
	}
	if r == w {
		return p.newest.T == w.last.T
	}
	if p.rivalled(r, s.T, interval) {
		return false
	}
	slack := interval / 10 // by which s may shorten the interval
	return s.T-r.last.T >= interval-slack && s.T-w.last.T <= interval-slack+batchDelay && len(r.held) < maxHeld
}

// rivalled reports whether a standby other than r is scraping at t. Which of them stands in for the writer depends on what each
// holds, so they must come to hold it in the order of time.
func (p *Series) rivalled(r *replica, t, interval int64) bool {
	for i := range p.replicas {
		if o := &p.replicas[i]; o != r && o.id != p.writer && t-o.last.T <= draftWindow(interval) {
			return true
		}
	}
	return false
}

// contested reports whether another replica would outrank the writer at t, should it prove to have scraped until then.
func (p *Series) contested(w *replica, t, interval int64) bool {
	horizon := t - longestWait(interval) // which a shorter interval would bring as near as calm
	for i := range p.replicas {
		if r := &p.replicas[i]; r != w && t-r.last.T <= draftWindow(interval) && t-r.late > r.wait && (r.outranks(w, horizon) || r.outranks(w, t-calm)) {
			return true
		}
	}
	return false
}

// next returns the place of a queued sample that the rule may take now, or -1. It is ordered if no earlier one is missing.
func (p *Series) next() (i int, ordered bool) {
	d := p.draft
	if len(d.queue) == 0 {
		return -1, false
	}
	head, full := d.queue[0], len(d.queue) > maxQueued
	if p.certain(head.from, head.Sample) {
		return 0, false
	}
	if i := d.firstOf(p.writer); i > 0 && p.certain(p.writer, d.queue[i].Sample) {
		return i, false
	}
	if p.find(p.writer) == nil && len(d.ahead.replicas) == 1 && !full && d.ahead.newest.T-head.T <= draftWindow(d.ahead.interval) {
		return -1, false // a replica that scraped it sooner may yet come
	}
	ordered, company := true, false
	var capacity [maxReplicas]*replica
	missing := capacity[:0]
	for k := range d.ahead.replicas {
		switch r := &d.ahead.replicas[k]; {
		case r.id == head.from:
		case p.passed(r, head.T):
			company = true
		case !full && p.awaits(r, head):
			return -1, false
		default:
			ordered, missing = false, append(missing, r)
		}
	}
	if company && !full && !p.believes(head) {
		return -1, false
	}
	for _, r := range missing {
		if r := p.find(r.id); r != nil && p.failed(head.Sample) && !p.failed(r.last) {
			r.silent = true
		}
	}
	return 0, ordered
}

// firstOf returns the place of a replica's first sample in a queue that has some, or -1.
func (d *draft) firstOf(id uint32) int {
	if r := d.ahead.find(id); r != nil && r.last.T < d.queue[0].T {
		return -1
	}
	return slices.IndexFunc(d.queue, func(q queued) bool { return q.from == id })
}

// passed reports whether one of ahead's replicas will send no more that is earlier than t, the time of the queue's head.
func (p *Series) passed(r *replica, t int64) bool {
	if taken := p.find(r.id); taken != nil && taken.last.T >= t {
		return true
	}
	i := p.draft.firstOf(r.id)
	return i >= 0 && p.believes(p.draft.queue[i])
}

// believes reports whether q, the first in the queue of its replica, is that one's next sample.
func (p *Series) believes(q queued) bool {
	ahead, r := p.draft.ahead, p.find(q.from)
	interval, waited := cmp.Or(p.knownInterval(), ahead.interval), ahead.latest()-q.came
	shuffled := min(draftWindow(interval), 60_000) // until then a hole may be samples that are still on their way
	switch {
	case r != nil && q.T-r.last.T <= interval*3/2:
		return true
	case r == nil || p.finest == 0 && !r.young() || waited < shuffled:
		return waited >= shuffled
	}
	// Only what follows tells missed scrapes from a longer interval.
	gap, recurs := p.onward(q.T)
	return gap != 0 && gap <= interval*3/2 || recurs && p.finest == 0 || len(p.draft.queue) >= longGaps || waited >= max(longestWait(interval), 3*ahead.interval)
}

// young reports whether r's interval may still rest on its first gap, which is short if the series began with a 0 or off the beat.
func (r *replica) young() bool { return r.pace.gaps() < 3 }

// onward returns the least gap that a replica leaves between queued samples from t on, or 0, and whether it recurs.
// None counts that is finer than any interval so far.
func (p *Series) onward(t int64) (gap int64, recurs bool) {
	var last [maxReplicas]int64
	for _, q := range p.draft.queue {
		i := slices.IndexFunc(p.draft.ahead.replicas, func(r replica) bool { return r.id == q.from })
		if i < 0 || q.T < t {
			continue
		}
		next := q.T - last[i]
		if last[i] != 0 && !q.stale() && (next > p.finest || alike(next, p.finest)) {
			if alike(next, p.finest) {
				return next, true
			} else if alike(next, gap) {
				recurs = true
			} else if gap == 0 || next < gap {
				gap, recurs = next, false
			}
		}
		if last[i] = q.T; q.stale() {
			last[i] = 0
		}
	}
	return gap, recurs
}

// awaits reports whether q must wait for one of ahead's replicas that has not passed it.
func (p *Series) awaits(r *replica, q queued) bool {
	ahead := p.draft.ahead
	switch taken := p.find(r.id); {
	case r.last.T >= q.T: // after a hole
		return true
	case taken != nil && taken.silent && taken.last.T == r.last.T:
		return false
	case q.stale() && r.last.stale() && q.T-r.last.T <= ahead.timeout(): // the series has ended
		return false
	}
	// If q's replica has had a break too, as when the target was down, both have their time from its end.
	since := r.last.T
	if own := ahead.find(q.from); own != nil && q.T-since <= longestBacklog {
		since = max(since, min(own.began, q.T))
	}
	return ahead.newest.T-since <= draftWindow(ahead.interval)
}

// latest returns the time of the newest sample that any replica has sent.
func (p *Series) latest() int64 {
	t := int64(None)
	for i := range p.replicas {
		t = max(t, p.replicas[i].last.T)
	}
	return t
}

// take gives the rule a sample.
func (p *Series) take(q queued, ordered bool, st Store) batch.Cause {
	if p.draft != nil && q.replaying && q.T <= p.newest.T {
		p.hint.most = p.draft.ahead.knownInterval()
	} else if r := p.find(q.from); p.draft != nil && (p.finest != 0 || r != nil && r.young()) && q.T > p.newest.T {
		// A longer one counts from a replica's first long gap.
		gap, recurs := p.onward(q.T)
		if known := p.knownInterval(); recurs && (gap <= known*3/2 || r != nil && q.T-r.last.T > known*3/2) {
			p.hint.onward = gap
		}
	}
	p.hint.waited = max(p.newest.T-q.came, 0)
	p.refute(p, q.from, q.Sample, st)
	cause := p.offer(batch.Sender{Replica: q.from, Replaying: q.replaying, Eager: true}, q.Sample, q.replaying && !ordered, final{st, p})
	p.hint = hint{}
	p.keepThrough(p.newest.T-longestBacklog, st)
	if _, doubted := p.shownAt(q.T); doubted && cause == 0 {
		return batch.Standby
	}
	return cause
}

func (p *Series) open() *draft {
	if p.draft == nil {
		ahead := p.Clone()
		ahead.hasty = true
		ahead.shown = nil
		p.draft = &draft{ahead: ahead}
	}
	return p.draft
}

// seam is the times of the newest stored sample and of the first tentative one, or None.
type seam struct{ stored, tentative int64 }

func (p *Series) seam() seam {
	if tip := p.tip(); len(tip) > 0 {
		return seam{p.newest.T, tip[0].T}
	}
	return seam{p.newest.T, None}
}

// trim withdraws the tentative samples that cannot follow the newest stored, which ahead may have left out.
func (p *Series) trim(was seam, st Store) {
	d := p.draft
	if p.seam() == was {
		return
	}
	p.interval = d.ahead.interval
	for tip := p.tip(); len(tip) > 0; tip = p.tip() {
		next, id := tip[0], d.ahead.turns.at(tip[0].T)
		if taken := p.find(id); taken != nil && taken.last.T < next.T && next.level() < taken.last.level() {
			next = Sample{T: next.T, V: math.Inf(1)} // Its own replica has seen the counter fall, so only its time is judged.
		}
		r := d.ahead.find(id) // which may have seen a fall that is still queued
		// If the newest has only just come, no reset lies between, however lately r has begun.
		short := r != nil && p.trend >= 0 && !p.owns(r, p.newest) && (r.began <= p.newest.T || p.newest.T > was.stored) && d.ahead.fallsShort(p.newest, next)
		if !short && p.clearsBefore(&replica{id: id, began: math.MaxInt64}, p.newest, next, final{st, p}) {
			return
		}
		p.withdraw(tip[0].T, tip[0].T, st)
	}
}

func (p *Series) close(st Store) {
	p.withdraw(p.newest.T+1, math.MaxInt64, st)
	p.draft = nil
}

// Conclude waits no longer, and leaves no sample tentative.
func (p *Series) Conclude(st Store) {
	if p.draft != nil {
		p.adopt(st)
	}
	p.keepThrough(math.MaxInt64, st)
}

// adopt ends the draft with no more waiting.
func (p *Series) adopt(st Store) {
	for _, q := range p.draft.queue {
		p.take(q, false, st)
	}
	if tip := p.tip(); len(tip) > 0 {
		p.release(tip[len(tip)-1].T, final{st, p})
	}
	p.close(st)
}

// Meets reports whether a history that ends at t may bear on the samples that are not stored for good.
func (p *Series) Meets(t int64) bool { return p.Holds(None, min(t, -None)+longestInterval) }
