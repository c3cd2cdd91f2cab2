// Package frame is the encoding of samples in a backup. A frame holds labels, samples and metadata, and nothing about
// shards or the store, so any cluster can take it.
//
// Backups outlive releases: a change to these bytes needs a new Version, and the decoder of every old one stays.
// Floats come back bit for bit. Decoding never panics, and allocates within MaxSamples and maxBody.
// docs/internals/formats/backup.md gives the layout.
package frame

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/wire"
)

const (
	// Version is that of a frame of samples and metadata.
	Version = 1
	// notesVersion is that of a frame whose floats are no samples. 0.3.0 wrote Sources in it, and 0.4.0 skips it.
	notesVersion = 2
	// streamsVersion is Version for a frame that has a replica's stream. Earlier releases would store that as another series.
	streamsVersion = 3
	// MaxSamples is the most that one frame holds.
	MaxSamples = 1 << 18

	headerBytes = 9 // version, samples, length
	fullBody    = 4 << 20
	maxBody     = 32 << 20
	// These bound how far one run can take a body past fullBody. A run of histograms ends once it has histogramRunBytes.
	runLength, histogramRunLength, histogramRunBytes = 4096, 16, 1 << 20
)

// Kind says what the floats of a Series are. A frame holds one kind.
type Kind uint8

const (
	// Samples are what senders wrote.
	Samples Kind = iota
	// StandIns repeat something in another form, and a restore skips them. Backups of 0.5.0 have the Guesses so, as plain stale markers.
	StandIns
	// Sources say where 0.3.0 imported the samples at their times from. They and the next two kinds are notes.
	Sources
	// Guesses are the streams that say where OTLP series seem to have ended.
	Guesses
	// Doubts are the times at which a series seemed to have a second OTLP writer.
	Doubts
	// Repairs are the revisions of recorded samples, and the samples that those replace. Results are what queries show of them.
	// A Decoder gives one of the two as Samples, and the other as StandIns. Releases up to 0.6.0 take the Results.
	Repairs
	Results
)

// IsNote reports whether the kind is left out of every count of samples.
func (k Kind) IsNote() bool { return Sources <= k && k <= Doubts }

// Series is samples of one series in time order. H is empty, or parallel to T with nil for floats.
type Series struct {
	Labels labels.Labels
	T      []int64
	V      []float64
	H      []*histogram.FloatHistogram
	Kind   Kind
}

// Histogram returns sample i if it is a histogram, or else nil.
func (s *Series) Histogram(i int) *histogram.FloatHistogram {
	if len(s.H) == 0 {
		return nil
	}
	return s.H[i]
}

// Run returns the end of the samples from i on that are all floats or all histograms, and few enough to handle at once.
func (s *Series) Run(i int) int {
	isFloat, end := s.Histogram(i) == nil, min(i+runLength, len(s.T))
	if !isFloat {
		end = min(end, i+histogramRunLength)
	}
	for j, bytes := i, 0; j < end && len(s.H) > 0; j++ {
		if (s.H[j] == nil) != isFloat || bytes >= histogramRunBytes {
			return j
		}
		if !isFloat {
			bytes += s.H[j].Size()
		}
	}
	return end
}

// Metadata is one description of a metric family.
type Metadata struct {
	Metric     string
	Type       model.MetricType
	Unit, Help string
}

// The kinds of item in a body's first column.
const (
	itemLabels = iota
	itemFloats
	itemHistograms
	itemMetadata
	// itemKind begins a frame of notes other than Sources, or with Samples one of Results. Empty labels begin one of StandIns,
	// since 0.4.0 must read that, and empty labels twice one of Repairs.
	itemKind = 120
)

// Encoder turns series into frames. It is for one goroutine.
type Encoder struct {
	zstd *zstd.Encoder
	out  []byte

	// The columns of the open frame. Like values lie together, which is what makes them compress.
	items, times, integers, bits []byte
	samples                      int
	hasStreams                   bool
	kind                         Kind

	previous []number // of the histogram before
	body     []byte
}

// NewEncoder returns an empty Encoder.
func NewEncoder() *Encoder {
	z, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true))
	if err != nil {
		panic(err) // the options are constants
	}
	return &Encoder{zstd: z}
}

