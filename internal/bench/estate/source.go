package estate

import (
	"harborline.example/tidemark/internal/bench/world"
)

// Lengths of time, in milliseconds.
const (
	// maxJitter bounds how late a scrape's timestamp is. No sample is ready to be sent sooner.
	maxJitter = 20
	// readPace is how long an agent takes for each pod of a scrape, so that a large scrape fills several requests.
	readPace = 2
	// MaxDelay bounds the time from a sample's timestamp until it is ready.
	MaxDelay = maxJitter + podsPerAgent*readPace
	forever  = 1 << 50
)

// subject is what the sources of a job stand for.
type subject uint8

const (
	eachPod subject = iota
	eachService
	eachNode
)

// job is one kind of exporter.
type job struct {
	id      int
	subject subject
	// span is how many slots share a scrape: a kubelet reports on all pods of its node.
	span int
	// interval is the shortest of any service.
	interval int64
	// variables are those of the labels whose values depend on the source.
	labels, variables []*label
	// constants has the encoded form of each label that is not a variable.
	constants [][]byte
}

// owners returns how many services have sources in a job. All nodes count as the first service's.
func (e *Estate) owners(j *job) int {
	if j.subject == eachNode {
		return 1
	}
	return e.Services
}

func (e *Estate) sourcesOf(j *job, s Service) int {
	switch j.subject {
	case eachNode:
		return divideUp(e.Pods, podsPerNode)
	case eachService:
		return 1
	}
	return s.Pods
}

// slotOfSource returns the slot of one of a service's sources.
func (e *Estate) slotOfSource(j *job, s Service, i int) int {
	if j.subject == eachNode {
		return i * podsPerNode
	}
	return e.slotOf(s.firstPod + i)
}

// round is one agent's scrapes of one job, which repeat at the job's interval. Targets are evenly spread over it.
type round struct {
	job          *job
	first, slots int
	targets      int64
	phase        int64
}

func (e *Estate) roundOf(j *job, agent int) round {
	r := round{job: j, first: agent * podsPerAgent}
	r.slots = min(podsPerAgent, e.Pods-r.first)
	r.targets = int64(divideUp(r.slots, j.span))
	r.phase = int64(world.Mix(e.Seed<<32+uint64(agent<<4+j.id)+1) % uint64(j.interval))
	return r
}

// times returns when the agent's i-th slot is scraped in round 0, and how much later its samples are ready. The sum
// never falls as i grows, and rises by less than an interval.
func (r *round) times(i int) (offset, delay int64) {
	offset = r.phase + int64(i/r.job.span)*r.job.interval/r.targets
	return offset, maxJitter + int64(i%r.job.span)*readPace
}

// source is what one job reports on one pod, service or node. A pod is replaced from time to time by one with another
// name: each is a generation of the same source.
type source struct {
	*export
	job           *job
	service       Service
	slot, replica int
	key           uint64 // the same in all jobs of a pod
	// Scrape k is due at k*interval + offset, and ready to be sent after a further delay.
	offset, delay int64
}

// locate finds the source in the i-th slot of a round. It reports false if the slot has no series in that job.
func (e *Estate) locate(s *source, r *round, i int) bool {
	s.job = r.job
	s.slot = r.first + i
	pod := e.podIn(s.slot)
	s.service = e.ServiceOfPod(pod)
	s.replica = pod - s.service.firstPod
	s.export = s.service.exports[r.job.id]
	s.key = world.Mix(s.service.key + uint64(s.replica))
	s.offset, s.delay = r.times(i)
	if s.interval > r.job.interval {
		s.offset += r.job.interval * int64(s.key>>8&3)
	}
	switch r.job.subject {
	case eachService:
		return s.series > 0 && s.replica == 0
	case eachNode:
		return s.series > 0 && i%podsPerNode == 0
	}
	return s.series > 0
}

// sourceOf returns one of a service's sources in a job.
func (e *Estate) sourceOf(j *job, svc Service, i int) (s source) {
	slot := e.slotOfSource(j, svc, i)
	r := e.roundOf(j, slot/podsPerAgent)
	e.locate(&s, &r, slot-r.first)
	return s
}

func (s *source) due(k int64) int64 { return k*s.interval + s.offset }

// dueAfter returns the first scrape that is due later than t.
func (s *source) dueAfter(t int64) int64 {
	if t < s.offset {
		return 0
	}
	return (t-s.offset)/s.interval + 1
}

// readyAfter returns the first scrape that is ready later than t.
func (s *source) readyAfter(t int64) int64 { return s.dueAfter(t - s.delay) }

// time returns the timestamp of scrape k. One scrape in sixteen runs a little late.
func (s *source) time(k int64) int64 {
	t := s.due(k)
	if h := world.Mix(uint64(t)); h&15 == 0 {
		t += int64(h >> 32 % maxJitter)
	}
	return t
}

// generation is one life of a source, from born up to but not including ends.
type generation struct{ number, born, ends int64 }

func (e *Estate) generationAt(s *source, t int64) generation {
	if s.job.subject != eachPod {
		return generation{ends: forever}
	}
	svc := &s.service
	life := int64(float64(svc.life) * e.stretch)
	turn := int64(s.replica) * rolloutLength / int64(svc.pods)
	phase := int64(s.key >> 1)
	if svc.rolls {
		phase = int64(svc.key>>2) + turn
	}
	phase %= life
	g := generation{number: (t + phase) / life}
	g.born = g.number*life - phase
	g.ends = g.born + life
	if svc.index%3 != 0 {
		return g
	}
	replaced := e.rollout.Load() + (int64(svc.key>>2)+turn)%rolloutLength
	if t >= replaced {
		g.number++
		g.born = max(g.born, replaced)
	} else {
		g.ends = min(g.ends, replaced)
	}
	return g
}

// run is a stretch of one generation's scrapes: from up to, but not including, to.
type run struct {
	*source
	generation
	from, to int64
}

// runs appends what scrapes [from, to) write, by generation. The first scrape of a generation also ends the run of the
// one before, with stale markers.
func (e *Estate) runs(dst []run, s *source, from, to int64) []run {
	for k := from - 1; from < to && k < to; {
		g := e.generationAt(s, s.due(k))
		marker := s.dueAfter(g.ends - 1)
		dst = append(dst, run{s, g, max(k, from), min(marker+1, to)})
		k = marker
	}
	return dst
}
