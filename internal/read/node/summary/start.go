package summary

import (
	"cmp"
	"errors"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/read/node/summary/members"
	"harborline.example/tidemark/internal/read/node/summary/tight"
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
		p.setMembershipLocked(built.membership)
		p.began = edge
		p.tended = edge
		p.horizon = horizon
		p.lo = forever
		p.absorbLocked(sc)
		p.members.Compact(nil)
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
	selection := sh.Selection(s.leaf.Matchers, in.from, in.to).AllLive().ForOneRead(s.groupNames()).InSlices()
	a := adoption{part: p, sc: sc, from: in.from}
	defer a.charge(0)
	var picked store.Picked
	for {
		a.charge(p.bytesLocked() + int64(tight.Bytes(a.live)) + selection.Bytes())
		if a.charged > s.total.step && s.total.isOverrun() {
			return errOutgrown
		}
		err := selection.Pick(&picked, longBatch)
		switch {
		case errors.Is(err, store.ErrUnfinished):
		case err != nil:
			return err
		case picked.Len() == 0:
			p.admitLocked(a.live)
			return nil
		}
		a.takeStrips(&picked)
		if err := cmp.Or(a.takeSeries(picked.Series), between()); err != nil {
			return err
		}
	}
}

// adoption collects the series of a selection for a part.
type adoption struct {
	*part
	sc      *scratch
	from    int64 // the samples of retired series matter only from this time on
	classes classGroups
	live    []members.Arrival
	gone    []retiree // of the batch in hand

	strips, learned int // so many have been taken, and so many classes looked up
	charged         int64
}

// charge counts a part against the budget while it is being built. One over a runaway's shard could otherwise take a quarter of
// the node's memory before its summary is put out.
func (a *adoption) charge(bytes int64) {
	a.summary.bytes.Add(bytes - a.charged)
	a.summary.total.Add(bytes - a.charged)
	a.charged = bytes
}

func (a *adoption) takeStrips(picked *store.Picked) {
	const few = 64
	n := len(picked.Strips)
	for from := 0; from < n; from += few {
		to := min(from+few, n)
		if 2*a.learned >= a.strips { // Most strips have needed their labels, as under by (pod).
			picked.WarmLabels(from, to)
		}
		for i := from; i < to; i++ {
			a.takeStrip(picked, i)
		}
		a.strips += to - from
	}
}

func (a *adoption) takeStrip(picked *store.Picked, strip int) {
	classes, s := picked.Classes(strip), picked.Strips[strip]
	for i := range s.Mask.All() {
		known := a.classes.find(classes[i])
		if known.class != classes[i] || classes[i] == 0 {
			a.learn(known, classes[i], picked.Labels(strip, i))
		}
		a.live = a.appendArrivalLocked(a.live, store.Lane{Strip: s.ID, Lane: uint8(i)}, a.sealed, known.group, known.labels)
	}
}

// takeSeries takes retired series, and the live ones that a slow matcher has had to see.
func (a *adoption) takeSeries(series []store.Series) error {
	a.sc.lanes = a.store().LanesOf(a.sc.lanes[:0], series)
	for i, at := range a.sc.lanes {
		if at != (store.Lane{}) {
			a.live = a.appendArrivalLocked(a.live, at, a.sealed, a.groupOf(&series[i]), series[i].Labels())
		} else if err := a.takeRetired(&series[i]); err != nil {
			return err
		}
	}
	if _, err := a.summary.measure(a.gone, a.sc); err != nil {
		return err
	}
	a.addRetired()
	return nil
}

// takeRetired gives a series the part's watermark. The caller must end with addRetired.
func (a *adoption) takeRetired(s *store.Series) error {
	newest, err := newestOf(a.store(), *s, a.from, a.sc)
	if err == nil {
		a.gone = append(a.gone, retiree{series: *s, newest: newest, through: a.sealed, group: a.groupOf(s)})
	}
	return err
}

func (a *adoption) addRetired() {
	edge := a.plateauEdge(a.summary.edge())
	for _, r := range a.gone {
		a.addRetireeLocked(r, edge)
	}
	a.gone = a.gone[:0]
}

func (a *adoption) groupOf(s *store.Series) int32 {
	known := a.classes.find(s.Class())
	if known.class != s.Class() || s.Class() == 0 {
		a.learn(known, s.Class(), s.Labels())
	}
	return known.group
}

func (a *adoption) learn(known *classGroup, class uint32, lset labels.Labels) {
	a.learned++
	*known = classGroup{class, a.groupOfLocked(lset, a.sc), lset}
}

// classGroups remembers some classes of a selection, which saves looking at most series' labels.
type classGroups [1024]classGroup

type classGroup struct {
	class  uint32
	group  int32
	labels labels.Labels // of one of its series
}

func (c *classGroups) find(class uint32) *classGroup { return &c[class*0x9e3779b1>>22] }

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
	a := adoption{part: p, sc: sc, from: in.from}
	for {
		var err error
		sc.series, err = selection.next(sc.series, between)
		if err != nil || len(sc.series) == 0 {
			return err
		}
		for i, series := range sc.series {
			_, rests := find(p.resting.index, &p.resting, series.ID)
			if rests || p.retired.find(series.ID) != nil || !selection.retiredAt(mark, series.ID) {
				continue
			}
			if err := a.takeRetired(&sc.series[i]); err != nil {
				return err
			}
			a.addRetired()
		}
	}
}
