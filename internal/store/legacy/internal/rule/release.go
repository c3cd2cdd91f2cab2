package rule

import (
	"cmp"
	"math"
	"slices"
)

// holder returns the replica whose held samples are the first to be released, or nil.
func (p *Series) holder() (first *replica) {
	for i := range p.replicas {
		r := &p.replicas[i]
		if len(r.held) == 0 {
			continue
		}
		if first == nil {
			first = r
		} else if a, b := r.held[0], first.held[0]; p.failed(a) == p.failed(b) && a.T < b.T || !p.failed(a) && p.failed(b) {
			first = r
		}
	}
	return first
}

// Release stores a standby's held samples up to a time, tentatively.
func (p *Series) Release(through int64, st Store) {
	if p.old == nil && p.Withholds() {
		was := p.seam()
		p.open().ahead.release(through, tentative{st, p})
		p.trim(was, st)
	}
}

// release leaves the writer in place unless it is far behind, since it may only have been kept from writing, as all were.
func (p *Series) release(through int64, st Store) {
	r, w := p.holder(), p.find(p.writer)
	if r == nil {
		return
	}
	p.interval = cmp.Or(p.intervalAt(r, r.last.T, true), longestInterval)
	if w == nil {
		p.writer = r.id
		p.drain(0, nil, st)
		return
	}
	w.silent = w.silent || slices.ContainsFunc(r.held, func(s Sample) bool { return s.T <= through && p.failed(s) })
	p.writer = r.id
	p.drainThrough(through, 0, nil, st)
	switch {
	case p.writer != r.id:
		p.drain(0, nil, st)
	case len(r.held) > 0 || p.keptUp(w, r.last.T):
		p.writer = w.id
		p.drain(0, nil, st)
	}
}

// Settle stores what is still held, for a series that no replica writes any more.
func (p *Series) Settle(st Store) {
	if p.old != nil {
		p.old.Settle(oldStore{st})
		return
	}
	p.Conclude(st)
	for i := range p.replicas {
		p.replicas[i].silent = true
	}
	for p.holder() != nil {
		p.release(math.MaxInt64, st)
	}
}
