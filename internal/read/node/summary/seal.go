package summary

import (
	"time"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/summary/members"
	"harborline.example/tidemark/internal/read/node/summary/memo"
	"harborline.example/tidemark/internal/store"
)

// endAfterStale is how long after a stale marker a series is taken to have ended. A failed scrape writes one too.
const endAfterStale = 60_000

// sealer moves a part's watermarks as far as the samples allow, and adds the steps that they pass to the panes.
type sealer struct {
	folder
	waiting   int // the series that only the newest step is not final for
	arrears   arrears
	limit     time.Duration // after which it breaks off
	owed      time.Duration // how long the rest would have taken then
	paneBytes int           // when the part was last counted
}

// seal does the part's upkeep. m may be nil. keep says that other parts will want the same values from it.
func (p *part) seal(sc *scratch, m *memo.Memo, keep bool) error {
	_, err := p.sealWithin(sc, m, keep, unlimited)
	return err
}

// sealWithin is seal with a limit. If it breaks off there, the part stays due, and it returns how long the rest would take.
func (p *part) sealWithin(sc *scratch, m *memo.Memo, keep bool, limit time.Duration) (owed time.Duration, _ error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.usableLocked() {
		return 0, nil
	}
	p.absorbLocked(sc)
	s, now := p.summary, sc.now
	if err := p.measureRetireesLocked(sc); err != nil || !p.usableLocked() {
		return 0, err
	}
	sl := p.newSealerLocked(sc, m, keep)
	sl.limit = limit
	if err := sl.sealAll(); err != nil || !p.usableLocked() {
		return 0, err
	}
	if sl.owed > 0 {
		p.accountLocked()
		return sl.owed, nil
	}
	p.tended = s.edge()
	if now-p.reviewed >= idleEvery-lazyEvery/2 {
		p.reviewed = now
		p.reviewLocked()
	}
	if err := p.tidyPanesLocked(p.idle(now), sc); err != nil || !p.usableLocked() {
		return 0, err
	}
	p.dozes.Store(p.idle(now))
	p.due.Store(p.nextUpkeepLocked(now, sl.waiting))
	if len(p.groups) == 0 && s.window.Live() && p.from <= s.start() && p.feed.unlinkIfIdle(p) {
		p.releaseLocked()
	}
	p.accountLocked()
	return 0, nil
}

// lastSealable returns the last stored step that has come, or never if the window has no steps.
func (s *summary) lastSealable(now int64) int64 {
	if s.window.Step == 0 {
		return never
	}
	return s.lastStep(min(s.edge(), now))
}

// newSealerLocked moves the part's own watermark to the last step that has come, or is about to. The series that rest go with it.
func (p *part) newSealerLocked(sc *scratch, m *memo.Memo, keep bool) *sealer {
	s := p.summary
	sealed := max(p.sealed, s.lastSealable(sc.now))
	if p.stage == ready && p.eagerLocked(sc.now) {
		sealed = max(sealed, s.lastStep(s.edge()+lead))
	}
	passed, times := s.steps(max(p.sealed+1, p.lo, s.start()), sealed), span{forever, s.edge()}
	if passed.N > 0 {
		times = span{passed.Start, max(times.to, sealed)}
	}
	p.wakeForLocked(times)
	p.sealed = sealed
	sl := &sealer{folder: folder{part: p, sc: sc, sink: &paneSink{part: p}, leaf: s.leaf, memo: m, keep: keep}, limit: unlimited}
	sl.paneBytes = p.paneBytesLocked()
	for group := 0; group < len(p.resting.pools) && passed.N > 0; group++ {
		sl.foldPool(int32(group), passed)
	}
	return sl
}

