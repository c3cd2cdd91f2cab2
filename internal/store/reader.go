package store

import (
	"math"
	"runtime"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/segment"
)

type (
	// Range is the samples in [MinT, MaxT]. If Tail is not 0, a Reader may leave out all but so many of those up to From.
	Range = head.Range
	// Ends names the samples at the ends of some windows.
	Ends = block.Ends
)

// viewLen is how many series a Reader looks up under one lock. Their state fits the first-level cache.
const viewLen = 128

// Reader reads the floats of series after series, as Load would. The series of one scrape have the same times, so it
// finds those once for each run of such series, and then reads only the values that are asked for. The zero value is ready.
type Reader struct {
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

	in      Range
	view    head.View
	states  []readState
	files   []*file
	inRange []int             // indexes files
	inLife  []int             // those of inRange that the open series may be in
	seeking []*segment.Finder // parallel to inLife
	finders []segment.Finder  // parallel to files
	decoder block.Decoder
	warmed  uint64

	// The series that is open is its blocks, then its frozen run and its current one.
	blocks          []block.Body
	frozen, current head.Run
	sources         []timelineIn
	layout          layout
}

// readState is what a Reader has noted of one series under the lock.
type readState struct {
	newest int64
	buffer int32 // in the view, or one of the following
}

const (
	onlyFiles = -1 - iota
	noneInRange
	notPlain
)

type timelineIn struct{ file, at int }