// Add encodes a series, or with batch.StreamLabel one replica's stream of it.
func (e *Encoder) Add(s *Series) {
	e.hold(s.Kind)
	for from, named := 0, false; from < len(s.T); {
		to := s.Run(from)
		if e.full(to - from) {
			e.flush()
			named = false
		}
		if len(e.items) == 0 {
			e.begin()
		}
		if !named {
			e.items = wire.AppendLabels(append(e.items, itemLabels), s.Labels)
			e.hasStreams = e.hasStreams || s.Labels.Has(batch.StreamLabel)
			named = true
		}
		if s.Histogram(from) == nil {
			e.floats(s.V[from:to])
		} else {
			e.histograms(s.H[from:to])
		}
		e.stamps(s.T[from:to])
		e.samples = e.samples + to - from
		from = to
	}
}

// hold ends the open frame if it is of another kind.
func (e *Encoder) hold(kind Kind) {
	if kind != e.kind {
		e.flush()
		e.kind = kind
	}
}

// begin states the kind of a new frame.
func (e *Encoder) begin() {
	emptyLabels := wire.AppendLabels([]byte{itemLabels}, labels.EmptyLabels())
	switch e.kind {
	case Samples, Sources:
	case StandIns:
		e.items = append(e.items, emptyLabels...)
	case Repairs:
		e.items = append(append(e.items, emptyLabels...), emptyLabels...)
	case Results:
		e.items = append(e.items, itemKind, byte(Samples))
	case Guesses, Doubts:
		e.items = append(e.items, itemKind, byte(e.kind))
	}
}

// Describe encodes metadata.
func (e *Encoder) Describe(m Metadata) {
	e.hold(Samples)
	if e.full(0) {
		e.flush()
	}
	e.items = append(e.items, itemMetadata)
	for _, text := range []string{m.Metric, string(m.Type), m.Unit, m.Help} {
		e.items = wire.AppendString(e.items, text)
	}
}

// Finish returns the frames of all that was added, and empties the Encoder.
func (e *Encoder) Finish() []byte {
	e.flush()
	out := e.out
	e.out = nil
	return out
}

func (e *Encoder) full(more int) bool {
	return e.samples+more > MaxSamples || len(e.items)+len(e.times)+len(e.integers)+len(e.bits) > fullBody
}

func (e *Encoder) flush() {
	if len(e.items) == 0 {
		return
	}
	start := len(e.out)
	e.out = append(e.out, make([]byte, headerBytes)...)
	for _, column := range []*[]byte{&e.items, &e.times, &e.integers, &e.bits} {
		e.body = e.zstd.EncodeAll(*column, e.body[:0])
		e.out, *column = wire.AppendBytes(e.out, e.body), (*column)[:0]
	}
	frame := e.out[start:]
	frame[0] = Version
	if e.kind.IsNote() {
		frame[0] = notesVersion
	} else if e.hasStreams {
		frame[0] = streamsVersion
	}
	binary.LittleEndian.PutUint32(frame[1:], uint32(e.samples))
	binary.LittleEndian.PutUint32(frame[5:], uint32(len(frame)-headerBytes))
	e.out = binary.LittleEndian.AppendUint32(e.out, wire.Checksum(frame))
	e.samples = 0
	e.hasStreams = false
}

// Frame is a whole frame whose checksum is right.
type Frame []byte

func (f Frame) holdsNotes() bool { return f[0] == notesVersion }

// Samples is how many the frame holds.
func (f Frame) Samples() int {
	if f.holdsNotes() {
		return 0
	}
	return f.values()
}

func (f Frame) values() int { return int(binary.LittleEndian.Uint32(f[1:])) }

// Each calls do for every frame up to the end of r. The frame is valid until do returns.
func Each(r io.Reader, do func(Frame) error) error {
	for f := make(Frame, headerBytes); ; f = f[:headerBytes] {
		if _, err := io.ReadFull(r, f); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if f[0] < Version || f[0] > streamsVersion {
			return fmt.Errorf("%w %d in a frame", wire.ErrVersion, f[0])
		}
		length := binary.LittleEndian.Uint32(f[5:])
		if length > maxBody || f.values() > MaxSamples {
			return fmt.Errorf("%w: a frame is too large", wire.ErrMalformed)
		}
		f = append(f, make([]byte, length+4)...)
		if _, err := io.ReadFull(r, f[headerBytes:]); err != nil {
			return fmt.Errorf("the rest of a frame: %w", err)
		}
		if end := len(f) - 4; binary.LittleEndian.Uint32(f[end:]) != wire.Checksum(f[:end]) {
			return fmt.Errorf("%w: a frame's checksum is wrong", wire.ErrMalformed)
		}
		if err := do(f); err != nil {
			return err
		}
	}
}

