package store

import (
	"runtime"
	"slices"

	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/segment"
)

type (
	// Range is the samples in [MinT, MaxT]. If Tail is not 0, a Reader may leave out all but so many of those up to From.
	Range = head.Range
	// Ends names the samples at the ends of some windows.
	Ends = block.Ends
	// Edges is the times at which some windows begin and end.
	Edges = block.Edges
)

// viewLen is how many series a Reader looks up under one lock. Their state fits the first-level cache.
const viewLen = 128

// Reader reads the floats of series after series, as Load would. The series of one scrape have the same times, so it
// finds those once for each run of such series, and then reads only the values that are asked for. The zero value is ready.
type Reader struct {
	// Edges may be set before Each, by a caller that needs only the first and the last time of each of those windows and how
	// many samples it has, with or without stale markers. Other times in T may then be too early.
	Edges Edges

	// Plain is false for a series that only Load can read, such as one with histograms or late samples. The rest is then void.
	Plain bool
	// T is the series' times, and must not be changed. SameTimes says that they are those of the last Plain series.
	T         []int64
	SameTimes bool
	// EndsStale says that the last sample is a stale marker. If it is false, Read may still find that it is.
	EndsStale bool
	// Rough says that Read will have to look at every value of a block for stale markers.
	Rough  bool
	Newest int64 // as in Samples

	// Read sets these.
	V     []float64 // parallel to T
	Drops []int32   // the samples that are below the one before
	// ReadCounts sets this.
	Counts block.Counts

	in      Range
	view    head.Snapshot
	states  []readState
	files   []*file
	series  []Series // in the view, as is at
	at      int
	inRange []int             // indexes files
	finders []segment.Finder  // parallel to files
	seeking []*segment.Finder // parallel to inRange
	search  segment.Search
	sought  []segment.Sought
	found   struct{ from, to int } // the series of the view that were sought last
	decoder block.Decoder
	warmed  uint64

	// The series that is open is its blocks, and then its run.
	thin    bool // Edges applies, since no block has a stale marker
	blocks  []block.Body
	loaded  Samples // in the place of blocks, if the series is in a strip
	run     *head.Run
	sources []timelineIn
	layout  layout
}

// readState is what a Reader has noted of one series under the lock.
type readState struct {
	key    segment.Key // of the stream that is shown
	newest int64
	buffer int32 // in the view, or one of the following
}

const (
	onlyFiles = -1 - iota
	unsure    // as in location
	noneInRange
	notPlain
)

// readState also returns the series whose buffer is to be read, or nil.
func (at location) readState() (*series, readState) {
	state := readState{at.key, at.newest, onlyFiles}
	if at.turns != nil {
		state.buffer = notPlain
		return nil, state
	}
	if at.unsure {
		state.buffer = unsure
	}
	return at.series, state
}

type timelineIn struct{ file, at int }

// layout is where T came from.
type layout struct {
	valid   bool
	sources []timelineIn
	run     int32 // its Times
	thin    bool
	ordered bool // no source has a sample between those of another
	places  []block.Placed
	ofRun   block.Place
}

// Each opens each series in turn in r, and calls visit. It holds no lock meanwhile.
func (sh *Shard) Each(r *Reader, series []Series, in Range, visit func(i int) error) error {
	defer r.release()
	return segment.Guarded(func() error {
		for first := 0; first < len(series); first += viewLen {
			some := series[first:min(first+viewLen, len(series))]
			if err := sh.takeView(r, some, in); err != nil {
				return sh.wrap(err)
			}
			for r.at = range some {
				if err := r.open(r.states[r.at]); err != nil {
					return sh.wrap(err)
				}
				if err := visit(first + r.at); err != nil {
					return err
				}
			}
			runtime.KeepAlive(r.files)
		}
		return nil
	})
}

func (r *Reader) release() {
	r.view.Reset()
	r.dropFiles()
	r.run = nil
	r.series = nil
}

func (r *Reader) dropFiles() {
	for _, i := range r.inRange {
		r.finders[i].Reset(nil, 0, 0)
	}
	r.files = nil
	r.inRange = r.inRange[:0]
	r.seeking = r.seeking[:0]
}

