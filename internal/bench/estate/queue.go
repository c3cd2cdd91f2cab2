package estate

import (
	"iter"
	"sort"

	"harborline.example/tidemark/internal/bench/remote"
	"harborline.example/tidemark/internal/bench/world"
)

// QueuesPerAgent gives a queue about 3,600 samples a second at full size.
const QueuesPerAgent = 12

// Queue is one of an agent's remote-write queues. As in Prometheus, a source's series are dealt out over all of them,
// so no request has a whole scrape. Its times are those at which samples are ready, a little after their timestamps.
type Queue struct {
	estate       *Estate
	agent, index int
}

// Queues returns how many queues the estate has.
func (e *Estate) Queues() int { return divideUp(e.Pods, podsPerAgent) * QueuesPerAgent }

// Queue returns a queue. Those of an agent have consecutive numbers.
func (e *Estate) Queue(i int) Queue { return Queue{e, i / QueuesPerAgent, i % QueuesPerAgent} }

// queueOf returns the number of the queue that has the i-th series of a source.
func (s *source) queueOf(i int) int {
	return s.slot/podsPerAgent*QueuesPerAgent + (i+int(s.key>>48))%QueuesPerAgent
}

// firstSeries returns the first of a source's series that the queue has.
func (q Queue) firstSeries(s *source) int {
	return (q.index + QueuesPerAgent - int(s.key>>48)%QueuesPerAgent) % QueuesPerAgent
}

// cursor walks the slots of a round again and again, in the order in which they are ready.
type cursor struct {
	round
	// start is the time of the current round, and ready that of the slot.
	start, ready int64
	slot, stride int
}

// cursorAfter returns a cursor at the first slot that is ready later than t.
func (q Queue) cursorAfter(j *job, t int64) cursor {
	c := cursor{round: q.estate.roundOf(j, q.agent), stride: 1}
	if j.subject == eachNode {
		c.stride = podsPerNode
	}
	c.start = (t - c.readyOf(0)) / j.interval * j.interval
	c.moveTo(c.stride * sort.Search(divideUp(c.slots, c.stride), func(i int) bool { return c.start+c.readyOf(i*c.stride) > t }))
	return c
}

func (r *round) readyOf(slot int) int64 {
	offset, delay := r.times(slot)
	return offset + delay
}

func (c *cursor) moveTo(slot int) {
	if slot >= c.slots {
		slot = 0
		c.start += c.job.interval
	}
	c.slot = slot
	c.ready = c.start + c.readyOf(slot)
}

// step moves the cursor on. It reports whether the slot that it leaves had a scrape, and then s and k are that.
func (q Queue) step(c *cursor, s *source) (k int64, ok bool) {
	if q.estate.locate(s, &c.round, c.slot) {
		k = s.readyAfter(c.ready - 1)
		ok = s.due(k)+s.delay == c.ready
	}
	c.moveTo(c.slot + c.stride)
	return k, ok
}

// Next returns how far the request that follows a time goes, and when it is complete.
func (q Queue) Next(after int64) (through, full int64) {
	// Each queue's timer has a phase of its own, or a slice's half-empty requests would all leave at once.
	phase := int64(world.Mix(uint64(q.agent*QueuesPerAgent+q.index+1)) >> 40)
	deadline := after + remote.SendDeadline - (after+phase)%remote.SendDeadline
	var cursors [jobs]cursor
	for i, j := range q.estate.jobs {
		cursors[i] = q.cursorAfter(j, after)
	}
	var s source
	for samples := 0; ; {
		first := &cursors[0]
		for i := range cursors {
			if cursors[i].ready < first.ready {
				first = &cursors[i]
			}
		}
		ready := first.ready
		if ready > deadline {
			return deadline, deadline
		}
		if _, ok := q.step(first, &s); ok {
			samples += divideUp(s.series-q.firstSeries(&s), QueuesPerAgent)
		}
		if samples > remote.RequestSamples {
			return max(after+1, ready-1), ready
		}
	}
}

// Request returns the queue's samples that are ready in (after, through].
func (q Queue) Request(after, through int64) (body []byte, samples int) {
	return q.estate.encode(func(enc *encoder) {
		var s source
		for _, j := range q.estate.jobs {
			for c := q.cursorAfter(j, after); c.ready <= through; {
				if k, ok := q.step(&c, &s); ok {
					enc.add(q.estate, &s, k, k+1, q.firstSeries(&s), QueuesPerAgent, s.series)
				}
			}
		}
	})
}

// History yields requests with many samples of each series, which can be built and sent in any order. The queues of an
// agent divide (after, through] by source and not by series, so all of them must load the same stretch.
func (q Queue) History(after, through int64) iter.Seq[func() ([]byte, int)] {
	type piece struct {
		source     source
		first, end int // of its series
	}
	request := func(pieces []piece) func() ([]byte, int) {
		return func() ([]byte, int) {
			return q.estate.encode(func(enc *encoder) {
				for i := range pieces {
					s := &pieces[i].source
					enc.add(q.estate, s, s.readyAfter(after), s.readyAfter(through), pieces[i].first, 1, pieces[i].end)
				}
			})
		}
	}
	return func(yield func(func() ([]byte, int)) bool) {
		var pieces []piece
		capacity := remote.HistorySamples
		for s := range q.sources() {
			scrapes := int(s.readyAfter(through) - s.readyAfter(after))
			// A series' labels weigh about as much as 24 samples.
			weight := scrapes + 24
			most := max(1, remote.HistorySamples/weight)
			for first := 0; scrapes > 0 && first < s.series; first += most {
				end := min(s.series, first+most)
				if capacity < weight*(end-first) && len(pieces) > 0 {
					if !yield(request(pieces)) {
						return
					}
					pieces, capacity = nil, remote.HistorySamples
				}
				capacity -= weight * (end - first)
				pieces = append(pieces, piece{s, first, end})
			}
		}
		yield(request(pieces))
	}
}

// sources yields the queue's share of its agent's sources.
func (q Queue) sources() iter.Seq[source] {
	return func(yield func(source) bool) {
		var s source
		for _, j := range q.estate.jobs {
			r := q.estate.roundOf(j, q.agent)
			for i := q.index; i < r.slots; i += QueuesPerAgent {
				if q.estate.locate(&s, &r, i) && !yield(s) {
					return
				}
			}
		}
	}
}
