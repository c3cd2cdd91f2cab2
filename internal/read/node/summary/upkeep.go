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
	"unique"

	"harborline.example/tidemark/internal/plan/leaf"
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
// It gives way to a new plan version, which may be the one that sheds the work, and the next tick goes on from there.
func (k *Keeper) visitDue(ctx context.Context, st *state) {
	now := st.clock.Load()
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
				if k.cfg.Control.Plan() != st.plan {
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
	var due, attentive []*part
	for _, p := range parts {
		if p.hasNews.Load() {
			sc.of = p.summary
			p.absorb()
			sc.of = nil
			sc.pause()
		}
		idle := p.idle(now)
		if p.due.Load() <= now || (!idle && p.dozes.Load()) {
			due = append(due, p)
		}
		if !idle && p.summary.window.Step > 0 {
			attentive = append(attentive, p)
		}
	}
	if since := now - f.reviewed; since >= idleEvery+lazyEvery || (since >= lazyEvery-tick.Milliseconds() && len(due) > 0) {
		f.reviewed = now
		k.checkAll(parts, f.review(sc))
	}
	k.sealAll(f, due, attentive, sc)

	began := sc.worker.Worked()
	preparing, err := f.roster.prepare(sc)
	k.checkAll(attentive, err)
	chargeByMembers(attentive, sc.worker.Worked()-began)

	next := now + pollEvery - (now+f.phase)%pollEvery
	if preparing {
		next = now + 1
	}
	for _, p := range parts {
		if p.cold.Load() || p.soiled.Load() {
			k.queuePart(p)
		}
		next = min(next, p.due.Load())
	}
	f.due.Store(next)
}

// sealAll takes the parts of one expression together, and then drops the columns that are of no more use.
func (k *Keeper) sealAll(f *feed, due, attentive []*part, sc *scratch) {
	slices.SortFunc(due, func(a, b *part) int {
		x, y := a.summary, b.summary
		return cmp.Or(strings.Compare(x.leaf.Series, y.leaf.Series), cmp.Compare(x.leaf.Reach, y.leaf.Reach), cmp.Compare(x.window.Step, y.window.Step))
	})
	// A flood brings thousands of expressions of one metric. Asking every part about every column after each of them would
	// hold up a tick for minutes, while the parts' news piles up.
	users := map[unique.Handle[expression]][]*part{}
	for _, p := range attentive {
		users[p.summary.expression] = append(users[p.summary.expression], p)
	}
	useless := func(c *stepValues) bool {
		if c.wantedBy != nil && c.at+linger < c.wantedBy.edge() {
			c.wantedBy = nil
		}
		return c.wantedBy == nil && !slices.ContainsFunc(users[c.expression], func(p *part) bool { return p.needs(c) })
	}
	for len(due) > 0 {
		n, e := 1, due[0].summary.expression
		for n < len(due) && due[n].summary.expression == e {
			n++
		}
		began := sc.worker.Worked()
		for i, p := range due[:n] {
			sc.of = p.summary
			k.upkeep(p, sc, i < n-1 || slices.ContainsFunc(users[e], p.isAwaitedBy))
			sc.of = nil
			sc.pause()
		}
		chargeByMembers(due[:n], sc.worker.Worked()-began)
		due = due[n:]
		if len(due) > 0 {
			f.roster.dropColumns(func(c *stepValues) bool { return c.expression == e && useless(c) })
		}
	}
	f.roster.dropColumns(useless)
}

// isAwaitedBy reports whether another part has the same expression, and a step that it has yet to seal.
func (p *part) isAwaitedBy(o *part) bool {
	s := o.summary
	return o != p && s.expression == p.summary.expression && o.openFrom.Load() <= s.lastStep(s.edge())
}

// needs reports whether a column is of a step that the part has yet to seal.
func (p *part) needs(c *stepValues) bool {
	s := p.summary
	return s.expression == c.expression && c.at >= p.openFrom.Load() && c.at <= s.edge()+lead && s.window.OnGrid(leaf.Instant(c.at))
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

func (k *Keeper) upkeep(p *part, sc *scratch, keep bool) {
	if p.failed() {
		p = p.feed.replace(p)
		if p != nil {
			k.startPart(p, sc)
		}
		return
	}
	if err := p.lookFurther(sc); err != nil {
		k.check(p, err)
	} else {
		k.check(p, p.seal(sc, keep))
	}
	k.queuePart(p)
}

func (k *Keeper) checkAll(parts []*part, err error) {
	for i := 0; err != nil && i < len(parts); i++ {
		k.check(parts[i], err)
	}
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
	if errors.Is(err, store.ErrClosed) || errors.Is(err, errFeedLost) {
		return
	}
	k.cfg.Logger.Warn("a summary lost its coverage of a shard", "summary", p.summary.id, "shard", p.feed.shard.id, "err", err)
	if errors.Is(err, store.ErrCorrupt) {
		k.cfg.Shards.Damaged(p.feed.shard.id, err)
	}
}

// accountUpkeep turns the time spent on each summary into a rate, once a minute.
func (k *Keeper) accountUpkeep(st *state) {
	const minute = 60_000
	now := st.clock.Load()
	elapsed := now - k.accounted
	if elapsed >= 0 && elapsed < minute {
		return
	}
	k.accounted = now
	for _, s := range st.summaries {
		s.upkeep.Store(s.busy.Swap(0) * minute / max(elapsed, minute))
	}
}
