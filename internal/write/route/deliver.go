package route

import (
	"fmt"
	"maps"
	"sync"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/pulse"
)

const (
	// checkPeriod is how often a round that is not done looks at its deadlines.
	checkPeriod = 100 * time.Millisecond
	// A failed entry waits from checkPeriod up to maxBackoff, or for a new view.
	maxBackoff = time.Second
	// A round that has lasted this long suspects its map.
	suspectAfter = time.Second
)

// attempt is the latest try at committing a parcel.
type attempt struct {
	number int // 0 before the first
	*link
	epoch   uint32
	failure error // nil while it is in flight
	fenced  bool  // the parcel has had a new fence since
	retryAt time.Time
}

// link is the way to a primary.
type link struct {
	to  cluster.Member
	via string // the address of a node that relays its frames, or empty
}

func (a attempt) why() string {
	switch {
	case a.number == 0:
		return "it has no primary"
	case a.failure == nil:
		return fmt.Sprintf("its primary, %s, has not answered", a.to.ID)
	}
	return fmt.Sprintf("its primary, %s: %v", a.to.ID, a.failure)
}

// due reports whether to send a shard's parcel to its present primary. A call
// to an earlier primary is not waited for, as that one may be paused or cut off.
// Should both commit the entry, it counts once, or else a deletion has fenced the later one off.
func (d *delivery) due(id cluster.ShardID, l *link, epoch uint32, now time.Time) bool {
	a := &d.round.parcel(id).attempt
	switch {
	case a.number == 0 || a.fenced:
		return true
	case a.to.ID != l.to.ID || a.to.Address != l.to.Address || (l.via != "" && l.via != a.via):
		return true
	case a.failure == nil:
		return false
	case a.epoch != epoch:
		return true
	}
	return !now.Before(a.retryAt) && d.retries.take(id, now)
}

// call is one frame and, later, its reply.
type call struct {
	link
	shards   []cluster.ShardID
	attempts []int
	encoded  []byte
	arrived  time.Time
	err      error
}

// delivery is the I/O of one round.
type delivery struct {
	*Writer
	round   *writeBatch
	lease   *Lease   // if the round is a load's that has one
	cancels []func() // of its calls
	replied chan struct{}
	fenced  bool // some parcel has, since the last send

	mu       sync.Mutex
	replies  []*call
	inFlight int
	slow     bool
}

// deliver sends a round's entries until every request has been given back.
func (w *Writer) deliver(r *writeBatch, phased bool) {
	defer r.end()
	d := &delivery{Writer: w, round: r, replied: make(chan struct{}, 1), lease: r.parts[0].lease, slow: r.anyOne}
	defer func() {
		for _, cancel := range d.cancels {
			cancel()
		}
	}()
	tick := time.NewTicker(checkPeriod)
	defer tick.Stop()

	began := time.Now()
	hasSender := r.hasSender()
	if hasSender {
		w.heldSenders.lastWrite.Store(&began)
		defer w.heldSenders.wait(r, time.Time{})
	}
	suspectAt := began.Add(suspectAfter)
	changed := d.send(phased)
	for ; r.left > 0; r.giveBack(time.Now()) {
		select {
		case <-d.replied:
			d.receiveAll(false)
			if d.fenced {
				changed = d.send(false)
			}
		case <-changed:
			d.receiveAll(true)
			changed = d.send(false)
		case now := <-tick.C:
			d.receiveAll(true)
			r.skipDescriptions(w, now)
			if hasSender {
				w.heldSenders.wait(r, began)
			}
			if now.After(suspectAt) {
				suspectAt = now.Add(suspectAfter)
				w.cfg.Source.Refresh()
				d.suspectLinks()
				w.slowShards.note(r.pending)
				if r.hasSender() {
					w.heldSenders.note(now)
				}
			}
			changed = d.send(false)
		case <-w.ctx.Done():
			return
		}
	}
}

// send starts one call to each node that has entries due, and returns a channel
// that closes when the map that it used is out of date.
func (d *delivery) send(phased bool) <-chan struct{} {
	d.fenced = false
	changed := d.cfg.Source.Changed()
	m := d.cfg.Source.Map()
	now := time.Now()
	calls, detours := map[cluster.ID]*call{}, d.detours.current()
	for id := range d.round.pending.all() {
		a, view := &d.round.parcel(id).attempt, &m.Shards[id].View
		c := calls[view.Primary]
		if c == nil {
			primary, ok := primaryOf(m, id)
			if !ok {
				continue
			}
			c = &call{link: link{primary, detours[primary.Address]}}
			calls[view.Primary] = c
		}
		if !d.due(id, &c.link, view.Epoch, now) {
			continue
		}
		if a.number > 0 {
			d.metrics.resends.Inc()
		}
		*a = attempt{number: a.number + 1, link: &c.link, epoch: view.Epoch}
		c.shards = append(c.shards, id)
		c.attempts = append(c.attempts, a.number)
	}
	maps.DeleteFunc(calls, func(_ cluster.ID, c *call) bool { return len(c.shards) == 0 })
	d.mu.Lock()
	d.inFlight += len(calls)
	d.mu.Unlock()
	for _, c := range calls {
		if d.lease != nil {
			d.cancels = append(d.cancels, d.startLeased(c))
			continue
		}
		d.cancels = append(d.cancels, d.carry(c.to, c.via, phased, d.frame(m, c), func(reply []byte, err error) { d.arrive(c, reply, err) }))
	}
	return changed
}

