package summary

import (
	"time"

	"harborline.example/tidemark/internal/store"
)

// lookAhead is how far past its edge a lagging window selects series. Those that
// retired long ago are never born, so such a window selects again as it slides.
const lookAhead = 3_600_000

// start selects the part's series and makes it live: it covers every step after the present edge.
func (p *part) start(sc *scratch) error {
	var gone bool
	p.mu.HoldShared(func() { gone = p.stage == released || p.blind.Load() })
	if gone { // It may have waited for its turn.
		return nil
	}
	s := p.summary
	start, edge := s.start(), s.edge()
	horizon := int64(forever)
	if s.window.Until != 0 {
		horizon = edge
	} else if s.window.Lag != 0 {
		horizon = edge + lookAhead
	}
	// Nobody looks past the stage of a part that is starting, so this one is built apart and then copied. The feed is already
	// collecting its news, so none can fall in between.
	built := &part{summary: s, feed: p.feed, sealed: never}
	wanted := p.whileKept(sc, sc.pause)
	oldest := min(s.lastStep(min(edge, sc.now)), s.openFrom()) - s.leaf.Reach + 1
	if err := built.adoptLocked(span{oldest, horizon}, sc, wanted); err != nil {
		return err
	}
	empty := built.series == 0
	if empty && s.window.Step > 0 {
		past, err := p.store().Selection(s.leaf.Matchers, start-s.leaf.Reach+1, horizon).NextWith(nil, 1, wanted)
		if err != nil {
			return err
		}
		empty = len(past) == 0
	}
	if !p.feed.follow() { // The news must reach as far as the selection.
		return errFeedLost
	}

	var err error
	p.mu.Hold(func() {
		if p.stage == released {
			return
		}
		p.membership = built.membership
		p.began = edge
		p.tended = edge
		p.horizon = horizon
		p.lo = forever
		p.absorbLocked(sc)
		p.members.compact(nil)
		if err = p.newSealerLocked(sc, nil, false).sealAll(); err != nil { // It only sets the watermarks.
			return
		}
		p.lo = max(p.sealed+1, start)
		if s.window.Step == 0 || (empty && len(p.groups) == 0) {
			p.lo = start
		}
		p.from = p.lo
		p.stage = ready
		p.mayPutOffLocked(sc.now)
	})
	if err != nil {
		return err
	}
	return p.seal(sc, nil, false)
}

func (p *part) whileKept(sc *scratch, between func()) func() error {
	return sc.whileWanted(func() bool {
		between()
		return !p.summary.gone.Load() && !p.blind.Load()
	})
}

// adoptLocked gives a new part all its live series, and the retired ones that have samples in a range.
func (p *part) adoptLocked(in span, sc *scratch, between func() error) error {
	s, sh := p.summary, p.store()
	selection := sh.Selection(s.leaf.Matchers, in.from, in.to).AllLive().ForOneRead(s.groupNames())
	var groups classGroups
	live := sc.newcomers[:0]
	for {
		batch, err := selection.NextWith(sc.series[:0], longBatch, between)
		if err != nil {
			return err
		}
		if len(batch) == 0 {
			break
		}
		sc.series = batch
		sc.lanes = sh.LanesOf(sc.lanes[:0], batch)
		for i, at := range sc.lanes {
			group := groups.of(p, &batch[i], sc)
			if at != (store.Lane{}) {
				live = append(live, newcomer{at, group, p.sealed, batch[i].Labels()})
			} else if err := p.adoptRetireeLocked(batch[i], group, in.from, sc); err != nil {
				return err
			}
		}
		if err := between(); err != nil {
			return err
		}
	}
	p.admitLocked(live)
	sc.keepNewcomers(live)
	return nil
}

// adoptRetireeLocked gives a series the part's watermark. Its samples matter only from the time given on.
func (p *part) adoptRetireeLocked(s store.Series, group int32, from int64, sc *scratch) error {
	newest, err := newestOf(p.store(), s, from, sc)
	if err == nil {
		p.addRetireeLocked(retiree{series: s, newest: newest, through: p.sealed, group: group})
	}
	return err
}

// lookFurther moves the horizon of a lagging window ahead, once its edge has come near.
func (p *part) lookFurther(sc *scratch) error {
	s := p.summary
	if s.window.Lag == 0 || s.window.Until != 0 {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	in := span{p.horizon + 1, s.edge() + lookAhead}
	if !p.usableLocked() || in.to-p.horizon < lookAhead/2 {
		return nil
	}
	mark := p.markLocked()
	p.horizon = in.to
	began := time.Now()
	between := p.whileKept(sc, func() {
		sc.clock.Tick()
		if s.leaf.Slow() && time.Since(began) > slowBurst { // This holds up the tick.
			p.makeBlind()
		}
	})
	selection := p.feed.newRetiredSelection(mark, s.leaf.Matchers, in, s.groupNames())
	var groups classGroups
	for {
		var err error
		sc.series, err = selection.next(sc.series, between)
		if err != nil || len(sc.series) == 0 {
			return err
		}
		for i, series := range sc.series {
			if p.retired.find(series.ID) != nil || !selection.retiredAt(mark, series.ID) {
				continue
			}
			if err := p.adoptRetireeLocked(series, groups.of(p, &sc.series[i], sc), in.from, sc); err != nil {
				return err
			}
		}
	}
}
