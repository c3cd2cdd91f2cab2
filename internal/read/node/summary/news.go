package summary

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store"
)

// news is what a feed tells parts about one series. Unless it is of a rewrite, each of them has a hold on the series' number.
// They share it, since a flood brings thousands of parts with the same series.
type news struct {
	kind     newsKind
	number   int32
	labels   labels.Labels
	from, to int64
	cut      bool // the rewrite is the floor's, and concerns only summaries that reach it
}

// inboxBytes is what a place in an inbox counts as in the budget: a pointer, and as much again for the room to grow.
const inboxBytes = 16

type newsKind uint8

const (
	// born is a series that the shard never had. Its first sample is at from or later.
	born newsKind = iota
	// returned is a series that had retired, and so may or may not be a member. It counts as ended until it has resumed.
	returned
	// resumed is a series that had ended, and has new samples at from and later.
	resumed
	// rewritten is a series that got samples out of order in [from, to].
	rewritten
)

// followLocked hands out what has changed in the shard, and reports whether the feed is still good.
func (f *feed) followLocked() bool {
	if !f.openLocked() {
		return false
	}
	sh := f.shard.store
	if f.outlivedLocked() {
		f.lost.Store(true)
		return false
	}
	pos := sh.Position()
	if f.started.Load() == 0 {
		f.pos, f.floor = pos, sh.Floor()
		_, f.mark = sh.Born(nil, f.selector, math.MaxUint64)
		return true
	}
	if pos == f.pos && !f.watched.unsure {
		return true
	}
	sc := newScratch(f)
	defer sc.release()
	rewrites, ok := sh.Rewrites(nil, f.family.metric, f.pos)
	if !ok || sh.Floor() < f.floor || !f.tellBirthsLocked(sc) || f.checkWatchedLocked(sc) != nil {
		f.lost.Store(true)
		return false
	}
	for _, w := range rewrites {
		f.roster.forgetSeries(w.Series.ID, w.MinT, w.MaxT)
		f.tellLocked(w.Series, news{kind: rewritten, from: w.MinT, to: w.MaxT}, sc)
	}
	if floor := sh.Floor(); floor > f.floor {
		f.roster.dropColumns(func(c *stepValues) bool { return c.at-c.expression.Value().reach < floor })
		if !f.tellCutLocked(floor, sc) {
			f.lost.Store(true)
			return false
		}
		f.floor = floor
	}
	f.pos = pos
	return true
}

// tellCutLocked tells of the series whose windows a new floor may cut, and reports success. One that had no value may get
// one, as under a comparison, and if it is dead then no group stands for it.
func (f *feed) tellCutLocked(floor int64, sc *scratch) bool {
	var reach int64
	for _, s := range f.family.summaries {
		if s.reads(floor) {
			reach = max(reach, s.leaf.Reach)
		}
	}
	if reach == 0 {
		return true
	}
	series, err := f.shard.store.Select(nil, f.selector, floor, floor+reach)
	for _, s := range series {
		f.tellLocked(s, news{kind: rewritten, from: f.floor, to: floor, cut: true}, sc)
	}
	return err == nil
}

// reads reports whether the oldest step of s needs samples from before t.
func (s *summary) reads(t int64) bool { return t+s.leaf.Reach > s.start() }

// forgetSeries drops a series' values from a time on. It may have got samples up to another, even if it has retired: a
// histogram's bucket changes when a replica's backlog of the other buckets comes.
func (r *roster) forgetSeries(id store.ID, from, gained int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n, known := r.findLocked(id); known {
		if e := &r.entries[n]; e.is(retired) {
			e.seen = max(e.seen, gained)
		}
		r.forgetLocked(n, from)
		r.version++
	}
}

// tellBirthsLocked tells of the series that have become live, and reports success.
func (f *feed) tellBirthsLocked(sc *scratch) bool {
	sh := f.shard.store
	series, mark := sh.Born(nil, f.selector, f.mark)
	for _, s := range series {
		switch life, live := sh.Life(s.ID); {
		case !live:
		case life.Returned || f.roster.has(s.ID):
			if !life.Returned { // Its earlier life left no samples.
				life.Before = never
			}
			f.tellLocked(s, news{kind: returned}, sc)
			if f.roster.comeBack(s.ID, life.Before) {
				f.watchLocked(s.ID, life.Before)
			}
		default:
			f.tellLocked(s, news{kind: born, from: life.First}, sc)
		}
	}
	ok := !sh.RetiredSince(f.mark) || f.tellMissedLocked(sc)
	f.mark = mark
	return ok
}

func (r *roster) has(id store.ID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, known := r.findLocked(id)
	return known
}

// comeBack gives the entry of a series its new life, as one that has ended. It returns false if there is no entry.
func (r *roster) comeBack(id store.ID, before int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	n, known := r.findLocked(id)
	if known {
		e := &r.entries[n]
		r.forgetLocked(n, min(e.seen, before)+1)
		r.version++
		r.ids[n], e.seen, e.traits = id, before, ended|revenant
	}
	return known
}