// layout is where T came from.
type layout struct {
	valid           bool
	sources         []timelineIn
	frozen, current head.Times // zero if there is no such run
	covered         bool       // by the current run alone
	ordered         bool       // no source has a sample between those of another
	places          []block.Placed
	ofFrozen        block.Place
	ofCurrent       block.Place
	recent          []int64 // scratch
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
			for i := range some {
				if err := r.open(&some[i], r.states[i]); err != nil {
					return sh.wrap(err)
				}
				if err := visit(first + i); err != nil {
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
	r.frozen, r.current = head.Run{}, head.Run{}
}

func (r *Reader) dropFiles() {
	for _, i := range r.inRange {
		r.finders[i].Reset(nil, 0, 0)
	}
	r.files, r.inRange = nil, r.inRange[:0]
}

// takeView notes the state of some series at one instant.
func (sh *Shard) takeView(r *Reader, series []Series, in Range) error {
	r.view.Reset()
	r.states, r.layout.valid = r.states[:0], false
	sh.mu.RLock()
	in.MinT = max(in.MinT, sh.floor)
	files, err := sh.files, sh.err
	for i := range series {
		r.warmed += sh.live.warm(series[i].ref.Slot())
	}
	for i := range series {
		h, state := &series[i], readState{Retired, onlyFiles}
		s := sh.live.byHandle(&h.ID)
		if s != nil {
			state.newest = s.newest
		} else if !h.filed {
			s = sh.inMemory(h.key)
		}
		switch {
		case s == nil:
		case s.newest < in.MinT:
			state.buffer = noneInRange
		case s.hasExtra:
			state.buffer = notPlain
		default:
			state.buffer = r.view.Add(&s.buffer)
		}
		r.states = append(r.states, state)
	}
	r.view.Complete(&sh.arena)
	sh.mu.RUnlock()

	const chunkSpan, usualChunks = 100_000, 4
	depth := int(min(uint64(in.MaxT-in.MinT)/chunkSpan+1, usualChunks))
	if in.Tail > 0 && in.From == in.MaxT {
		depth = 0
	}
	r.view.Warm(depth)
	if r.in != in || !slices.Equal(r.files, files) {
		r.dropFiles()
		r.in, r.files = in, files
		r.finders = slices.Grow(r.finders[:0], len(files))[:len(files)]
		for i := range r.finders {
			if files[i].Overlaps(in.MinT, in.MaxT) {
				r.finders[i].Reset(files[i].Segment, in.MinT, in.MaxT)
				r.inRange = append(r.inRange, i)
			}
		}
	}
	return err
}

func (r *Reader) open(s *Series, state readState) error {
	if r.Plain = state.buffer != notPlain; !r.Plain {
		return nil
	}
	r.Newest, r.EndsStale, r.Rough, r.blocks, r.sources = state.newest, false, false, r.blocks[:0], r.sources[:0]
	l := &r.layout
	var frozen, current head.Times
	if state.buffer >= 0 && r.view.Current(state.buffer, &r.current) {
		current = r.current.Times()
	}
	if r.SameTimes = l.valid && l.current == current; !r.SameTimes {
		l.valid, l.current, l.covered, l.recent, l.ofCurrent = false, current, false, l.recent[:0], block.Place{}
		if current != (head.Times{}) {
			l.recent, l.ofCurrent, l.covered = r.current.AppendTimes(l.recent, r.in)
		}
	}
	if !l.covered && state.buffer != noneInRange {
		if state.buffer >= 0 && r.view.Frozen(state.buffer, &r.frozen) {
			frozen = r.frozen.Times()
		}
		if err := r.openFiles(s); err != nil || !r.Plain {
			l.valid = false
			return err
		}
	}
	if r.SameTimes = r.SameTimes && l.frozen == frozen && slices.Equal(l.sources, r.sources); !r.SameTimes {
		if err := r.arrange(frozen); err != nil {
			return err
		}
	}
	if r.Plain = l.ordered; !r.Plain {
		return nil
	}
	for i := len(r.blocks) - 1; i >= 0 && int(l.places[i].To) == len(r.T); i-- {
		r.EndsStale = r.EndsStale || r.blocks[i].EndsStale(l.places[i].Place)
	}
	return nil
}

func (r *Reader) openFiles(s *Series) (err error) {
	mint, maxt := s.life.clip(r.in.MinT, r.in.MaxT)
	r.inLife, r.seeking = r.inLife[:0], r.seeking[:0]
	for _, i := range r.inRange {
		if r.files[i].Overlaps(mint, maxt) {
			r.inLife, r.seeking = append(r.inLife, i), append(r.seeking, &r.finders[i])
		}
	}
	segment.Seek(r.seeking, s.key)
	for _, i := range r.inLife {
		had, finder := len(r.blocks), &r.finders[i]
		if r.blocks, err = finder.Open(r.blocks, s.key); err != nil {
			return r.files[i].wrap(err)
		}
		if len(r.blocks) > had {
			r.sources = append(r.sources, timelineIn{i, finder.Timeline.At})
		}
	}
	for i := range r.blocks {
		r.Plain, r.Rough = r.Plain && r.blocks[i].Floats(), r.Rough || r.blocks[i].MayHideStale()
	}
	return nil
}

// arrange works out the times of a series that has others than the last.
func (r *Reader) arrange(frozen head.Times) (err error) {
	l, ts := &r.layout, r.T[:0]
	l.valid, l.ordered, l.frozen, l.places, l.ofFrozen = false, true, frozen, l.places[:0], block.Place{}
	l.sources = append(l.sources[:0], r.sources...)
	follows := func(at int) { l.ordered = l.ordered && (at == 0 || at == len(ts) || ts[at-1] < ts[at]) }
	for i := 1; i < len(r.sources); i++ {
		_, before := r.finders[r.sources[i-1].file].Timeline.Bounds()
		if first, _ := r.finders[r.sources[i].file].Timeline.Bounds(); first <= before {
			l.valid, l.ordered = true, false
			return nil
		}
	}
	for _, s := range r.sources {
		if ts, l.places, err = r.finders[s.file].Timeline.AppendTimes(ts, l.places, r.blocks[len(l.places):]); err != nil {
			return r.files[s.file].wrap(err)
		}
	}
	if frozen != (head.Times{}) {
		ts, l.ofFrozen, _ = r.frozen.AppendTimes(ts, Range{MinT: r.in.MinT, MaxT: r.in.MaxT})
		follows(int(l.ofFrozen.From))
	}
	p, at := l.ofCurrent, int32(len(ts))
	l.ofCurrent, ts = block.Place{Start: at + p.Start - p.From, From: at, To: at + p.To - p.From}, append(ts, l.recent...)
	follows(int(at))
	r.T, r.V, l.valid = ts, slices.Grow(r.V[:0], len(ts))[:len(ts)], true
	return nil
}

// Read fills V, or if ends is not nil at least those of it. If drops is set, which needs ends.Seams, it lists them, and fills
// the sample before each too. It reports whether there may be a stale marker that EndsStale does not tell of. Its error is ErrCorrupt.
func (r *Reader) Read(ends *Ends, drops bool) (stale bool, err error) {
	l := &r.layout
	r.Drops = r.Drops[:0]
	if len(r.blocks) > 0 {
		if stale, err = r.readBlocks(ends, drops); err != nil {
			return false, err
		}
	}
	if l.ofFrozen.From < l.ofFrozen.To {
		stale = r.readRun(&r.frozen, l.ofFrozen, ends, drops) || stale
	}
	if l.ofCurrent.From < l.ofCurrent.To {
		stale = r.readRun(&r.current, l.ofCurrent, ends, drops) || stale
	}
	return stale, nil
}

func (r *Reader) readBlocks(ends *Ends, drops bool) (stale bool, err error) {
	var left Ends
	if ends != nil {
		left = *ends
	}
	for i := range r.layout.places {
		b, p, some := &r.blocks[i], r.layout.places[i].Place, &left
		if p.From == p.To {
			continue
		}
		if ends == nil || drops && !b.Rises() {
			some = nil
		}
		if err := r.decoder.Read(r.V, r.layout.places[i].File, b, p, some); err != nil {
			return false, err
		}
		endsStale := b.EndsStale(p)
		stale = stale || endsStale && int(p.To) < len(r.T) || b.MayHideStale() && hasStale(r.V[p.From:p.To], endsStale)
		if drops {
			r.findDrops(p, b.Rises())
		}
	}
	return stale, nil
}

func hasStale(vs []float64, butLast bool) bool {
	if butLast {
		vs = vs[:len(vs)-1]
	}
	return slices.ContainsFunc(vs, func(v float64) bool { return math.Float64bits(v) == value.StaleNaN })
}

func (r *Reader) readRun(run *head.Run, p block.Place, ends *Ends, drops bool) (stale bool) {
	flags := run.Read(r.V, p, ends)
	if drops {
		if flags&head.Falls != 0 && ends != nil {
			run.Read(r.V, p, nil)
		}
		r.findDrops(p, flags&head.Falls == 0)
	}
	return flags&head.Stale != 0
}

// findDrops looks at the samples of a place, or if they rise, only at the first.
func (r *Reader) findDrops(p block.Place, rises bool) {
	if rises {
		p.To = p.From + 1
	}
	for i := max(p.From, 1); i < p.To; i++ {
		if r.V[i] < r.V[i-1] {
			r.Drops = append(r.Drops, i)
		}
	}
}
