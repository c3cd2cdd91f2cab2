package pairs

import (
	"cmp"
	"math"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/store/turn"
)

// Where a series shows a stale marker can depend on the dedup.Events of its kin, which may be written before it or after.
// So a choice looks for their handovers (kin_handovers.go), and an entry that has changed one checks the series in it (kin_review.go).
// Both pass over the events that can be in none (kin_scrapes.go), and keep the others for a while (kin_events.go). This file finds a series' kin.

// kinList is the live series of one kin, descending by changedUntil. So a look at the newest scrape passes over those that merely go on.
type kinList struct {
	key  uint64
	head *Choice
	size int32
	kinScrapes
}

// kinship is a live series' place among its kin.
type kinship struct {
	list           *kinList // nil if the series has no kin
	previous, next *Choice
	changedUntil   int64 // it has no later dedup.Event
	reachedUntil   int64 // no append after this can change one
	// events has all those in the range listed. Looking at them loads no sample.
	events *eventList
	listed segment.Range
}

func kinKey(lset labels.Labels) uint64 {
	kin, ok := dedup.KinOf(lset)
	if !ok {
		return 0
	}
	return max(segment.KeyOf(kin).Lo, 1)
}

// joinKin takes in a series that has become live. Of its events up to newest nothing is known, nor of a new kin's up to retiredUntil.
func (st *State) joinKin(c *Choice, key uint64, newest, retiredUntil int64) {
	if key == 0 {
		return
	}
	if st.kin == nil {
		st.kin = map[uint64]*kinList{}
	}
	if st.kin[key] == nil {
		st.kin[key] = &kinList{key: key, kinScrapes: doubtedScrapes(retiredUntil)}
	}
	c.kin = kinship{list: st.kin[key], changedUntil: newest, reachedUntil: segment.NoSamples}
	c.kin.list.push(c)
	c.kin.list.size++
	st.doubtEvents(c, newest)
	if newest == segment.NoSamples { // Its place in the list may have raised changedUntil.
		c.kin.listed = segment.AllTimes()
	}
}

func (st *State) leaveKin(c *Choice) {
	l := c.kin.list
	if l == nil {
		return
	}
	st.forgetEvents(c)
	l.remove(c)
	l.size--
	if l.head == nil {
		st.logBytes -= l.log.bytes()
		delete(st.kin, l.key)
	}
	c.kin = kinship{listed: segment.NoTimes()}
}

func (l *kinList) push(c *Choice) {
	if l.head != nil {
		c.kin.changedUntil = max(c.kin.changedUntil, l.head.kin.changedUntil)
		l.head.kin.previous = c
	}
	c.kin.previous = nil
	c.kin.next = l.head
	l.head = c
}

func (l *kinList) remove(c *Choice) {
	previous, next := c.kin.previous, c.kin.next
	if next != nil {
		next.kin.previous = previous
	}
	if previous != nil {
		previous.kin.next = next
	} else {
		l.head = next
	}
}

// noteChange says that a series may have new events up to a time.
func (l *kinList) noteChange(c *Choice, until int64) {
	c.kin.reachedUntil = max(c.kin.reachedUntil, segment.Instant(until).Widened(dedup.KinReach).MaxT)
	if until > c.kin.changedUntil {
		l.remove(c)
		c.kin.changedUntil = until
		l.push(c)
	}
}

// doubtEvents says that a live series with kin may have any events up to a time.
func (st *State) doubtEvents(c *Choice, until int64) {
	c.kin.list.noteChange(c, until)
	c.kin.list.doubt(segment.Range{MinT: math.MinInt64, MaxT: until})
	st.forgetEvents(c)
}

// loadAlone makes f one series, and reads its streams in a range.
func (f *family) loadAlone(m member, in segment.Range) error {
	f.members = append(f.members[:0], m)
	return f.load(m, in)
}

// labelsOf needs the lock to have been held since m was made.
func (ch *Chooser) labelsOf(m member) labels.Labels {
	if m.live() {
		return ch.shard.Labels(m.choice.slot)
	}
	return m.lset
}

// findKin returns the series with replicas that may have an event in a range.
func (k kinSearch) findKin(in segment.Range) (kin []member, _ error) {
	var (
		ch       = k.ch
		ms       []*labels.Matcher
		files    []*shardfile.File
		outdated turn.List
		source   segment.Key
	)
	k.inMemory(func() {
		since := in.MinT
		if ch.mayBeginAtFloor(since) {
			since = math.MinInt64
		}
		for c := cmp.Or(ch.kin[k.key], new(kinList)).head; c != nil && c.kin.changedUntil >= since; c = c.kin.next {
			if m := ch.liveMember(c); m.life.Overlaps(in.MinT, in.MaxT) {
				kin = append(kin, m)
			}
		}
		if in.MinT > ch.shard.RetiredUntil() {
			return
		}
		for _, name := range dedup.KinLabels() {
			ms = append(ms, labels.MustNewMatcher(labels.MatchEqual, name, k.lset.Get(name)))
		}
		source = segment.KeyOf(k.lset)
		files = ch.shard.Files()
		outdated = ch.outdated[source.Metric()]
		for _, r := range ch.shard.SelectLimbo(ms, in) {
			if r.Life.Overlaps(in.MinT, in.MaxT) {
				kin = append(kin, ch.limboMember(r))
			}
		}
	})
	filed := map[segment.Key]member{}
	for _, file := range files {
		err := file.Siblings(source, ms, in, func(segment.Key) bool { return true }, func(e segment.Entry) {
			if e.Note != "" {
				m := filed[e.Key]
				m.addListing(e, outdated)
				filed[e.Key] = m
			}
		})
		if err != nil {
			return nil, file.Wrap(err)
		}
	}
	for _, m := range kin { // What is in memory has a series' later samples too.
		delete(filed, m.key)
	}
	for _, m := range filed {
		if !k.locked || !ch.shard.InMemory(m.key) { // A listing's turns are out of date once its series has returned.
			kin = append(kin, m)
		}
	}
	return kin, nil
}