// frame returns bytes that last until its next call.
func (d *delivery) frame(m *cluster.Map, c *call) []byte {
	r, frame := d.round, make(batch.Frame, len(c.shards))
	for i, id := range c.shards {
		p := d.round.parcel(id)
		frame[i] = batch.Entry{Shard: id, Data: p.entry, Fence: p.fence}
	}
	r.frame = frame.Append(r.frame[:0])
	if r.keyed {
		r.keys.Checks = r.checksOf(r.keys.Checks, c.shards)
		r.keys.Lessons = d.lessons.take(nil, m, c.to.ID)
		r.frame = r.keys.Append(r.frame)
		r.keys.Lessons = nil
	}
	d.metrics.frames.Inc()
	d.metrics.frameBytes.Add(float64(len(r.frame)))
	return r.frame
}

// arrive takes a call's reply. It may run after the round has ended, so it does not touch it.
func (d *delivery) arrive(c *call, reply []byte, err error) {
	c.encoded, c.err, c.arrived = reply, err, time.Now()
	d.mu.Lock()
	d.replies = append(d.replies, c)
	d.inFlight--
	// A round waits for its last reply, and is spared a wake-up for each of the others. After its first check, each counts.
	wake := d.inFlight == 0 || err != nil || d.slow
	d.mu.Unlock()
	if wake {
		pulse.Wake(d.replied)
	}
}

// receiveAll deals with the replies that have arrived.
func (d *delivery) receiveAll(slow bool) {
	d.mu.Lock()
	replies := d.replies
	d.replies = nil
	d.slow = d.slow || slow
	d.mu.Unlock()
	reply := &d.round.reply
	for _, c := range replies {
		if c.err == nil {
			c.err = reply.Decode(c.encoded)
		}
		if c.err == nil && len(*reply) != len(c.shards) {
			c.err = fmt.Errorf("%d outcomes for %d entries", len(*reply), len(c.shards))
		}
		if c.err == nil && (*reply)[0].Sent != 0 {
			d.pacer.phases.clocks.note(c.to.ID, c.arrived.Sub(time.UnixMicro((*reply)[0].Sent)))
		}
		if c.err == nil {
			d.witness.note(d.cfg.Source.Map(), func(i int) cluster.ShardID { return c.shards[i] }, *reply)
		}
		d.receive(c, *reply)
	}
}

func (d *delivery) receive(c *call, reply batch.Reply) {
	var failure error
	for i, id := range c.shards {
		if !d.round.pending.has(id) {
			continue
		}
		err := c.err
		if err == nil {
			err = d.settle(id, &reply[i])
		}
		if err == nil {
			continue
		}
		if a := &d.round.parcel(id).attempt; a.number == c.attempts[i] {
			a.failure, failure = err, err
			d.retries.noteFailure(id)
			a.retryAt = time.Now().Add(min(time.Duration(a.number-1)*checkPeriod, maxBackoff))
		}
	}
	if failure != nil {
		d.cfg.Logger.Debug("a write frame will be sent again", "err", failure)
		d.cfg.Source.Refresh()
	}
}

func (d *delivery) settle(id cluster.ShardID, o *batch.Outcome) error {
	switch o.Status {
	case batch.Committed:
		if d.round.keyed && o.StoredNothing() {
			return d.round.commit(id, &o.Result)
		}
		if o.Result.Fenced {
			d.fences.learn(id, o.Result.Fence)
			d.round.refence(id, o, time.Now())
			d.fenced = true
			return nil
		}
		if o.Fence > d.round.parcel(id).fence {
			d.fences.learn(id, o.Fence)
		}
		if len(o.Result.Grids) > 0 {
			d.atlas.Learn(d.cfg.Source.Map(), o.Result.Grids)
		}
		if !o.Result.Unlisted {
			d.milestones.noteEpoch(id, o)
		}
		if len(d.round.parcel(id).items) > 0 { // A shard with no room takes a probe.
			d.window.noteCommit(id)
		}
		d.retries.noteCommit(id)
		if o.Recall != 0 {
			d.round.noteRecall(id, o)
		}
		return d.round.commit(id, &o.Result)
	case batch.NotPrimary:
		return fmt.Errorf("it does not lead shard %d", id)
	}
	if d.lease != nil && o.Cause == batch.TicketExpired {
		d.round.refuseSlowLoad()
		return nil
	}
	return fmt.Errorf("refused: %s", o.Cause)
}