// Sink receives what a frame holds. A Series is valid only during the call, and one series may come in several.
type Sink interface {
	Add(*Series) error
	Describe(Metadata) error
}

// Decoder reads frames. It is for one goroutine.
type Decoder struct {
	// WithNotes hands notes to the sink too.
	WithNotes bool
	// WithoutRepairs is for a cluster that cannot store revisions. It gets the Results instead.
	WithoutRepairs bool

	zstd    *zstd.Decoder
	columns [4][]byte

	items, times, integers, bits *wire.Reader

	series   Series
	previous []number
}

// NewDecoder returns a Decoder.
func NewDecoder() *Decoder {
	z, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxBody))
	if err != nil {
		panic(err) // the options are constants
	}
	return &Decoder{zstd: z}
}

// Decode hands the contents of f to sink.
func (d *Decoder) Decode(f Frame, sink Sink) (err error) {
	if f.holdsNotes() && !d.WithNotes {
		return nil
	}
	body := wire.NewReader(f[headerBytes : len(f)-4])
	for i, column := range []**wire.Reader{&d.items, &d.times, &d.integers, &d.bits} {
		if d.columns[i], err = d.zstd.DecodeAll(body.Bytes(), d.columns[i][:0]); err != nil {
			return fmt.Errorf("%w: %w", wire.ErrMalformed, err)
		}
		*column = wire.NewReader(d.columns[i])
	}
	d.series.Labels = labels.EmptyLabels()
	d.series.Kind = Samples
	if f.holdsNotes() {
		d.series.Kind = Sources
	}
	left, emptyLabels := f.values(), 0
	for d.items.Len() > 0 && d.err() == nil && err == nil {
		switch kind := d.items.Byte(); kind {
		case itemLabels:
			d.series.Labels = d.items.Labels()
			if d.series.Labels.IsEmpty() && !f.holdsNotes() {
				emptyLabels++
				d.series.Kind = samplesIf(emptyLabels == 2 && !d.WithoutRepairs)
			}
		case itemKind:
			d.series.Kind = wire.Enum(d.items, Doubts)
			if d.series.Kind == Samples {
				d.series.Kind = samplesIf(d.WithoutRepairs)
			}
		case itemFloats, itemHistograms:
			d.run(kind, &left)
			if d.err() == nil {
				err = sink.Add(&d.series)
			}
		case itemMetadata:
			m := (Metadata{d.items.String(), model.MetricType(d.items.String()), d.items.String(), d.items.String()})
			if d.err() == nil {
				err = sink.Describe(m)
			}
		default:
			d.items.Failf("unknown item %d", kind)
		}
	}
	if err != nil {
		return err
	}
	if left != 0 {
		d.items.Failf("%d samples are missing", left)
	}
	return errors.Join(body.Done(), d.items.Done(), d.times.Done(), d.integers.Done(), d.bits.Done())
}

func samplesIf(isWanted bool) Kind {
	if isWanted {
		return Samples
	}
	return StandIns
}

func (d *Decoder) err() error {
	return errors.Join(d.items.Err(), d.times.Err(), d.integers.Err(), d.bits.Err())
}

// run reads samples into d.series, and takes their number from left.
func (d *Decoder) run(kind byte, left *int) {
	n, s := d.items.Uvarint(), &d.series
	if n == 0 || n > uint64(*left) || s.Labels.IsEmpty() {
		d.items.Failf("a run of %d samples does not belong here", n)
		return
	}
	*left -= int(n)
	s.T, s.V, s.H = d.stamps(s.T[:0], int(n)), append(s.V[:0], make([]float64, n)...), s.H[:0]
	if kind == itemFloats {
		d.floats(s.V)
	} else {
		s.H = d.histograms(s.H, int(n))
	}
}
