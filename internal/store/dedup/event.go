package dedup

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/wire"
)

const (
	// KinReach is how far from an Event a sample of its series can bear on it.
	KinReach = sampleReach
	// LongestSkew is the most that Skew returns.
	LongestSkew = longestBeat / 10
	// HandoverReach is how far from an Event those of its kin can bear on its Markers. A handover that is Near takes in the markers
	// beside it, unless they are nearer to another scrape.
	HandoverReach = LongestDelay + 2*LongestSkew
	// These bound the work for an Event: the streams around it, and their samples on each side.
	mostEventStreams, mostEventSamples = 16, 64
)

// A Scrape is one replica's samples of a kin at one time.
type Scrape struct {
	Replica uint32
	T       int64
}

// Skew returns how far a stale marker can lie from the values of its scrape, given the gap before it. vmagent stamps those with
// the scheduled time and markers with the clock's, and lets the two differ by a tenth of an interval. That is a ninth of an early marker's gap.
func Skew(gap int64) int64 { return min(gap/9, LongestSkew) }

// An Event is a sample with which a named replica begins or ends a series, and what Choose shows of the samples around it. It is immutable.
type Event struct {
	Scrape
	Begins bool
	// Digest is equal for Events that tell their kin the same.
	Digest uint64
	// identity is equal for Events that are.
	identity uint64

	gap       int64 // to the replica's last value, or from its first to the next sample
	interval  int64
	samples   []nearSample
	sightings []sighting
}

// Outline returns an Event that says only where it is. gap is that of its stream before it, or 0 if that is not known.
func Outline(sc Scrape, begins bool, gap int64) Event {
	if begins || gap <= 0 {
		gap = KinReach
	}
	return Event{Scrape: sc, Begins: begins, gap: min(gap, KinReach)}
}

// IsOutline reports whether the Event lacks the samples around it. Handovers take no such Event.
func (e Event) IsOutline() bool { return e.samples == nil }

// Bytes returns about the Event's memory.
func (e Event) Bytes() int64 {
	bytes := unsafe.Sizeof(e) + uintptr(cap(e.samples))*unsafe.Sizeof(nearSample{}) + uintptr(cap(e.sightings))*unsafe.Sizeof(sighting{})
	if len(e.sightings) > 0 {
		bytes += uintptr(len(e.samples)) * unsafe.Sizeof(Scrape{})
	}
	return int64(bytes)
}

// Identify returns a hash that is equal for equal lists.
func Identify(events []Event) uint64 {
	b := make([]byte, 0, 256)
	for i := range events {
		e := &events[i]
		b = strconv.AppendBool(e.append(b), e.Begins)
		b = binary.LittleEndian.AppendUint64(binary.AppendVarint(b, e.gap), e.identity)
	}
	return xxhash.Sum64(b)
}

func (sc Scrape) append(b []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(b, sc.Replica), uint64(sc.T))
}

type nearSample struct {
	Scrape
	isMarker, shown, delayed bool
	// skew is how much later than T its stream has it.
	skew int64
}

func (s nearSample) stamped() Scrape { return Scrape{s.Replica, s.T + s.skew} }

func sortByTime(samples []nearSample) {
	slices.SortStableFunc(samples, func(a, b nearSample) int { return cmp.Compare(a.T, b.T) })
}

// A sighting is one of the last two values that are shown before an Event, or of the first two from it on.
type sighting struct {
	Scrape
	had []Scrape // the earlier scrapes near the Event that had the series
}

// Reach returns how far from the Event a sample that is appended to any stream can change it.
func (e Event) Reach() int64 { return min(5*e.gap+2*(batchDelay+longestScrape), KinReach) }

// Near returns how far from the Event its Markers and sightings can lie.
func (e Event) Near() int64 { return min(e.Reach()/2, LongestDelay) }

// MostSkew returns a bound on skew that holds for an outline too.
func (e Event) MostSkew() int64 {
	if e.Begins {
		return 0
	}
	return Skew(e.gap)
}

// skew returns how far from the Event its scrape can lie.
func (e Event) skew() int64 {
	if e.Begins {
		return 0
	}
	return Skew(e.interval)
}

// findInterval returns the Event's gap, or the typical one near it if that is shorter. After missed scrapes, little but their
// hole is near. So a stream's earlier gaps make up the number.
func (e *Event) findInterval(streams []Stream) int64 {
	const leastGaps = 3
	gaps := []int64{e.gap}
	for _, s := range streams {
		from, _ := slices.BinarySearch(s.T, e.T-e.Near())
		to, _ := slices.BinarySearch(s.T, e.T+e.Near()+1)
		if from == to {
			continue
		}
		for i := max(min(from+1, to-leastGaps), 1); i < to; i++ {
			gaps = append(gaps, s.T[i]-s.T[i-1])
		}
	}
	return min(e.gap, typicalGap(gaps))
}