// sealAll lets go of the lock now and then. If the members change meanwhile, it may pass over some, which the next upkeep takes.
// After an error the part has failed.
func (sl *sealer) sealAll() (err error) {
	if sl.summary.window.Step == 0 {
		return nil
	}
	goesOn := func() bool { return err == nil && sl.owed == 0 && sl.makeWay() && sl.mayGrow() }
	began := sl.worked()
	for at := 0; at < len(sl.members.List) && goesOn(); {
		at, err = sl.sealMembers(at)
		if worked := sl.worked() - began; worked > sl.limit && at > 0 {
			sl.owed = worked * time.Duration(len(sl.members.List)-at) / time.Duration(at)
		}
	}
	for at := 0; at < len(sl.retired.list) && goesOn(); {
		at, err = sl.sealRetirees(at)
	}
	sl.flush()
	if err != nil {
		sl.failLocked()
	}
	return err
}

// mayGrow reports whether the panes still fit. See account.go.
func (sl *sealer) mayGrow() bool {
	bytes := sl.paneBytesLocked()
	if int64(bytes-sl.paneBytes) < sl.summary.total.step {
		return true
	}
	sl.paneBytes = bytes
	return sl.mayGrowLocked()
}

// worked reads the worker's clock, if there is a limit.
func (sl *sealer) worked() time.Duration {
	if sl.limit == unlimited {
		return 0
	}
	return sl.sc.worker.Worked()
}

// makeWay lets the reads that wait for the part go first, and those that wait for a core. It reports whether the part
// is still of use.
func (sl *sealer) makeWay() bool {
	if sl.stage == starting || (sl.sc.worker != nil && !sl.sc.worker.Due()) {
		return true
	}
	sl.flush()
	return sl.makeWayLocked(sl.sc)
}

// makeWayLocked is sealer.makeWay for any work on a part.
func (p *part) makeWayLocked(sc *scratch) bool {
	if sc.worker != nil && !sc.worker.Due() {
		return true
	}
	p.mu.Without(sc.pause)
	return p.usableLocked()
}

// sealMembers seals a batch of members from a place on, and returns the place after them.
func (sl *sealer) sealMembers(from int) (next int, err error) {
	s, sc, list := sl.summary, sl.sc, sl.members.List
	to := min(from, len(list))
	from = to
	behind := sc.behind[:0]
	most := s.stripsAtOnce(s.steps(sl.sealed, sl.sealed))
	if sl.limit < time.Second { // A whole batch of a costly function can take that long.
		most = 1
	}
	for ; to < len(list); to++ {
		if len(behind) >= most && list[to].Strip != list[to-1].Strip {
			break
		}
		if list[to].Through < sl.sealed {
			behind = append(behind, list[to])
		}
	}
	sc.behind = behind
	if len(behind) == 0 {
		return to, nil
	}
	progress, err := sl.progressOf(behind)
	if err != nil {
		return 0, err
	}
	moved, tasks, err := sl.advance(list[from:to], progress)
	if err != nil {
		return 0, err
	}
	if err := sl.foldTasks(tasks); err != nil {
		return 0, err
	}
	sl.members.Replace(from, to, moved)
	return from + len(moved), nil
}

// progressOf returns how far the strips of some members are final, until the next call. It may tell of other lanes too.
func (sl *sealer) progressOf(some []members.Member) ([]store.Progress, error) {
	sc, m := sl.sc, sl.memo
	if m == nil {
		return sl.askProgress(sc.stripsOf(some))
	}
	m.Revise(sl.feed.revision.Load())
	sc.strips = sc.strips[:0]
	for i := range some {
		if id := some[i].Strip; !m.HasProgress(id) && (i == 0 || id != some[i-1].Strip) {
			sc.strips = append(sc.strips, store.Strip{ID: id, Mask: lane.Full})
		}
	}
	if len(sc.strips) > 0 {
		progress, err := sl.askProgress(sc.strips)
		if err != nil {
			return nil, err
		}
		m.KeepProgress(sc.strips, progress)
	}
	sc.progress = sc.progress[:0]
	for i := range some {
		sc.progress = m.AppendProgress(sc.progress, int32(i), some[i].Strip)
	}
	return sc.progress, nil
}

