package planner

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/bounded"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/leaf"
)

const (
	// A shape keeps missing after repeats requests within repeatWithin, which allows for late digests.
	repeats      = demand.Repeats
	repeatWithin = 5*time.Minute + 15*time.Second

	maxUnripe = 50_000
	maxTrails = 200_000
	maxRipe   = 250_000
	maxHeard  = 100_000 // five minutes of digests from 300 gateways
)

// recent is the times of the latest requests, newest first.
type recent [repeats]time.Time

func (r *recent) add(requests int64, at time.Time) {
	for range min(requests, repeats) {
		if i := slices.IndexFunc(r[:], at.After); i >= 0 {
			copy(r[i+1:], r[i:])
			r[i] = at
		}
	}
}

// repeated reports whether they are enough, and close enough together.
func (r *recent) repeated() bool {
	return !r[repeats-1].IsZero() && r[0].Sub(r[repeats-1]) <= repeatWithin
}

// trail follows the requests for one leaf and step as long as they could be one client's. The window that a request needs
// changes with its age, and that must not start its count again.
type trail struct {
	recent      recent
	first, last int64 // of their ends
}

// want is the demand for one shape, over all gateways.
type want struct {
	demand.Need
	recent recent
	first  time.Time
	work   fading
	leaf   *leaf.Leaf // decoded once the shape is ripe
}

// wants holds the shapes that the plan lacks. Those that keep missing are ripe, and shapes that are seen once or
// twice cannot push them out.
type wants struct {
	unripe, ripe *bounded.LRU[*want]
	sightings    sightings
	trails       *simplelru.LRU[uint64, *trail] // by the hash of a leaf, step and odd fraction
	instants     *simplelru.LRU[instant, recent]
	fractions    *simplelru.LRU[uint64, fractions] // by the hash of a leaf and step
	heard        *simplelru.LRU[string, struct{}]  // the digests that have been counted
	ripened      bool                              // since the last round
}

func newWants(bytes int64) *wants {
	return &wants{
		unripe: bounded.New[*want](maxUnripe, bytes/2), ripe: bounded.New[*want](maxRipe, bytes/2),
		sightings: sightings{}, trails: newLRU[uint64, *trail](maxTrails), heard: newLRU[string, struct{}](maxHeard),
		fractions: newLRU[uint64, fractions](maxUnripe), instants: newLRU[instant, recent](maxTrails),
	}
}

// hear counts a digest's misses, and those of the earlier digests that it repeats if they went to another leader or were lost.
// It returns the glimpses whose needs the gateway should send. Those count once they come.
func (ws *wants) hear(from cluster.ID, d demand.Digest, now time.Time) (asked []demand.Glimpse, _ error) {
	name := func(at int64) string { return string(binary.AppendVarint([]byte(from), at)) }
	if len(d.Needs)+len(d.Glimpses) > 0 {
		ws.heard.Add(name(d.At), struct{}{})
	}
	for _, g := range d.Glimpses {
		if seen := ws.sightings.with(g, 1, now); seen.repeated() {
			asked = append(asked, g)
		} else {
			ws.sightings.set(g, seen)
		}
	}
	for _, n := range d.Needs {
		ws.add(n, now)
	}
	ws.sightings.forget(len(d.Needs)+len(d.Glimpses), now)
	for _, e := range d.Earlier {
		if ws.heard.Contains(name(e.At)) {
			continue
		}
		ws.heard.Add(name(e.At), struct{}{})
		if err := ws.hearEarlier(e, time.Duration(d.At-e.At)*time.Millisecond, now); err != nil {
			return asked, err
		}
	}
	return asked, nil
}

func (ws *wants) hearEarlier(e demand.Earlier, age time.Duration, now time.Time) error {
	needs, glimpses, err := e.Misses()
	if err != nil {
		return err
	}
	at := now.Add(-age)
	for _, g := range glimpses {
		ws.sightings.set(g, ws.sightings.with(g, 1, at))
	}
	for _, n := range needs {
		n.Costly = n.Costly && age < 3*Interval // or it has had its summary, which an operator may have stopped since
		ws.add(n, at)
	}
	ws.sightings.forget(len(needs)+len(glimpses), now)
	return nil
}