// tellMissedLocked tells of the series that may have had a whole life since the feed last looked, which takes three sweeps.
// Those are retired by now, or have come back, perhaps a moment ago. It reports success.
func (f *feed) tellMissedLocked(sc *scratch) bool {
	sh := f.shard.store
	oldest, ok := sh.Oldest(f.family.metric, f.pos)
	if oldest == math.MaxInt64 {
		return ok
	}
	oldest = max(oldest, never)
	series, err := sh.Select(nil, f.selector, oldest, math.MaxInt64)
	if !ok || err != nil {
		return false
	}
	for _, s := range series {
		life, live := sh.Life(s.ID)
		if live && !life.Returned {
			continue
		}
		f.roster.forgetSeries(s.ID, oldest, never)
		f.tellLocked(s, news{kind: resumed, from: oldest}, sc)
		// The roster may know it though no part has it now, and the next one would trust that entry.
		if n, id, seen, known := f.roster.entryOf(s.ID); known && !live && f.retireLocked(n, id, max(seen+1, oldest), sc) != nil {
			return false
		}
	}
	return true
}

// entryOf returns the number of a series, the life that it stands for, and how far that has been seen.
func (r *roster) entryOf(of store.ID) (n int32, id store.ID, seen int64, known bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	n, known = r.findLocked(of)
	if known {
		id, seen = r.ids[n], r.entries[n].seen
	}
	return n, id, seen, known
}

// tellLocked gives news to the parts that select a series.
func (f *feed) tellLocked(s store.Series, n news, sc *scratch) {
	r, told := &f.roster, false
	n.labels = f.shard.store.Labels(s)
	started := f.started.Load()
	f.family.candidates(n.labels, func(sum *summary) {
		if sum.seq > started || (n.cut && !sum.reads(n.to)) {
			return
		}
		selects, sure := sum.selects(n.labels)
		if !selects {
			return
		}
		i, found := f.findLocked(sum)
		if !found {
			if sum.gone.Load() {
				return
			}
			f.parts = slices.Insert(f.parts, i, newEmptyPart(sum, f))
		}
		if p := f.parts[i]; !sure || p.blind.Load() {
			p.makeBlind()
			return
		}
		if n.kind != rewritten {
			r.mu.Hold(func() {
				n.number = r.enrollLocked(s.ID, sc.now)
				if n.kind == born && !told {
					r.births++
					r.entries[n.number].born = r.births
				} else if n.kind == resumed {
					r.entries[n.number].traits |= revenant
				}
			})
		}
		p := f.parts[i]
		p.inbox = append(p.inbox, &n)
		told = true
		sum.chargeInbox(1)
		p.hasNews.Store(true)
	})
}

func (s *summary) chargeInbox(places int) {
	s.bytes.Add(int64(places) * inboxBytes)
	s.total.Add(int64(places) * inboxBytes)
}

// takeNews empties the inbox, and returns what it held. The caller holds p.mu.
func (p *part) takeNews() (inbox []*news, floor int64) {
	f := p.feed
	f.mu.Lock()
	defer f.mu.Unlock()
	inbox, p.inbox, p.births = p.inbox, nil, f.roster.births
	p.hasNews.Store(false)
	p.summary.chargeInbox(-len(inbox))
	return inbox, f.floor
}

// absorbLocked takes in the feed's news and the retention floor. It reads no samples.
func (p *part) absorbLocked() {
	inbox, floor := p.takeNews()
	reach := p.summary.leaf.Reach
	var known map[int32]int32
	if slices.ContainsFunc(inbox, func(n *news) bool { return n.kind != rewritten && (n.kind != born || p.stage == starting) }) {
		known = p.membersAmongLocked(inbox)
	}
	retracted := map[int32]int64{}
	for _, n := range inbox {
		if n.kind == rewritten {
			p.soilLocked(p.groupOfLocked(n.labels), n.from, min(n.to, forever)+reach)
			continue
		}
		i, isMember := known[n.number]
		if isMember {
			p.feed.roster.letGo(n.number)
		} else {
			i = p.admitLocked(n.number, n.labels, p.groupOfLocked(n.labels))
			if known != nil {
				known[n.number] = i
			}
		}
		switch {
		case n.kind == born && !isMember && n.from == math.MaxInt64:
			p.lagLocked(i, never)
		case n.kind == born && !isMember:
			p.lagLocked(i, n.from-1)
		case n.kind == resumed:
			p.soilLocked(p.members.groups.at(i), n.from, forever)
			if was, ok := retracted[i]; !ok || n.from-1 < was {
				retracted[i] = n.from - 1
			}
		}
	}
	p.retractLocked(retracted)
	if floor > p.floor {
		for g := 0; g < len(p.groups) && floor+reach > p.lo; g++ {
			p.soilLocked(int32(g), p.floor, floor+reach)
		}
		p.floor = floor
	}
}

// staleLocked reports whether absorbLocked has anything to do.
func (p *part) staleLocked(floor int64) bool {
	return p.hasNews.Load() || (floor > p.floor && floor+p.summary.leaf.Reach > p.lo)
}

// absorb is absorbLocked for upkeep. If many series lag, it makes the part due, since reads must evaluate them until then.
func (p *part) absorb() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.usableLocked() {
		return
	}
	had := len(p.laggards)
	p.absorbLocked()
	if len(p.laggards)-had > p.members.len()/8 {
		p.due.Store(min(p.due.Load(), p.summary.clock.Load()))
	}
	p.accountLocked()
}
