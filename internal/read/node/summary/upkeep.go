package summary

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/read/node/summary/memo"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
)

const (
	// pollEvery is the longest time between visits to a feed, which bounds what piles up in it.
	pollEvery = 5_000
	// recruitEvery is how long a tick's upkeep runs before it takes another core.
	recruitEvery = 50 * time.Millisecond
)

// visitDue visits feeds shard by shard. It adds a worker for as long as work is left, up to half the cores.
// It gives way to a new plan version, which may be the one that sheds the work, and to evictions, and the next tick goes on from there.
func (k *Keeper) visitDue(ctx context.Context, st *state) {
	now := st.clock.Load()
	k.share.earn(now)
	k.share.allot(st)
	var next atomic.Int64
	work := func(between func()) {
		w := k.cfg.Cores.Begin(sched.Upkeep)
		defer w.End()
		var parts []*part
		for i := int(next.Add(1)) - 1; i < len(st.feeds) && ctx.Err() == nil; i = int(next.Add(1)) - 1 {
			if f := st.feeds[(k.resumeAt+i)%len(st.feeds)]; f.due.Load() <= now {
				k.workOn(f, pacedScratch(ctx, f, w), func(sc *scratch) {
					parts = f.snapshot(parts[:0])
					k.visit(f, parts, sc)
				})
				if k.cfg.Control.Plan() != st.plan || k.mustEvict() {
					return
				}
				between()
			}
		}
	}
	var helpers sync.WaitGroup
	more, since := k.cfg.Cores.Count()/2-1, time.Now()
	work(func() {
		if more > 0 && time.Since(since) > recruitEvery {
			more, since = more-1, since.Add(recruitEvery)
			helpers.Go(func() { work(func() {}) })
		}
	})
	helpers.Wait()
	if taken := int(next.Load()); taken < len(st.feeds) {
		k.resumeAt = (k.resumeAt + taken) % len(st.feeds)
	}
}

// visit does the upkeep that is due on a feed.
func (k *Keeper) visit(f *feed, parts []*part, sc *scratch) {
	now := sc.now
	var due []*part
	for _, p := range parts {
		if p.hasNews.Load() {
			sc.of = p.summary
			p.absorb(sc)
			sc.of = nil
			sc.pause()
		}
		if p.due.Load() <= now || (p.dozes.Load() && !p.idle(now)) {
			due = append(due, p)
		}
	}
	k.sealAll(due, sc)

	next := now + pollEvery - (now+f.phase)%pollEvery
	for _, p := range parts {
		if p.cold.Load() || p.soiled.Load() {
			k.queuePart(p)
		}
		next = min(next, p.due.Load())
	}
	f.due.Store(next)
}

// sealAll takes the parts of one expression together, with a memo. Those whose values may serve the most others go first.
func (k *Keeper) sealAll(due []*part, sc *scratch) {
	slices.SortFunc(due, func(a, b *part) int {
		x, y := a.summary, b.summary
		return cmp.Or(strings.Compare(x.leaf.Series, y.leaf.Series), cmp.Compare(x.leaf.Reach, y.leaf.Reach),
			cmp.Compare(x.window.Step, y.window.Step), cmp.Compare(b.size.Load(), a.size.Load()))
	})
	var m *memo.Memo
	if len(due) > 1 {
		m = memo.Get()
		defer m.Release()
	}
	for len(due) > 0 {
		n, first := 1, due[0].summary
		for n < len(due) && due[n].summary.expression == first.expression {
			n++
		}
		began := sc.worker.Worked()
		tended := due[:0]
		for i, p := range due[:n] {
			if !k.cfg.Control.Plan().Has(p.summary.id) { // On an overdrawn node, a visit outlasts the versions that shed its work.
				continue
			}
			limit := k.timeFor(p, sc.now)
			if limit == 0 {
				p.holdBack(sc.now, 0)
				continue
			}
			tended = append(tended, p)
			sc.of = p.summary
			k.upkeep(p, sc, m, first.shares && i < n-1, limit)
			sc.of = nil
			sc.pause()
		}
		chargeByMembers(tended, sc.worker.Worked()-began)
		due = due[n:]
		if m != nil {
			m.ForgetValues()
		}
	}
}

// chargeByMembers shares out the time of work that some parts had done together.
func chargeByMembers(parts []*part, worked time.Duration) {
	const fixedCost = 32 // of a part, in members
	var total int64
	for _, p := range parts {
		total += int64(p.size.Load()) + fixedCost
	}
	for _, p := range parts {
		p.summary.busy.Add(int64(worked) * (int64(p.size.Load()) + fixedCost) / total)
	}
}

func (k *Keeper) upkeep(p *part, sc *scratch, m *memo.Memo, keep bool, limit time.Duration) {
	began := sc.worker.Worked()
	defer func() { k.share.left.Add(int64(began - sc.worker.Worked())) }()
	if p.failed() {
		p = p.feed.replace(p)
		if p != nil {
			k.startPart(p, sc)
		}
		return
	}
	var owed time.Duration
	err := p.lookFurther(sc)
	if err == nil {
		owed, err = p.sealWithin(sc, m, keep, limit)
	}
	k.check(p, err)
	if owed > 0 {
		p.holdBack(sc.now, owed)
	}
	k.queuePart(p)
}

// check gives up a part whose background work met an error.
func (k *Keeper) check(p *part, err error) {
	if err == nil {
		return
	}
	p.fail()
	if errors.Is(err, errRunTooLarge) {
		p.due.Store(p.summary.clock.Load())
		return
	}
	if errors.Is(err, store.ErrClosed) || errors.Is(err, errFeedLost) || errors.Is(err, errOutgrown) {
		return
	}
	k.cfg.Logger.Warn("a summary lost its coverage of a shard", "summary", p.summary.id, "shard", p.feed.shard.id, "err", err)
	if errors.Is(err, store.ErrCorrupt) {
		k.cfg.Shards.Damaged(p.feed.shard.id, err)
	}
}

// accountUpkeep turns the time spent on each summary into a rate, about once a minute. A period ends with some work, so that
// this counts for just the time that it covers. A new summary has a first figure in a quarter of that time.
func (st *state) accountUpkeep() {
	const minute = 60_000
	now := st.clock.Load()
	for _, s := range st.summaries {
		s.accounted = cmp.Or(s.accounted, now)
		busy := s.busy.Load()
		worked := busy != s.lastBusy
		s.lastBusy = busy
		owed := s.owed.Swap(0)
		switch elapsed := now - s.accounted; {
		case s.lapsed.Swap(false):
			s.accounted = now
			s.busy.Store(0)
			s.lastBusy = 0
		case elapsed < firstFigureAfter:
		case now-s.heldAt.Load() < pollEvery: // Its work does not cover the period, so that goes on.
			s.upkeep.Store(max(s.upkeep.Load(), (busy+owed)/elapsed*minute))
		case elapsed >= minute && (worked || elapsed > 2*wideIdleEvery):
			s.upkeep.Store(s.busy.Swap(0) * minute / elapsed)
			s.accounted, s.seasoned = now, true
			s.lastBusy = 0
		case worked && !s.seasoned:
			s.upkeep.Store(busy * minute / elapsed)
		}
	}
}