// add counts requests that were made at some time, which may be before that of others.
func (ws *wants) add(n *demand.Need, at time.Time) {
	w, ripe := ws.ripe.Get(n.Key)
	if !ripe {
		w, _ = ws.unripe.Get(n.Key)
	}
	if w == nil {
		w = &want{Need: *n, first: at}
		ws.unripe.Add(n.Key, w, 4*len(n.Key)) // A key is far smaller than its leaf, and heavy when that is.
	} else {
		w.Add(n)
	}
	if at.Before(w.first) {
		w.first = at
	}
	w.work.add(float64(n.Work), at)
	w.recent.add(n.Requests, at)
	all, fraction := trail{w.recent, w.First, w.Last}, oddFraction(n)
	steady := fraction == 0 || ws.recurs(n, fraction)
	if n.Window.Until == 0 && !ripe {
		if t := ws.follow(n, fraction, at); t.recent[repeats-1].After(w.recent[repeats-1]) {
			all, w.recent = *t, t.recent
		}
		if same := ws.countInstant(n, at); same.repeated() && !all.recent.repeated() {
			all, w.recent = trail{same, n.First, n.Last}, same
		}
	}
	shape := demand.GlimpseOf(n.Key)
	seen := ws.sightings.with(shape, n.Requests, at)
	ws.sightings.set(shape, seen)
	if seen.repeated() && !w.recent.repeated() {
		w.recent = seen
	}
	slides := all.first != all.last || w.First != w.Last
	often := n.Seen >= repeats || w.recent.repeated()
	repeated := n.Proven || (n.Costly && steady) || (often && (steady || !slides))
	if !ripe && !slides && all.recent.repeated() {
		if fixed := w.Verbatim(); fixed != nil {
			defer ws.add(fixed, at)
		}
	}
	if ripe || !repeated || (w.Doubtful && !slides) {
		return
	}
	ws.unripe.Remove(w.Key)
	if l, err := leaf.Decode([]byte(w.Key[:w.Leaf])); err == nil {
		w.leaf = l
		ws.ripened = true
		ws.ripe.Add(w.Key, w, l.Bytes())
	}
}

// An instant is one time of one leaf, by its hash.
type instant struct {
	leaf uint64
	at   int64
}

// countInstant returns the requests for the same leaf and time as n, whichever windows they needed. A trail loses them if the
// leaf is also read at other times, as under an offset.
func (ws *wants) countInstant(n *demand.Need, at time.Time) recent {
	if n.Window.Step != 0 {
		return recent{}
	}
	count := func(end, requests int64) recent {
		key := instant{xxhash.Sum64String(n.Key[:n.Leaf]), end}
		same, _ := ws.instants.Get(key)
		same.add(requests, at)
		ws.instants.Add(key, same)
		return same
	}
	if n.First == n.Last {
		return count(n.First, n.Requests)
	}
	count(n.First, 1)
	count(n.Last, 1)
	return recent{}
}

func (ws *wants) follow(n *demand.Need, fraction int16, at time.Time) *trail {
	key := xxhash.Sum64String(n.Key[:n.Leaf]) + uint64(n.Window.Step) + uint64(fraction)<<48
	t, _ := ws.trails.Get(key)
	near := func(ends int64, pause time.Duration) bool {
		return ends <= (pause+time.Minute).Milliseconds()+n.Window.Step
	}
	if t != nil && at.Before(t.recent[0]) { // it comes late, and must not end a trail that has gone on since
		if n.Last > t.last || !near(t.last-n.Last, t.recent[0].Sub(at)) {
			return &trail{}
		}
		t.first = min(t.first, n.First)
		t.recent.add(n.Requests, at)
		return t
	}
	if t == nil || n.Last < t.last || !near(n.First-t.last, at.Sub(t.recent[0])) {
		t = &trail{first: n.First}
		ws.trails.Add(key, t)
	}
	t.recent.add(n.Requests, at)
	t.last = n.Last
	return t
}

// current returns the ripe shapes, and drops those that nobody asks for any more.
func (ws *wants) current(now time.Time) []*want {
	var out []*want
	for _, w := range ws.ripe.Values() {
		if now.Sub(w.recent[0]) > repeatWithin {
			ws.ripe.Remove(w.Key)
		} else {
			out = append(out, w)
		}
	}
	return out
}

// gap is the longest pause between its latest requests. A dashboard that has asked once is likely to within a minute.
func (w *want) gap() (gap time.Duration) {
	for i := 1; i < repeats; i++ {
		if w.recent[i].IsZero() {
			return max(gap, time.Minute)
		}
		gap = max(gap, w.recent[i-1].Sub(w.recent[i]))
	}
	return gap
}

// askedStep returns the step of the requests, of which the window's is a divisor.
func (w *want) askedStep() int64 { return askedWindow(&w.Need).Step }

// shapeOf identifies a summary by what it computes, across removal and return.
func shapeOf(l *leaf.Leaf, w plan.Window) string {
	return bounded.Key(string(w.Append([]byte(l.Key()))))
}
