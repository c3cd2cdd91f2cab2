package pairs

import (
	"errors"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/segment"
)

// extraWorkPerEntry bounds the work under the shard's lock that is out of proportion to an entry's samples. It is in the unit of postpone.go.
const extraWorkPerEntry = 1 << 20

// errTooMuchWork means that an entry must leave a choice to reads, as when it has used up extraWorkPerEntry.
var errTooMuchWork = errors.New("too much work for one entry")

func isLeftToReads(err error) bool {
	return errors.Is(err, segment.ErrRemote) || errors.Is(err, errTooMuchWork)
}

// kinSearch finds the events and handovers of one kin.
type kinSearch struct {
	*family
	key  uint64
	lset labels.Labels // of any of its series
}

// searchKin returns a search that the caller must release.
func (ch *Chooser) searchKin(locked bool, key uint64, lset labels.Labels) kinSearch {
	return kinSearch{ch.newFamily(locked), key, lset}
}

// eventsOf returns those of a series in a range.
func (k kinSearch) eventsOf(m member, in segment.Range) (events []dedup.Event, err error) {
	isListed := false
	if m.live() {
		k.inMemory(func() { events, isListed = m.choice.kin.events.all(), k.ch.listsEvents(m.choice, in) })
	}
	switch {
	case isListed:
	case !k.locked:
		return k.loadEvents(m, in, nil)
	case k.ch.kinWork > extraWorkPerEntry:
		return nil, errTooMuchWork
	default:
		before := k.work
		if m.live() {
			events, _, err = k.relist(m, in, nil)
		} else {
			events, err = k.loadEvents(m, in, nil)
		}
		k.ch.kinWork += k.work - before
	}
	return eventsWithin(events, in), err
}

// relist makes a live series list its events in a range, and around it for the next writes. It returns them, and what listEvents does.
func (k kinSearch) relist(m member, in segment.Range, holding []dedup.Event) (_ []dedup.Event, news segment.Range, _ error) {
	in = segment.Range{MinT: in.Widened(dedup.KinReach).MinT, MaxT: in.Widened(dedup.Reach).MaxT}
	events, err := k.loadEvents(m, in, holding)
	if err != nil {
		return nil, segment.NoTimes(), err
	}
	if in.MaxT >= m.life.MaxT {
		in.MaxT = math.MaxInt64
		reached := segment.Instant(in.MinT).Widened(dedup.KinReach) // by any earlier event
		for _, e := range events {
			reached = reached.Hull(segment.Instant(e.T).Widened(e.Reach()))
		}
		m.choice.kin.reachedUntil = min(m.choice.kin.reachedUntil, reached.MaxT)
	}
	return events, k.ch.listEvents(m.choice, events, in), nil
}

func (k kinSearch) loadEvents(m member, in segment.Range, holding []dedup.Event) ([]dedup.Event, error) {
	const eventWork = 100
	needed := in.Widened(dedup.KinReach)
	k.members = append(k.members[:0], m)
	if err := k.findReplicas(needed); err != nil {
		return nil, err
	}
	if k.locked && k.isTooLarge() {
		return nil, errTooMuchWork
	}
	if err := k.loadFrom(needed.MinT, needed); err != nil {
		return nil, err
	}
	matters := func(outline dedup.Event) (may bool) {
		k.inMemory(func() { may = k.ch.mayBeInHandover(k.ch.kin[k.key], outline) })
		if may {
			k.work += eventWork
		}
		return may
	}
	var events []dedup.Event
	err := k.withinBudget(func() {
		events = k.chooser.Events(k.streams[0], dedup.ZeroFails(k.lset.Get(segment.NameLabel)), in.MinT, in.MaxT, holding, matters)
	})
	return events, err
}

// markersOf returns the stale markers in a range that a series has near its handovers. moves is false if it has no handover there.
func (k kinSearch) markersOf(m member, in segment.Range) (markers []dedup.Marker, moves bool, _ error) {
	events, err := k.eventsOf(m, in.Widened(dedup.LongestDelay))
	if err != nil {
		return nil, false, err
	}
	for _, e := range events {
		if e.IsOutline() || !in.Widened(e.Near()).Overlaps(e.T, e.T) {
			continue
		}
		handovers, err := k.handoversAround(e.T)
		if err != nil {
			return nil, false, err
		}
		moves = moves || handovers.Include(e)
		markers = handovers.AppendMarkers(markers, e)
	}
	return slices.DeleteFunc(dedup.SortMarkers(markers), func(m dedup.Marker) bool { return !in.Overlaps(m.T, m.T) }), moves, nil
}

