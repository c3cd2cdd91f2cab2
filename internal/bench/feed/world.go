package feed

import (
	"cmp"
	"iter"
	"math"
	"math/rand/v2"
	"slices"

	"harborline.example/tidemark/internal/bench/remote"
	"harborline.example/tidemark/internal/bench/world"
)

const sourcesPerSender = 16

// dealOutWorld makes the senders of a world. Each sends whole scrapes of a few sources.
func (f *Feed) dealOutWorld(w *world.World) {
	f.window = 10 * 60_000
	f.senderOf = make([]int, len(w.Sources))
	filling := map[int64]int{} // by lag
	for _, i := range rand.New(rand.NewPCG(w.Seed, 2)).Perm(len(w.Sources)) {
		source := w.Sources[i]
		n, ok := filling[source.Lag]
		if !ok || len(f.senders[n].sources) == cmp.Or(f.cfg.SenderSources, sourcesPerSender) {
			n = len(f.senders)
			filling[source.Lag] = n
			s := f.newSender(source.Lag, n%max(1, f.cfg.Part.Of))
			s.queue = worldQueue{f, s}
			f.senders = append(f.senders, s)
		}
		f.senders[n].sources = append(f.senders[n].sources, source)
		f.senderOf[i] = n
	}
	if f.cfg.Pairs != NoPairs {
		f.addStandbys()
	}
	layouts := map[*world.Service][]layout{w.Hosts: newLayouts(w.Hosts)}
	for _, svc := range w.Services {
		layouts[svc] = newLayouts(svc)
	}
	f.encoders.New = func() any {
		return &encoder{v2: f.cfg.V2, past: f.cfg.Past, layouts: layouts, symbols: map[string]uint64{}}
	}
}

// worldQueue is the queue of a sender's sources.
type worldQueue struct {
	feed   *Feed
	sender *sender
}

func (q worldQueue) Next(after int64) (through, full int64) {
	_, through, full = q.sender.nextRequest(after)
	return through, full
}

func (q worldQueue) Request(after, _ int64) ([]byte, int) {
	runs, _, _ := q.sender.nextRequest(after)
	return q.feed.encode(func(e *encoder) {
		e.sendAs(q.sender)
		for _, run := range runs {
			e.add(run, run.Source.Service.Templates)
		}
	})
}

// nextRequest returns the whole scrapes that follow a time and fit in a request, the time of the last one, and the time
// at which the request is complete.
func (s *sender) nextRequest(after int64) (runs []world.Run, through, full int64) {
	through = after
	deadline := int64(math.MaxInt64)
	for samples := 0; ; {
		t := int64(math.MaxInt64)
		for _, source := range s.sources {
			t = min(t, source.Time(source.After(through)))
		}
		deadline = min(deadline, t+remote.SendDeadline)
		if t > deadline {
			return runs, through, deadline
		}
		// Scrapes of the same millisecond travel together, so that a time says what has been sent.
		longer := runs
		for _, source := range s.sources {
			longer = source.Runs(longer, source.After(through), source.After(t))
		}
		for _, run := range longer[len(runs):] {
			samples += len(run.Source.Service.Templates)
		}
		if samples > remote.RequestSamples && len(runs) > 0 {
			return runs, through, t
		}
		runs, through = longer, t
	}
}

func (q worldQueue) History(after, through int64) iter.Seq[func() ([]byte, int)] {
	var runs []world.Run
	for _, source := range q.sender.sources {
		runs = source.Runs(runs, source.After(after), source.After(through))
	}
	var requests []func() ([]byte, int)
	for _, pieces := range packRuns(runs, q.feed.cfg.Past) {
		requests = append(requests, func() ([]byte, int) {
			return q.feed.encode(func(e *encoder) {
				e.sendAs(q.sender)
				for _, p := range pieces {
					e.add(p.run, p.templates)
				}
			})
		})
	}
	return slices.Values(requests)
}

// piece is some of the series of a run.
type piece struct {
	run       world.Run
	templates []*world.Template
}

// packRuns cuts runs into requests. A series is in only one of them, so they can be sent in any order.
func packRuns(runs []world.Run, past world.Past) [][]piece {
	var requests [][]piece
	capacity := 0
	for _, run := range runs {
		// A series' labels weigh about as much as a dozen samples.
		weight := int(past.Count(run)) + 12
		all := run.Source.Service.Templates
		if run.To <= past.End {
			all = slices.DeleteFunc(slices.Clone(all), func(t *world.Template) bool { return !past.Has(t) })
		}
		for templates := range slices.Chunk(all, max(1, remote.HistorySamples/4/weight)) {
			if capacity < weight*len(templates) {
				requests, capacity = append(requests, nil), remote.HistorySamples
			}
			capacity -= weight * len(templates)
			requests[len(requests)-1] = append(requests[len(requests)-1], piece{run, templates})
		}
	}
	return requests
}