// askProgress asks the store, and has it watch the series that have ended.
func (sl *sealer) askProgress(strips []store.Strip) ([]store.Progress, error) {
	sc, endedBy := sl.sc, sl.sc.now-endAfterStale
	sc.progress = sc.store.Progress(sc.progress[:0], strips)
	sc.lanes = sc.lanes[:0]
	for _, pr := range sc.progress {
		if pr.MayBeStale && pr.Newest <= endedBy {
			for i := range pr.Lanes.All() {
				sc.lanes = append(sc.lanes, store.Lane{Strip: strips[pr.Index].ID, Lane: uint8(i)})
			}
		}
	}
	if len(sc.lanes) == 0 {
		return sc.progress, nil
	}
	sc.findSeries(sl.summary, sl.markLocked())
	ended, err := sc.store.WatchEnded(sc.series, endedBy, &sc.samples)
	if ended {
		sc.progress = sc.store.Progress(sc.progress[:0], strips)
	}
	return sc.progress, err
}

// advance returns some members with their new watermarks, and the steps that those pass. progress is of the members that are
// behind the part.
func (sl *sealer) advance(some []members.Member, progress []store.Progress) (moved []members.Member, tasks []task, _ error) {
	s, sc := sl.summary, sl.sc
	moved, tasks = sc.moved[:0], sc.tasks[:0]
	var (
		index int32
		last  span
		g     leaf.Grid
	)
	for _, m := range some {
		if m.Through >= sl.sealed {
			moved = members.Append(moved, m)
			continue
		}
		for ; len(progress) > 0 && progress[0].Index == index; progress = progress[1:] {
			pr, piece := &progress[0], m
			piece.Lanes &= pr.Lanes
			if piece.Lanes == 0 {
				continue
			}
			piece.Through = sl.sealed
			if pr.Final < sl.sealed {
				piece.Through = max(m.Through, s.lastStep(max(pr.Final, never)))
			}
			m.Lanes &^= pr.Lanes
			moved = members.Append(moved, piece)
			if piece.Through+s.window.Step == sl.sealed {
				sl.waiting += piece.Lanes.Len()
			}
			if passed := (span{m.Through, piece.Through}); passed != last { // Most members pass the same steps.
				last = passed
				g = s.steps(max(passed.from+1, sl.lo), passed.to)
			}
			if g.N > 0 && pr.Newest > g.Start-s.leaf.Reach {
				if err := sl.admit(piece.Lanes.Len(), g, pr.Newest); err != nil {
					return nil, nil, err
				}
				tasks = appendTask(tasks, task{piece, g})
			}
		}
		if m.Lanes != 0 { // They have retired, or are newer than the progress.
			moved = members.Append(moved, m)
		}
		index++
	}
	sc.moved = moved
	sc.tasks = tasks
	return moved, tasks, nil
}

// appendTask appends t, or joins it with the last.
func appendTask(tasks []task, t task) []task {
	if n := len(tasks) - 1; n >= 0 && tasks[n].Strip == t.Strip && tasks[n].grid == t.grid {
		tasks[n].Lanes |= t.Lanes
		return tasks
	}
	return append(tasks, t)
}

// sealRetirees is sealMembers for the retirees, which are final for good.
func (sl *sealer) sealRetirees(from int) (next int, err error) {
	s, list := sl.summary, sl.retired.list
	g := s.steps(sl.lo, sl.sealed)
	batch := list[from:min(from+s.batch, len(list))]
	places := sl.sc.picked[:0]
	for i := range batch {
		if g.Within(batch[i].through+1, batch[i].reaches(s)).N > 0 {
			if err := sl.admit(1, g.Within(batch[i].through+1, forever), batch[i].newest); err != nil {
				return 0, err
			}
			places = append(places, int32(from+i))
		}
	}
	sl.sc.picked = places
	err = sl.foldRetirees(places, g, true)
	for i := range batch {
		batch[i].through = sl.sealed
	}
	return from + len(batch), err
}

// completeLocked returns the least watermark.
func (p *part) completeLocked() int64 {
	least := p.sealed
	for _, m := range p.members.List {
		if m.Lanes != 0 {
			least = min(least, m.Through)
		}
	}
	for i := range p.retired.list {
		if r := &p.retired.list[i]; r.through < r.reaches(p.summary) {
			least = min(least, r.through)
		}
	}
	return least
}
