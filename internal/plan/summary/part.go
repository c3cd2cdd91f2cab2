package summary

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/read/kernel"
	"harborline.example/tidemark/internal/store"
)

// stage is where a part is in its life.
type stage uint8

const (
	starting stage = iota // its members are being selected
	ready
	failed // it met an error, covers nothing and will be replaced
)

// part is one summary on one shard.
type part struct {
	seq      uint64 // the summary's
	summary  *summary
	feed     *feed
	sketches *kernel.Panes // for long quantile windows, else nil; it has its own locks
	inbox    []news        // guarded by feed.mu, and emptied only while mu is held too

	hasNews     atomic.Bool  // the inbox is not empty
	due         atomic.Int64 // the time of the next upkeep
	lastRead    atomic.Int64 // when a read last wanted the stored steps of many members
	lastInstant atomic.Int64 // when one last wanted an instant of many
	queued      atomic.Bool  // a job to warm or repair it is waiting or running
	cold        atomic.Bool  // counted in its summary's and its feed's cold
	postings    atomic.Pointer[postings]

	warming sync.Mutex // held for a backfill or a repair, and never waited for

	mu       sync.RWMutex
	stage    stage
	released bool // it is in no account any more
	// repairedLast makes repair and backfill take turns, so that constant rewrites cannot keep a part young.
	repairedLast bool
	eager        bool // at the last upkeep

	// The package's rule holds for steps from lo on, except that those before from still lack
	// what a running backfill will add. lo <= from, and from is where coverage begins.
	lo, from int64
	began    int64 // the edge when it started, from which backfill is measured
	sealed   int64 // the edge at the last upkeep
	reviewed int64 // when upkeep last looked at every member
	horizon  int64 // every series with a sample that matters, up to this time, is a member
	floor    int64 // the retention floor that the panes reflect

	register    *register
	ids         idList // of the register, as far as the members need
	members     []member
	labels      []labels.Labels // of the members, if the summary needs them
	past        int             // members before this one have ended, and are in the panes in full
	memberIndex index
	groups      []group
	groupIndex  index
	panes       []pane         // by time
	dirty       map[int32]span // by group; nil if empty
	outlooks    []*outlook     // of the first members, while instants are read; any may be nil

	outlookBytes int64 // that they point to
	labelBytes   int64 // of the groups and the members that only this part keeps alive
	idBytes      int64 // of its entries in the register
	charged      usage
}

// span is an inclusive range of evaluation times.
type span struct{ from, to int64 }

type usage struct{ bytes, series, groups int64 }

// group lists its members from the last to the first, through member.next.
type group struct {
	labels labels.Labels
	last   int32
	size   int32
	row    int // where it was in the pane that it last wrote to
}

// newPart returns a part that must be started.
func newPart(s *summary, f *feed) *part {
	p := &part{seq: s.seq, summary: s, feed: f, sketches: kernel.NewPanes(s.leaf), horizon: forever, floor: f.shard.store.Floor()}
	p.register = f.currentRegister(s.clock.Load())
	p.due.Store(forever)
	p.lastRead.Store(s.clock.Load() - eagerFor/2) // someone has asked for it, and will refresh within a minute
	p.lastInstant.Store(never)
	p.setCold(true)
	return p
}

// newEmptyPart returns the part of a summary that has had no series here until now. It covers the whole window.
func newEmptyPart(s *summary, f *feed) *part {
	p := newPart(s, f)
	p.stage, p.lo, p.from, p.began, p.sealed, p.reviewed = ready, s.start(), s.start(), s.edge(), s.edge(), never
	p.due.Store(s.clock.Load())
	p.setCold(false)
	return p
}

func (p *part) store() *store.Shard { return p.feed.shard.store }

func (p *part) setCold(cold bool) {
	if p.cold.Swap(cold) == cold {
		return
	}
	n := int64(-1)
	if cold {
		n = 1
	}
	p.summary.cold.Add(n)
	p.feed.cold.Add(n)
}

// accountLocked brings the summary's sums up to date with the part.
func (p *part) accountLocked() {
	var u usage
	if !p.released {
		u = usage{bytes: p.bytesLocked(), series: int64(len(p.members) - p.past), groups: int64(len(p.groups))}
	}
	s := p.summary
	s.bytes.Add(u.bytes - p.charged.bytes)
	s.total.Add(u.bytes - p.charged.bytes)
	s.series.Add(u.series - p.charged.series)
	s.groups.Add(u.groups - p.charged.groups)
	p.charged = u
	p.setCold(!p.released && (p.stage != ready || p.from > s.start()))
}

func (p *part) bytesLocked() int64 {
	n := int(unsafe.Sizeof(*p)) + sizeOf(p.members) + sizeOf(p.labels) + sizeOf(p.memberIndex) + sizeOf(p.groups) + sizeOf(p.groupIndex) + sizeOf(p.panes) + sizeOf(p.outlooks)
	for i := range p.panes {
		n += p.panes[i].bytes
	}
	return int64(n+p.postings.Load().bytes()) + p.sketches.Bytes() + p.labelBytes + p.idBytes + p.outlookBytes
}

func sizeOf[T any](s []T) int {
	var item T
	return cap(s) * int(unsafe.Sizeof(item))
}

// release takes a part that its feed no longer lists out of the accounts. It stays readable.
func (p *part) release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.released = true
	p.accountLocked()
}

// usableLocked reports whether there is any point in working on the part.
func (p *part) usableLocked() bool { return p.stage == ready && !p.released }

// staleLocked reports whether absorbLocked has anything to do.
func (p *part) staleLocked(floor int64) bool {
	return p.hasNews.Load() || floor > p.floor && floor+p.summary.leaf.Reach > p.lo
}

// absorbLocked takes in new series, rewrites and the retention floor. It reads no samples.
func (p *part) absorbLocked() {
	p.feed.mu.Lock()
	inbox := p.inbox
	p.inbox = nil
	p.hasNews.Store(false)
	p.feed.mu.Unlock()

	reach := p.summary.leaf.Reach
	for _, n := range inbox {
		i := p.adoptLocked(n.series, n.born)
		if m := &p.members[i]; !n.born {
			// A repair folds only what the samples up to m.seen reach, so it cannot make up for later ones.
			if m.assumed() && n.to > m.seen && n.from <= m.through {
				p.retractLocked(m)
			}
			p.soilLocked(m.group, n.from, min(max(n.to, never)+reach, m.through))
		}
		if i < len(p.outlooks) {
			p.outlooks[i] = nil
		}
	}
	if floor := p.store().Floor(); floor > p.floor {
		for g := 0; g < len(p.groups) && floor+reach > p.lo; g++ {
			p.soilLocked(int32(g), p.floor, min(floor+reach, p.summary.edge()+lead))
		}
		p.floor = floor
	}
}

// absorb is absorbLocked for upkeep. If many series are new, it makes the part due, since reads must evaluate them in full until then.
func (p *part) absorb() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.usableLocked() {
		return
	}
	had := len(p.members)
	p.absorbLocked()
	if len(p.members)-had > (had-p.past)/8 {
		p.due.Store(min(p.due.Load(), p.summary.clock.Load()))
	}
	p.accountLocked()
}

func (p *part) failed() bool {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.stage == failed
}