// Events returns those of a series in [from, to], ascending in time. It takes over any that are among some which still hold.
// Of the others it gives only an outline if matters, which may be nil, returns false for that.
func (c *Chooser) Events(streams []Stream, zeroFails bool, from, to int64, holding []Event, matters func(Event) bool) (events []Event) {
	for _, s := range streams {
		if !s.HasEvents() {
			continue
		}
		first, _ := slices.BinarySearch(s.T, from)
		for i := first; i < len(s.T) && s.T[i] <= to && !c.IsOverBudget(); i++ {
			e, ok := s.eventAt(i)
			if !ok {
				continue
			}
			if k, holds := slices.BinarySearchFunc(holding, e, CompareEvents); holds {
				events = append(events, holding[k])
			} else if (matters != nil && !matters(e)) || c.describe(&e, streams, zeroFails) {
				events = append(events, e)
			}
		}
	}
	slices.SortFunc(events, CompareEvents)
	return events
}

// HasEvents reports whether the stream is a named replica's.
func (s Stream) HasEvents() bool { return s.Role == Sent && s.Replica != 0 }

// CompareEvents gives the order of Events.
func CompareEvents(a, b Event) int {
	return cmp.Or(cmp.Compare(a.T, b.T), cmp.Compare(a.Replica, b.Replica))
}

// eventAt reports whether sample i is a stale marker that follows a value within KinReach, or a value that follows none.
func (s Stream) eventAt(i int) (e Event, ok bool) {
	followsValue := i > 0 && !value.IsStaleNaN(s.V[i-1]) && s.T[i]-s.T[i-1] <= KinReach
	if followsValue != value.IsStaleNaN(s.V[i]) {
		return e, false
	}
	e = Event{Scrape: Scrape{s.Replica, s.T[i]}, Begins: !followsValue, gap: KinReach}
	if followsValue {
		e.gap = s.T[i] - s.T[i-1]
	} else if i+1 < len(s.T) {
		e.gap = min(s.T[i+1]-s.T[i], KinReach)
	}
	return e, true
}

// describe chooses among the samples within the Event's reach. It returns false if too many replicas have some.
func (c *Chooser) describe(e *Event, streams []Stream, zeroFails bool) bool {
	var around []Stream
	for _, s := range streams {
		if part := s.around(e.T, e.Reach(), mostEventSamples); s.Role == Sent && len(part.T) > 0 {
			around = append(around, part)
		}
		if len(around) > mostEventStreams {
			return false
		}
	}
	for i, s := range around {
		around[i] = s.around(e.T, e.Reach(), mostEventSamples/len(around))
	}
	samples := make([]nearSample, 0, mostEventSamples)
	add := func(s nearSample) {
		if max(s.T-e.T, e.T-s.T) <= e.Near() {
			samples = append(samples, s)
		}
	}
	for _, run := range c.Choose([][]Stream{around}, zeroFails)[0] {
		if s := around[run.Stream]; run.Delay != 0 {
			add(nearSample{Scrape: Scrape{s.Replica, s.T[run.From] + run.Delay}, isMarker: true, shown: true, delayed: true})
		}
	}
	for _, tr := range c.family[0] {
		c.Spent += len(tr.T)
		for i, t := range tr.T {
			add(nearSample{Scrape: Scrape{tr.Replica, t}, isMarker: tr.kinds[i] == marker, shown: tr.shown[i]})
		}
	}
	sortByTime(samples)
	e.samples = append(make([]nearSample, 0, len(samples)), samples...)
	e.interval = e.findInterval(around)
	e.findSightings()
	e.Digest = e.digest()
	e.identity = e.identify()
	return true
}

func (s Stream) around(t, reach int64, eachSide int) Stream {
	from, _ := slices.BinarySearch(s.T, t-reach)
	at, _ := slices.BinarySearch(s.T, t)
	to, _ := slices.BinarySearch(s.T, t+reach+1)
	from = max(from, at-eachSide)
	to = min(to, at+eachSide)
	s.T = s.T[from:to]
	s.V = s.V[from:to]
	return s
}

func (e *Event) findSightings() {
	const eachSide = 2
	values := make([]Scrape, 0, len(e.samples))
	shown := make([]int, 0, mostEventSamples) // in values
	earlier := 0
	for _, s := range e.samples {
		if s.shown && !s.isMarker {
			shown = append(shown, len(values))
		}
		if !s.isMarker {
			values = append(values, s.Scrape)
		}
		if s.T < e.T {
			earlier = len(shown)
		}
	}
	shown = shown[max(earlier-eachSide, 0):min(earlier+eachSide, len(shown))]
	e.sightings = make([]sighting, len(shown))
	for k, i := range shown {
		e.sightings[k] = sighting{Scrape: values[i], had: values[:i:i]}
	}
}

func (e *Event) digest() uint64 {
	b := strconv.AppendBool(e.append(make([]byte, 0, 1024)), e.Begins)
	b = binary.AppendVarint(b, e.skew())
	for _, s := range e.sightings {
		b = binary.AppendUvarint(s.append(b), uint64(len(s.had)))
		for _, sc := range s.had {
			b = sc.append(b)
		}
	}
	return xxhash.Sum64(b)
}

func (e *Event) identify() uint64 {
	b := binary.AppendVarint(make([]byte, 0, 1024), e.interval)
	for _, s := range e.samples {
		b = wire.AppendBool(wire.AppendBool(wire.AppendBool(s.append(b), s.isMarker), s.shown), s.delayed)
	}
	return xxhash.Sum64(b)
}