// reading runs f under the read lock, which a panic does not leave held.
func (sh *Shard) reading(f func()) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	f()
}

// takeView notes the state of some series at one instant.
func (sh *Shard) takeView(r *Reader, series []Series, in Range) error {
	r.view.Reset()
	r.series = series
	r.states = r.states[:0]
	r.layout.valid = false
	r.found.from = r.found.from - r.found.to
	r.found.to = 0
	var (
		files []*file
		err   error
	)
	sh.reading(func() {
		in.MinT = max(in.MinT, sh.floor)
		files, err = sh.files, sh.err
		for i := range series {
			r.warmed += sh.live.warm(series[i].ref.Slot())
		}
		sh.warmLeads(len(series), func(i int) uint32 { return series[i].ref.Slot() })
		sh.warmRange(r, series, in)
		for i := range series {
			h := &series[i]
			state := readState{h.key, Retired, onlyFiles}
			s := sh.live.byHandle(&h.ID)
			if s != nil && !s.is(replicated) {
				state.newest = s.newest
			} else if !h.filed || h.turns != nil {
				s, state = sh.locate(h, in.MinT, in.MaxT).readState()
			}
			switch {
			case s == nil:
			case s.newest < in.MinT:
				state.buffer = noneInRange
			case s.hasExtra:
				state.buffer = notPlain
			default:
				state.buffer = r.view.Add(&sh.arena, &s.buffer, in)
			}
			r.states = append(r.states, state)
		}
	})

	if r.in != in || !slices.Equal(r.files, files) {
		r.dropFiles()
		r.in = in
		r.files = files
		r.finders = slices.Grow(r.finders[:0], len(files))[:len(files)]
		for i := range r.finders {
			if files[i].Overlaps(in.MinT, in.MaxT) {
				r.finders[i].Reset(files[i].Segment, in.MinT, in.MaxT)
				r.inRange = append(r.inRange, i)
				r.seeking = append(r.seeking, &r.finders[i])
			}
		}
	}
	return err
}

// warmRange brings the rows of some live series into the cache.
func (sh *Shard) warmRange(r *Reader, series []Series, in Range) {
	var places [viewLen]head.Place
	for i := range series {
		if s := sh.live.inSlot(series[i].ref.Slot()); s != nil {
			places[i] = s.buffer.Place()
		}
	}
	r.warmed += sh.arena.WarmRange(places[:len(series)], in)
}

// noRun is a constant.
var noRun head.Run

func (r *Reader) open(state readState) error {
	r.Plain = state.buffer != notPlain
	if state.buffer == unsure {
		in := segment.Range{MinT: r.in.MinT, MaxT: r.in.MaxT}
		replicas, err := appendFiledReplicas(nil, r.files, state.key, widened(in, dedup.Reach))
		if err != nil {
			return err
		}
		r.Plain = len(replicas) == 0
	}
	if !r.Plain {
		return nil
	}
	r.Newest = state.newest
	r.EndsStale = false
	r.Rough = false
	r.thin = r.Edges.N > 0
	if len(r.loaded.T) > 0 {
		r.layout.valid = false
	}
	r.loaded.Reset()
	r.blocks = r.blocks[:0]
	r.sources = r.sources[:0]
	l := &r.layout
	r.run = &noRun
	if state.buffer >= 0 {
		r.run = r.view.Run(state.buffer)
	}
	if !r.run.Covered && state.buffer != noneInRange {
		if err := r.openFiles(); err != nil || !r.Plain {
			l.valid = false
			return err
		}
	}
	r.SameTimes = l.valid && l.run == r.run.Times && (r.thin || !l.thin) && slices.Equal(l.sources, r.sources)
	if !r.SameTimes {
		if err := r.arrange(); err != nil {
			return err
		}
	}
	r.Plain = l.ordered
	if !r.Plain {
		return nil
	}
	for i := len(r.blocks) - 1; i >= 0 && int(l.places[i].To) == len(r.T); i-- {
		r.EndsStale = r.EndsStale || r.blocks[i].EndsStale(l.places[i].Place)
	}
	return nil
}

