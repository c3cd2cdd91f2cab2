package widen

import (
	"encoding/binary"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

// Everything here is made of tagged fields. Each Read function takes the rest of its reader, and fails the reader
// for any value that the protocol could not safely use. Versions, cursors, splits and lists of shards are packed by hand.

func (c Cursor) append(b []byte) []byte {
	b = binary.AppendUvarint(b, c.Index)
	b = binary.AppendUvarint(b, uint64(c.Epoch))
	b = binary.AppendVarint(b, c.Before)
	b = binary.AppendUvarint(b, c.Part)
	if !c.Final {
		return append(b, 0)
	}
	return binary.AppendUvarint(b, 1+uint64(c.Try))
}

func readCursor(r *wire.Reader) Cursor {
	c := Cursor{Index: r.Uvarint(), Epoch: uint32(r.Uvarint()), Before: r.Varint(), Part: r.Uvarint()}
	if freezes := cluster.ReadCount(r); freezes > 0 {
		c.Final = true
		c.Try = freezes - 1
	}
	return c
}

// ReadGrid decodes what Grid.Append wrote.
func ReadGrid(r *wire.Reader) *Grid { return cluster.ReadGrid(r) }

// ReadPin decodes what Pin.Append wrote.
func ReadPin(r *wire.Reader) Pin { return cluster.ReadPin(r) }

const (
	moveFrom wire.Field = iota + 1
	moveSources
	moveTo
	moveSalvages wire.Field = 70
	moveRetries  wire.Field = 730
)

// Append encodes m.
func (m *Move) Append(b []byte) []byte {
	b = moveFrom.Append(b, m.From.Append)
	b = moveSources.Append(b, func(b []byte) []byte { return cluster.AppendShards(b, m.Sources) })
	b = moveSalvages.AppendBool(b, m.Salvages)
	b = moveRetries.AppendBool(b, m.Retries)
	return moveTo.Append(b, m.To.Append)
}

// ReadMove decodes what Move.Append wrote.
func ReadMove(r *wire.Reader) *Move {
	m := &Move{}
	for f := range r.Fields() {
		switch f {
		case moveFrom:
			m.From = cluster.ReadGridVersion(r)
		case moveSources:
			m.Sources = cluster.ReadShards(r)
		case moveTo:
			m.To = ReadGrid(r)
		case moveSalvages:
			m.Salvages = r.Bool()
		case moveRetries:
			m.Retries = r.Bool()
		default:
			r.Skip(f)
		}
	}
	if err := m.validate(); err != nil {
		r.Failf("%v", err)
	}
	return m
}

const (
	entryStep wire.Field = iota + 1
	entryMetric
	entryVersion
	entryMove
	entrySource
	entryFrom
	entryTo
	entrySamples
	entryGrid
	entryMember
	entryInLayout wire.Field = 70
	entryTry      wire.Field = 730
)

// Append encodes e.
func (e Entry) Append(b []byte) []byte {
	b = entryStep.AppendUint(b, uint64(e.Step))
	b = entryMetric.AppendText(b, e.Metric)
	b = entryVersion.Append(b, e.Version.Append)
	b = entryTry.AppendUint(b, uint64(e.Try))
	if e.Move != nil {
		b = entryMove.Append(b, e.Move.Append)
	}
	if e.Grid != nil {
		b = entryGrid.Append(b, e.Grid.Append)
		b = entryMember.AppendBool(b, e.Member)
		b = entryInLayout.AppendBool(b, e.InLayout)
	}
	if e.Step == Load {
		b = entrySource.AppendUint(b, uint64(e.Source))
		b = entryFrom.Append(b, e.From.append)
		b = entryTo.Append(b, e.To.append)
		b = entrySamples.AppendBytes(b, e.Samples)
	}
	return b
}

// ReadEntry decodes what Entry.Append wrote. The Samples share memory with the input.
func ReadEntry(r *wire.Reader) (e Entry) {
	for f := range r.Fields() {
		switch f {
		case entryStep:
			e.Step = wire.Enum(r, lastStep)
		case entryMetric:
			e.Metric = r.Text()
		case entryVersion:
			e.Version = cluster.ReadGridVersion(r)
		case entryMove:
			e.Move = ReadMove(r)
		case entrySource:
			e.Source = cluster.ReadCount(r)
		case entryFrom:
			e.From = readCursor(r)
		case entryTo:
			e.To = readCursor(r)
		case entrySamples:
			e.Samples = r.Rest()
		case entryGrid:
			e.Grid = ReadGrid(r)
		case entryMember:
			e.Member = r.Bool()
		case entryInLayout:
			e.InLayout = r.Bool()
		case entryTry:
			e.Try = cluster.ReadCount(r)
		default:
			r.Skip(f)
		}
	}
	if r.Err() == nil && !e.consistent() {
		r.Failf("step %d of a move of %q is incomplete", e.Step, e.Metric)
	}
	return e
}

func (e Entry) consistent() bool {
	if e.Step.carriesMove() {
		return leadsTo(e.Move, e.Version) && e.Move.To.Metric == e.Metric && !e.Move.Salvages
	}
	if e.Step == Adopt || e.Step == Salvage {
		return e.Grid != nil && e.Grid.Metric == e.Metric
	}
	return e.Step != 0 && e.Metric != ""
}

const (
	resultOK     wire.Field = iota + 1
	resultCursor            // repeated
	resultPending
	resultTry wire.Field = 730
)

// Append encodes res.
func (res Result) Append(b []byte) []byte {
	b = resultOK.AppendBool(b, res.OK)
	b = resultPending.AppendBool(b, res.Pending)
	b = resultTry.AppendUint(b, uint64(res.Try))
	for _, c := range res.Cursors {
		b = resultCursor.Append(b, c.append)
	}
	return b
}

// ReadResult decodes what Result.Append wrote.
func ReadResult(r *wire.Reader) (res Result) {
	for f := range r.Fields() {
		switch f {
		case resultOK:
			res.OK = r.Bool()
		case resultPending:
			res.Pending = r.Bool()
		case resultTry:
			res.Try = cluster.ReadCount(r)
		case resultCursor:
			res.Cursors = append(res.Cursors, readCursor(r))
		default:
			r.Skip(f)
		}
	}
	return res
}

const stateMetric wire.Field = 1 // repeated

// Append encodes s. The zero State takes no bytes.
func (s State) Append(b []byte) []byte {
	for _, m := range s.metrics {
		b = stateMetric.Append(b, m.append)
	}
	return b
}

// ReadState decodes what State.Append wrote.
func ReadState(r *wire.Reader) (s State) {
	previous := ""
	for f := range r.Fields() {
		if f != stateMetric {
			r.Skip(f)
			continue
		}
		m := readMetricState(r)
		if m.name <= previous {
			r.Failf("the state of %q is out of order", m.name)
		}
		previous = m.name
		s.metrics = append(s.metrics, m)
	}
	return s
}

const (
	metricName wire.Field = iota + 1
	metricStage
	metricGrid
	metricMove
	metricCursor // repeated
	metricCoordinated
	metricDecided
	metricKeeps     wire.Field = 70
	metricTry       wire.Field = 730
	metricFrozenTry wire.Field = 731
)

func (m *metricState) append(b []byte) []byte {
	b = metricName.AppendText(b, m.name)
	b = metricStage.AppendUint(b, uint64(m.stage))
	if m.grid != nil {
		b = metricGrid.Append(b, m.grid.Append)
	}
	if m.move != nil {
		b = metricMove.Append(b, m.move.Append)
	}
	for _, c := range m.cursors {
		b = metricCursor.Append(b, c.append)
	}
	if m.coordinated != nil {
		b = metricCoordinated.Append(b, m.coordinated.Append)
	}
	b = metricDecided.AppendBool(b, m.decided)
	b = metricTry.AppendUint(b, uint64(m.try))
	b = metricFrozenTry.AppendUint(b, uint64(m.frozenTry))
	return metricKeeps.AppendBool(b, m.keeps)
}

func readMetricState(r *wire.Reader) (m metricState) {
	for f := range r.Fields() {
		switch f {
		case metricName:
			m.name = r.Text()
		case metricStage:
			m.stage = wire.Enum(r, gathered)
		case metricGrid:
			m.grid = ReadGrid(r)
		case metricMove:
			m.move = ReadMove(r)
		case metricCursor:
			m.cursors = append(m.cursors, readCursor(r))
		case metricCoordinated:
			m.coordinated = ReadMove(r)
		case metricDecided:
			m.decided = r.Bool()
		case metricKeeps:
			m.keeps = r.Bool()
		case metricTry:
			m.try = cluster.ReadCount(r)
		case metricFrozenTry:
			m.frozenTry = cluster.ReadCount(r)
		default:
			r.Skip(f)
		}
	}
	settled := m.stage != frozen && m.stage != loading && m.stage != ready
	if settled != (m.move == nil) {
		r.Failf("stage %d of %q does not fit its move", m.stage, m.name)
	}
	return m
}
