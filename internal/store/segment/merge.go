package segment

import (
	"cmp"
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

// Merge writes one segment that holds all of the inputs' samples and retired series from floor on. The newest input comes last.
// Besides 27 bytes a series, it takes about so much memory for the labels of the retired ones.
func Merge(ctx context.Context, out io.Writer, inputs []*Segment, floor, memory int64) error {
	return NewWriter(out).merge(ctx, inputs, floor, memory)
}

// MergeDense is Merge into a file that is Dense.
func MergeDense(ctx context.Context, out io.Writer, inputs []*Segment, floor, memory int64) error {
	w := NewWriter(out)
	w.makeDenseFrom(inputs)
	return w.merge(ctx, inputs, floor, memory)
}

func (w *Writer) makeDenseFrom(inputs []*Segment) {
	w.makeDense(slices.ContainsFunc(inputs, func(s *Segment) bool { return !s.Dense }))
}

func (w *Writer) merge(ctx context.Context, inputs []*Segment, floor, memory int64) error {
	retired, err := w.addAll(ctx, inputs, floor, memory)
	if err != nil {
		return err
	}
	return w.finish(retired)
}

// addAll writes the inputs' samples from floor on, and returns their retired series.
func (w *Writer) addAll(ctx context.Context, inputs []*Segment, floor, memory int64) (retired catalogSource, err error) {
	defer inputs[0].guard(debug.SetPanicOnFault(true), &err)
	defer runtime.KeepAlive(inputs)
	if retired, err = mergedSource(ctx, inputs, floor, memory); err != nil {
		return catalogSource{}, err
	}
	most := slices.MaxFunc(inputs, func(a, b *Segment) int { return a.records.len() - b.records.len() }).records.len()
	w.Expect(most + most/16 + retired.rows)
	m := merger{w: w, inputs: inputs, floor: floor, next: make([]int, len(inputs)), records: make([]block.Record, len(inputs))}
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
	parts  []part
	plans  []plan

	// Scratch.
	strip    Strip
	timeline block.Timeline
	records  []block.Record
	joiner   joiner
	clock    yield.Clock
}

// part is the record or strip in which one input has a series.
type part struct {
	input, at int
	inStrip   bool
}

type mergedSeries struct {
	key      Key
	from, to int  // in parts
	floats   bool // it has no histogram
	plan     int  // or noPlan
	lane     int
}

const noPlan = -1

// plan is a strip of the output.
type plan struct {
	used   lane.Mask
	series [lane.Count]int
}

func (m *merger) partsOf(i int) []part { return m.parts[m.series[i].from:m.series[i].to] }

func (m *merger) mergeSources(ctx context.Context) error {
	for _, s := range m.inputs {
		if err := s.records.verify(0, s.records.len()); err != nil {
			return err
		}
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
		for i := 0; i < len(m.series) && err == nil; i++ {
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

func (m *merger) leastKey() (least Key, found bool) {
	for i, s := range m.inputs {
		if m.next[i] < s.records.len() {
			if k := s.records.key(m.next[i]); !found || k.less(least) {
				least, found = k, true
			}
		}
	}
	return least, found
}

// listSource lists the series of the next source, if there is one.
func (m *merger) listSource() bool {
	m.series = m.series[:0]
	m.parts = m.parts[:0]
	m.plans = m.plans[:0]
	for {
		k, more := m.leastKey()
		if !more || (len(m.series) > 0 && k.Source() != m.series[0].key.Source()) {
			return len(m.series) > 0
		}
		from := len(m.parts)
		for i, s := range m.inputs {
			if m.next[i] < s.records.len() && s.records.key(m.next[i]) == k {
				at := s.records.offset(m.next[i])
				m.parts = append(m.parts, part{i, at, block.IsStrip(s.data, at)})
				m.next[i]++
			}
		}
		m.series = append(m.series, mergedSeries{key: k, from: from, to: len(m.parts), plan: noPlan})
	}
}

// planStrips gives series the lanes that they have in the newest input, since those are the likeliest to be their lanes in memory.
func (m *merger) planStrips() error {
	if len(m.series) == 1 {
		return nil
	}
	type listed struct {
		part
		key Key // of any lane
	}
	var strips []listed
	for i := range m.series {
		if err := m.noteFloats(i); err != nil {
			return err
		}
		for _, p := range m.partsOf(i) {
			if p.inStrip {
				strips = append(strips, listed{p, m.series[i].key})
			}
		}
	}
	slices.SortFunc(strips, func(a, b listed) int { return cmp.Or(b.input-a.input, a.at-b.at) })
	for _, s := range slices.CompactFunc(strips, func(a, b listed) bool { return a.part == b.part }) {
		m.timeline.Reset(math.MinInt64, math.MinInt64)
		if _, err := m.strip.open(&m.timeline, m.inputs[s.input].data, s.at, s.key); err != nil {
			return err
		}
		if err := m.planLanes(&m.strip); err != nil {
			return err
		}
	}
	m.planRecords()
	return nil
}

func (m *merger) noteFloats(i int) (err error) {
	s, r := &m.series[i], &m.records[0]
	s.floats = true
	for _, p := range m.partsOf(i) {
		if p.inStrip || !s.floats {
			continue
		}
		if err := r.Open(m.inputs[p.input].data, p.at, s.key.seed()); err != nil {
			return err
		}
		if s.floats, err = r.Floats(); err != nil {
			return err
		}
	}
	return nil
}

// planLanes places those series of an input's strip that have no place yet. They keep their lanes, beside their siblings if there is room.
func (m *merger) planLanes(from *Strip) error {
	var rest plan
	home := noPlan
	for l := range from.Used.All() {
		i, found := slices.BinarySearchFunc(m.series, from.Key(l), func(s mergedSeries, k Key) int { return s.key.Compare(k) })
		if !found {
			return block.ErrCorrupt
		}
		switch s := &m.series[i]; {
		case s.plan == noPlan && s.floats:
			rest.used |= lane.Only(l)
			rest.series[l] = i
		case s.plan != noPlan && s.lane == l:
			home = s.plan
		}
	}
	if home != noPlan {
		free := rest.used &^ m.plans[home].used
		m.place(home, free, &rest.series)
		rest.used &^= free
	}
	m.addPlan(&rest)
	return nil
}

func (m *merger) place(in int, lanes lane.Mask, series *[lane.Count]int) {
	m.plans[in].used |= lanes
	for l := range lanes.All() {
		m.plans[in].series[l] = series[l]
		m.series[series[l]].plan = in
		m.series[series[l]].lane = l
	}
}

// addPlan adds a strip, unless it would have fewer than two series.
func (m *merger) addPlan(p *plan) {
	if p.used.Len() >= 2 {
		m.plans = append(m.plans, plan{})
		m.place(len(m.plans)-1, p.used, &p.series)
	}
}

// planRecords makes strips of the remaining series that have the same timelines, such as those in the files of release 0.3.0.
func (m *merger) planRecords() {
	var rest []int
	for i, s := range m.series {
		if s.plan == noPlan && s.floats {
			rest = append(rest, i)
		}
	}
	compare := func(a, b int) int {
		return slices.CompareFunc(m.partsOf(a), m.partsOf(b), func(x, y part) int {
			if x.input != y.input {
				return x.input - y.input
			}
			data := m.inputs[x.input].data
			return block.TimelineOf(data, x.at) - block.TimelineOf(data, y.at)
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
			if err := j.add(m.inputs[from.input], from.at, m.series[p.series[l]].key, l); err != nil {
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

func (m *merger) writeRecord(i int) error {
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
		if err := records[i].Open(m.inputs[p.input].data, p.at, k.seed()); err != nil {
			return err
		}
	}
	defer m.w.endRecord(k)
	return m.w.record.Merge(records, m.floor)
}