func (r *Reader) openFiles() (err error) {
	if len(r.seeking) == 0 {
		return nil
	}
	if r.at >= r.found.to {
		if err := r.seek(); err != nil {
			return err
		}
	}
	at, key := r.at-r.found.from, r.states[r.at].key
	for k, finder := range r.seeking {
		if !finder.Has(at) {
			continue
		}
		if finder.InStrip(at) {
			return r.loadStrips(key)
		}
		had := len(r.blocks)
		if r.blocks, err = finder.Open(r.blocks, at, key); err != nil {
			return r.files[r.inRange[k]].wrap(err)
		}
		if len(r.blocks) > had {
			r.sources = append(r.sources, timelineIn{r.inRange[k], finder.Timeline.At})
		}
	}
	for i := range r.blocks {
		if b := &r.blocks[i]; b.MayHaveStale() {
			r.Plain, r.Rough, r.thin = r.Plain && b.Floats(), r.Rough || b.MayHideStale(), false
		}
	}
	return nil
}

// loadStrips loads all that the files have of a series that some of them have in a strip.
func (r *Reader) loadStrips(key segment.Key) error {
	r.blocks = r.blocks[:0]
	r.sources = r.sources[:0]
	r.layout.valid = false
	r.loaded.Reduce = block.Ignore
	err := loadFiles(r.files, key, r.in.MinT, r.in.MaxT, &r.loaded)
	r.Plain = len(r.loaded.H) == 0
	r.Rough = hasStale(r.loaded.V, false)
	return err
}

// seek finds the open series in the files, and with it those after it that are likely to need them too.
func (r *Reader) seek() error {
	const growth = 8
	n := len(r.series) - r.at
	switch {
	case r.in.Tail == 0:
	case r.at > r.found.to: // Memory has had enough for the series in between.
		n = 1
	default:
		n = min(n, growth*max(r.found.to-r.found.from, 1))
	}
	r.found.from, r.found.to, r.sought = r.at, r.at+n, slices.Grow(r.sought[:0], n)[:n]
	for i := range r.sought {
		x, s := &r.sought[i], &r.series[r.at+i]
		x.Key, x.Range = r.states[r.at+i].key, segment.NoTimes()
		if buffer := r.states[r.at+i].buffer; buffer != noneInRange && buffer != notPlain {
			x.MinT, x.MaxT = s.life.clip(r.in.MinT, r.in.MaxT)
		}
	}
	k, err := r.search.Run(r.seeking, r.sought)
	return r.files[r.inRange[k]].wrap(err)
}

// arrange works out the times of a series that has others than the last.
func (r *Reader) arrange() (err error) {
	l, ts := &r.layout, append(r.T[:0], r.loaded.T...)
	l.valid, l.ordered, l.run, l.places = false, true, r.run.Times, l.places[:0]
	l.sources = append(l.sources[:0], r.sources...)
	follows := func(at int) { l.ordered = l.ordered && (at == 0 || at == len(ts) || ts[at-1] < ts[at]) }
	for i := 1; i < len(r.sources); i++ {
		_, before := r.finders[r.sources[i-1].file].Timeline.Bounds()
		if first, _ := r.finders[r.sources[i].file].Timeline.Bounds(); first <= before {
			l.valid = true
			l.ordered = false
			return nil
		}
	}
	var edges Edges
	l.thin = r.thin && len(r.sources) > 0
	if l.thin {
		edges = r.Edges
	}
	for _, s := range r.sources {
		if ts, l.places, err = r.finders[s.file].Timeline.AppendTimes(ts, l.places, r.blocks[len(l.places):], &edges); err != nil {
			return r.files[s.file].wrap(err)
		}
	}
	at := int32(len(ts))
	ts = append(ts, r.run.T...)
	l.ofRun = block.Place{Start: at, From: at, To: int32(len(ts))}
	follows(int(at))
	r.T, r.V, l.valid = ts, slices.Grow(r.V[:0], len(ts))[:len(ts)], true
	return nil
}