// moveMarkers applies to what choose has found in a range the handovers of the family's kin.
func (f *family) moveMarkers(in segment.Range) error {
	var key uint64
	if !f.locked {
		key = kinKey(f.kinLabels)
	} else if l := f.members[0].choice.kin.list; l != nil {
		key = l.key
	}
	mayMove := false
	f.inMemory(func() { mayMove = f.ch.mayHandOver(f.ch.kin[key], in.Widened(dedup.HandoverReach).MinT) })
	if key == 0 || !mayMove || !slices.ContainsFunc(f.streams[0], dedup.Stream.HasEvents) {
		return nil
	}
	search := f.ch.searchKin(f.locked, key, f.anyLabels())
	defer search.release()
	for i, m := range f.members {
		markers, _, err := search.markersOf(m, in)
		if err != nil {
			return err
		}
		f.runs[i] = dedup.MoveMarkers(f.runs[i], f.streams[i], markers)
	}
	return nil
}

// handoversAround returns those of at least the events within dedup.HandoverReach of a time.
func (k kinSearch) handoversAround(t int64) (dedup.Handovers, error) {
	// A period is 4 minutes for an entry, which mostly asks about one scrape, and 70 for a read.
	last := int64(1<<22 - 1)
	if k.locked {
		last = 1<<18 - 1
	}
	p := kinPeriod{k.locked, segment.Range{MinT: t &^ last, MaxT: t | last}.Widened(dedup.HandoverReach)}
	var found *foundHandovers
	k.inMemory(func() { found = k.ch.handovers.entry(k.key, p, k.ch.shard.Generation(), *k.ch.floor) })
	found.once.Do(func() {
		found.list, found.err = k.findHandovers(p.Range)
		k.ch.handovers.weigh(len(found.list))
		if found.err != nil {
			k.ch.handovers.forget(k.key, p.Range)
		}
	})
	return found.list, found.err
}

func (k kinSearch) findHandovers(in segment.Range) (dedup.Handovers, error) {
	if k.locked && k.ch.kinWork > extraWorkPerEntry {
		return nil, errTooMuchWork
	}
	kin, err := k.findKin(in)
	if err != nil || len(kin) < 2 {
		return nil, err
	}
	var all []dedup.Event
	told := map[uint64]bool{}
	for _, m := range kin {
		events, err := k.eventsOf(m, in)
		if err != nil {
			return nil, err
		}
		for _, e := range events {
			if !e.IsOutline() && !told[e.Digest] {
				told[e.Digest] = true
				all = append(all, e)
			}
		}
	}
	if k.locked {
		k.ch.kinWork += len(kin) + len(all)
	}
	return dedup.FindHandovers(all), nil
}

// handoverCache keeps what searches have found, since all of a kin ask the same. The zero value is empty.
type handoverCache struct {
	mu    sync.Mutex
	byKin map[uint64]map[kinPeriod]*foundHandovers
	// weight counts the periods and handovers that have been added.
	weight     int
	generation uint64
	floor      int64
}

// kinPeriod is the range of a search. One under the shard's lock cannot wait for a read's.
type kinPeriod struct {
	locked bool
	segment.Range
}

type foundHandovers struct {
	once sync.Once
	list dedup.Handovers
	err  error
}

// entry adds one if need be, before the search. So a write during that search removes it.
func (c *handoverCache) entry(kin uint64, p kinPeriod, generation uint64, floor int64) *foundHandovers {
	const most = 1 << 13
	c.mu.Lock()
	defer c.mu.Unlock()
	isCurrent := c.byKin != nil && c.generation == generation && c.floor == floor
	if found := c.byKin[kin][p]; found != nil && isCurrent {
		return found
	}
	if !isCurrent || c.weight > most {
		c.byKin = map[uint64]map[kinPeriod]*foundHandovers{}
		c.weight = 0
		c.generation = generation
		c.floor = floor
	}
	if c.byKin[kin] == nil {
		c.byKin[kin] = map[kinPeriod]*foundHandovers{}
		c.weight += 32
	}
	c.weight++
	c.byKin[kin][p] = new(foundHandovers)
	return c.byKin[kin][p]
}

func (c *handoverCache) weigh(handovers int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.weight += handovers
}

// forget follows a change of a kin's events in a range.
func (c *handoverCache) forget(kin uint64, in segment.Range) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.byKin[kin], func(p kinPeriod, _ *foundHandovers) bool { return p.Overlaps(in.MinT, in.MaxT) })
}
