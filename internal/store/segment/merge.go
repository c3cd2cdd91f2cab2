package segment

import (
	"context"
	"errors"
	"io"
	"math"
	"runtime"
	"runtime/debug"
	"slices"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/yield"
)

// MergeOptions says what a merge keeps, and how.
type MergeOptions struct {
	Floor int64 // Older samples are dropped, and so are the retired series that have no other.
	// Memory is about what the labels of retired series may take, and 0 is no limit. A merge also takes 27 bytes a series.
	Memory int64
	Dense  bool // as in Segment
	// CompressesPages needs level.Grown.
	CompressesPages bool
}

// Merge writes one segment that holds the inputs' samples and retired series. The newest input comes last.
func Merge(ctx context.Context, out io.Writer, inputs []*Segment, opts MergeOptions) error {
	w := NewWriter(out)
	w.filtersRecords = slices.ContainsFunc(inputs, func(s *Segment) bool { return s.recordFilter != nil })
	retired, err := w.addAll(ctx, inputs, opts)
	if err != nil {
		return err
	}
	return w.finish(retired)
}

// addAll writes the inputs' samples, and returns their retired series.
func (w *Writer) addAll(ctx context.Context, inputs []*Segment, opts MergeOptions) (retired catalogSource, err error) {
	if opts.Dense {
		w.makeDense(slices.ContainsFunc(inputs, func(s *Segment) bool { return !s.Dense }))
	}
	defer inputs[0].guard(debug.SetPanicOnFault(true), &err)
	defer runtime.KeepAlive(inputs)
	if retired, err = mergedSource(ctx, inputs, opts); err != nil {
		return catalogSource{}, err
	}
	most := slices.MaxFunc(inputs, func(a, b *Segment) int { return a.records.len() - b.records.len() }).records.len()
	w.Expect(most + most/16 + retired.rows)
	m := merger{w: w, inputs: inputs, floor: opts.Floor, next: make([]int, len(inputs)), records: make([]block.Record, len(inputs))}
	return retired, m.mergeSources(ctx)
}

// merger merges samples a source at a time. It first gives each series a lane of a strip, or none, and then writes them.
type merger struct {
	w      *Writer
	inputs []*Segment
	floor  int64
	next   []int // each input's first entry of a later source

	// The source in hand.
	series []mergedSeries // in key order
	byKey  buckets        // of series
	parts  []part
	strips []inputStrip
	plans  []plan

	// Scratch.
	heads    []Key // by input
	order    []uint64
	strip    Strip
	timeline block.Timeline
	records  []block.Record
	joiner   joiner
	clock    yield.Clock
}

// part is the record or strip in which one input has a series.
type part struct {
	at      uint32
	input   uint16
	lane    uint8
	inStrip bool // This and lane are set by findStrips.
}

type mergedSeries struct {
	key      Key
	from, to int32 // in parts
	plan     int32 // or noPlan
	lane     uint8
	floats   bool // it has no histogram
}

const noPlan = -1

// plan is a strip of the output.
type plan struct {
	used   lane.Mask
	series [lane.Count]int32
}

// inputStrip is a strip of an input, as a plan that would copy it.
type inputStrip struct {
	plan
	part
}

func (m *merger) partsOf(i int32) []part { return m.parts[m.series[i].from:m.series[i].to] }

func (m *merger) mergeSources(ctx context.Context) error {
	m.heads = make([]Key, len(m.inputs))
	for i, s := range m.inputs {
		if err := s.records.verify(0, s.records.len()); err != nil {
			return err
		}
		m.readHead(i)
	}
	goesOn := func() bool {
		m.clock.Tick()
		return m.w.err == nil && ctx.Err() == nil
	}
	for goesOn() && m.listSource() {
		err := m.planStrips()
		for i := 0; i < len(m.plans) && err == nil && goesOn(); i++ {
			err = m.writeStrip(&m.plans[i])
		}
		for i := int32(0); int(i) < len(m.series) && err == nil; i++ {
			if m.series[i].plan == noPlan && goesOn() {
				err = m.writeRecord(i)
			}
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(m.w.err, ctx.Err())
}

// listSource lists the series of the next source, if there is one.
func (m *merger) listSource() bool {
	m.series = m.series[:0]
	m.parts = m.parts[:0]
	m.plans = m.plans[:0]
	m.strips = m.strips[:0]
	for {
		k, more := Key{}, false
		for i, head := range m.heads {
			if m.next[i] < m.inputs[i].records.len() && (!more || head.less(k)) {
				k = head
				more = true
			}
		}
		if !more || (len(m.series) > 0 && k.Source() != m.series[0].key.Source()) {
			return len(m.series) > 0
		}
		from := len(m.parts)
		for i, head := range m.heads {
			if t := &m.inputs[i].records; head == k && m.next[i] < t.len() {
				m.parts = append(m.parts, part{at: uint32(t.offset(m.next[i])), input: uint16(i)})
				m.next[i]++
				m.readHead(i)
			}
		}
		m.series = append(m.series, mergedSeries{key: k, from: int32(from), to: int32(len(m.parts)), plan: noPlan})
	}
}

func (m *merger) readHead(input int) {
	if t := &m.inputs[input].records; m.next[input] < t.len() {
		m.heads[input] = t.key(m.next[input])
	}
}

// find returns the index of a series of the source, or -1.
func (m *merger) find(k Key) int32 {
	bucket := m.byKey.of(k)
	from, to := m.byKey.starts[bucket], m.byKey.starts[bucket+1]
	for to-from > 1 {
		if middle := (from + to) / 2; k.less(m.series[middle].key) {
			to = middle
		} else {
			from = middle
		}
	}
	if from == to || m.series[from].key != k {
		return -1
	}
	return from
}

// findStrips lists the inputs' strips of the source.
func (m *merger) findStrips() error {
	m.byKey.reset(len(m.series))
	for i := range m.series {
		m.byKey.count(m.series[i].key)
	}
	m.byKey.sum()
	for i := range int32(len(m.series)) {
		for _, p := range m.partsOf(i) {
			if p.inStrip || !block.IsStrip(m.inputs[p.input].data, int(p.at)) {
				continue
			}
			if err := m.addStrip(p, m.series[i].key); err != nil {
				return err
			}
		}
	}
	return nil
}

// addStrip lists the strip that has a part of some series, and completes the parts of all its lanes.
func (m *merger) addStrip(of part, k Key) error {
	m.timeline.Reset(math.MinInt64, math.MinInt64)
	if _, err := m.strip.open(&m.timeline, m.inputs[of.input].data, int(of.at), k); err != nil {
		return err
	}
	listed := inputStrip{plan{used: m.strip.Used}, of}
	for rest := listed.used; rest != 0; rest &= rest - 1 {
		l := rest.First()
		i := m.find(m.strip.Key(l))
		if i < 0 {
			return block.ErrCorrupt
		}
		parts := m.partsOf(i)
		j := slices.Index(parts, of)
		if j < 0 {
			return block.ErrCorrupt
		}
		parts[j].inStrip = true
		parts[j].lane = uint8(l)
		listed.series[l] = i
	}
	m.strips = append(m.strips, listed)
	return nil
}

// planStrips gives series the lanes that they have in the newest input, since those are the likeliest to be their lanes in memory.
func (m *merger) planStrips() error {
	if err := m.findStrips(); err != nil || len(m.series) == 1 {
		return err
	}
	for i := range int32(len(m.series)) {
		if err := m.noteFloats(i); err != nil {
			return err
		}
	}
	for input := range slices.Backward(m.inputs) {
		m.order = m.order[:0]
		for i := range m.strips {
			if s := &m.strips[i]; int(s.input) == input {
				m.order = append(m.order, uint64(s.at)<<32|uint64(i))
			}
		}
		slices.Sort(m.order)
		for _, x := range m.order {
			m.planLanes(&m.strips[uint32(x)].plan)
		}
	}
	m.planRecords()
	return nil
}

func (m *merger) noteFloats(i int32) (err error) {
	s, r := &m.series[i], &m.records[0]
	s.floats = true
	for _, p := range m.partsOf(i) {
		if p.inStrip || !s.floats {
			continue
		}
		if err := r.Open(m.inputs[p.input].data, int(p.at), s.key.seed()); err != nil {
			return err
		}
		if s.floats, err = r.Floats(); err != nil {
			return err
		}
	}
	return nil
}

// planLanes places those series of an input's strip that have no place yet. They keep their lanes, beside their siblings if there is room.
func (m *merger) planLanes(from *plan) {
	rest, home := plan{series: from.series}, int32(noPlan)
	for l := range from.used.All() {
		switch s := &m.series[from.series[l]]; {
		case s.plan == noPlan && s.floats:
			rest.used |= lane.Only(l)
		case s.plan != noPlan && int(s.lane) == l:
			home = s.plan
		}
	}
	if home != noPlan {
		free := rest.used &^ m.plans[home].used
		m.place(home, free, &rest.series)
		rest.used &^= free
	}
	m.addPlan(&rest)
}

func (m *merger) place(in int32, lanes lane.Mask, series *[lane.Count]int32) {
	m.plans[in].used |= lanes
	for l := range lanes.All() {
		m.plans[in].series[l] = series[l]
		m.series[series[l]].plan = in
		m.series[series[l]].lane = uint8(l)
	}
}

// addPlan adds a strip, unless it would have fewer than two series.
func (m *merger) addPlan(p *plan) {
	if p.used.Len() >= 2 {
		m.plans = append(m.plans, plan{})
		m.place(int32(len(m.plans)-1), p.used, &p.series)
	}
}

// planRecords makes strips of the remaining series that have the same timelines, such as those in the files of release 0.3.0.
func (m *merger) planRecords() {
	var rest []int32
	for i := range m.series {
		if s := &m.series[i]; s.plan == noPlan && s.floats {
			rest = append(rest, int32(i))
		}
	}
	compare := func(a, b int32) int {
		return slices.CompareFunc(m.partsOf(a), m.partsOf(b), func(x, y part) int {
			if x.input != y.input {
				return int(x.input) - int(y.input)
			}
			data := m.inputs[x.input].data
			return block.TimelineOf(data, int(x.at)) - block.TimelineOf(data, int(y.at))
		})
	}
	slices.SortStableFunc(rest, compare)
	for len(rest) > 0 {
		n := 1
		for n < min(len(rest), lane.Count) && compare(rest[0], rest[n]) == 0 {
			n++
		}
		p := plan{used: lane.Below(n)}
		copy(p.series[:], rest[:n])
		m.addPlan(&p)
		rest = rest[n:]
	}
}

// writeStrip writes a plan's series, but for those whose times do not suit it. It leaves them with no plan.
func (m *merger) writeStrip(p *plan) error {
	j := &m.joiner
	j.reset(m.floor)
	for l := range p.used.All() {
		for _, from := range m.partsOf(p.series[l]) {
			if err := j.add(m.inputs[from.input], from, m.series[p.series[l]].key, l); err != nil {
				return err
			}
		}
	}
	kept, err := j.write(m.w)
	for l := range (p.used &^ kept).All() {
		m.series[p.series[l]].plan = noPlan
	}
	return err
}

func (m *merger) writeRecord(i int32) error {
	k, parts := m.series[i].key, m.partsOf(i)
	if slices.ContainsFunc(parts, func(p part) bool { return p.inStrip }) {
		return m.w.AddFrom(k, m.floor, math.MaxInt64, func(mint, maxt int64, dst *block.Samples) (err error) {
			for i := 0; i < len(parts) && err == nil; i++ {
				err = m.inputs[parts[i].input].Load(k, mint, maxt, dst)
			}
			return err
		})
	}
	records := m.records[:len(parts)]
	for i, p := range parts {
		if err := records[i].Open(m.inputs[p.input].data, int(p.at), k.seed()); err != nil {
			return err
		}
	}
	defer m.w.endRecord(k)
	return m.w.record.Merge(records, m.floor)
}
