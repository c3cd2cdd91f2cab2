package backup

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	"harborline.example/tidemark/internal/backup/export"
	"harborline.example/tidemark/internal/backup/frame"
	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/native"
	"harborline.example/tidemark/internal/write/remotewrite"
	"harborline.example/tidemark/internal/write/route"
)

const (
	// lanes is how many parts of a backup are read at once. A series stays in one lane, so its samples arrive in order.
	lanes = 8
	// A write is sent at this weight, which is about the memory that it takes in a gateway. The smallest takes twice that.
	requestWeight = 8 << 20
	// What one item weighs, besides textWeight for each byte of its labels, metadata or buckets.
	seriesWeight, floatWeight, histogramWeight, textWeight = 128, 80, 400, 4

	writePath      = "/api/v1/write?history=true"
	keepReplica    = "&replica_label=keep"
	writeV1        = "application/x-protobuf"
	writeV2        = writeV1 + ";proto=io.prometheus.write.v2.Request"
	writtenHeaders = "X-Prometheus-Remote-Write-%s-Written"
)

// Loaded says what became of the samples of a restore or an import.
type Loaded struct {
	Stored  int64 `json:"stored"`  // or there already
	Skipped int64 `json:"skipped"` // outside the Span
	Expired int64 `json:"expired"` // left out, since Floor passed them during the load
	Floor   int64 `json:"floor"`
	// Resumed are those of Stored that an earlier run of an import has stored, and this one has not sent again.
	Resumed int64     `json:"resumed,omitempty"`
	LeftOut []LeftOut `json:"left_out,omitempty"`
	// Marked are blocks that are imported although they are marked for deletion, since no others replace them.
	Marked []string `json:"marked,omitempty"`
	// OtherTenants were left out, since the restore is not for their tenants. Note says where the default tenant's went.
	OtherTenants int64  `json:"other_tenants,omitempty"`
	Note         string `json:"note,omitempty"`
	// Namespaces of rules were loaded. KeptNamespaces were not, since the cluster has them already.
	Namespaces     int `json:"namespaces,omitempty"`
	KeptNamespaces int `json:"kept_namespaces,omitempty"`
	// Quotas were set. KeptQuotas were not, since their tenants have a quota or samples already.
	Quotas     int `json:"quotas,omitempty"`
	KeptQuotas int `json:"kept_quotas,omitempty"`
	// Unfitted describes the settings that the cluster could not take as they were.
	Unfitted []string `json:"unfitted,omitempty"`
	// Rejected are those that the cluster will never take, and Rejection is why, for one of them.
	Rejected  int64  `json:"rejected"`
	Rejection string `json:"rejection,omitempty"`

	// Streams were given to samples with no replica's name, since the cluster has another replica's scrapes with none.
	Streams []string `json:"streams,omitempty"`
	// Doubtful is a series whose samples were put among others that may be a second replica's.
	Doubtful string `json:"doubtful,omitempty"`
	// Midway is such a series whose samples all lie exactly midway between the others, as a second replica's may.
	Midway string `json:"midway,omitempty"`
	// Uncompared is why some series could not be compared with the cluster's.
	Uncompared string `json:"uncompared,omitempty"`
	// Doubled is a series whose stream got another replica's scrapes during the load.
	Doubled string `json:"doubled,omitempty"`
}

func (l *Loaded) samples() int64 { return l.Stored + l.Skipped + l.Expired + l.Rejected }

func (l *Loaded) add(more Loaded) {
	l.Stored += more.Stored
	l.Resumed += more.Resumed
	l.LeftOut = append(l.LeftOut, more.LeftOut...)
	l.Marked = append(l.Marked, more.Marked...)
	l.Skipped += more.Skipped
	l.Expired += more.Expired
	l.Floor = max(l.Floor, more.Floor)
	l.Rejected += more.Rejected
	l.Rejection = cmp.Or(l.Rejection, more.Rejection)
	l.Namespaces += more.Namespaces
	l.KeptNamespaces += more.KeptNamespaces
	l.Streams = append(l.Streams, more.Streams...)
	l.Doubtful = cmp.Or(l.Doubtful, more.Doubtful)
	l.Midway = cmp.Or(l.Midway, more.Midway)
	l.Uncompared = cmp.Or(l.Uncompared, more.Uncompared)
	l.Doubled = cmp.Or(l.Doubled, more.Doubled)
}

// loader writes samples to a cluster.
type loader struct {
	*Job
	span    Span
	path    string             // of its writes
	holder  string             // of its lease, if it has one
	cluster export.Description // when the load began
	// isOwnBackup says that it restores a backup of this very cluster.
	isOwnBackup bool
	twins       twinPolicy
	lanes       []*lane // are kept for their memory
	isUncounted bool    // in Progress
	ledger      *ledger // of the source that an import is at
	// hasAbandonedWrite says that a write under the lease has not been answered, and may yet be stored.
	hasAbandonedWrite atomic.Bool

	mu     sync.Mutex
	result Loaded
}

// store writes a part through the sinks that wrap makes of the lanes.
func (l *loader) store(ctx context.Context, p part, wrap func(sink) sink) error {
	l.note(Loaded{Stored: p.stored, Resumed: p.resumed, Floor: math.MinInt64})
	fill := p.begin(false)
	return l.run(ctx, p.lanes, func(ctx context.Context, to sink) error { return fill(ctx, wrap(to)) })
}

// run calls fill once for each lane, all at once, and returns when what they added is stored.
func (l *loader) run(ctx context.Context, lanes int, fill filler) error {
	group, ctx := errgroup.WithContext(ctx)
	for len(l.lanes) < lanes {
		l.lanes = append(l.lanes, &lane{symbols: writev2.NewSymbolTable()})
	}
	for _, w := range l.lanes[:lanes] {
		group.Go(func() error {
			w.begin(ctx, l)
			if err := fill(ctx, w); err != nil {
				return err
			}
			if err := w.sendSamples(); err != nil {
				return err
			}
			if err := w.sendNotes(); err != nil {
				return err
			}
			return w.sendMetadata()
		})
	}
	return group.Wait()
}

// note adds to the result, and returns the highest floor that any lane has seen.
func (l *loader) note(more Loaded) int64 {
	if !l.isUncounted {
		l.Progress.Samples.Add(more.Stored)
		l.Progress.Done.Add(more.samples())
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.result.add(more)
	return l.result.Floor
}

// lane gathers samples into remote write 2.0 requests, and sends one at a time.
type lane struct {
	*loader
	ctx   context.Context
	floor int64
	// outcome is that of the writes since the last settle.
	outcome Loaded

	symbols  writev2.SymbolsTable
	encoded  []byte  // the series of the next request
	times    []int64 // of their samples
	marks    []mark  // where each series begins
	metadata []prompb.MetricMetadata
	notes    []frame.Series // that wait for their samples to be stored

	weight, metadataWeight, notesWeight int

	refs         []uint32
	one, scratch []byte
}

// begin empties a lane, of which a failure may have left a request unsent.
func (w *lane) begin(ctx context.Context, l *loader) {
	w.symbols.Reset()
	*w = lane{
		loader: l, ctx: ctx, floor: l.note(Loaded{Floor: math.MinInt64}),
		symbols: w.symbols, encoded: w.encoded[:0], times: w.times[:0], marks: w.marks[:0], one: w.one, scratch: w.scratch,
	}
}

// mark is a place in a request's encoded series, and in their times.
type mark struct{ encoded, times int }

// Field numbers of remote write 2.0.
const (
	requestSymbols, requestSeries                 = 4, 5
	seriesLabels, seriesSamples, seriesHistograms = 1, 2, 3
	sampleValue, sampleTime                       = 1, 2
)

func appendField(b []byte, field protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(b, field, protowire.BytesType), value)
}

func (*lane) wants(labels.Labels) bool { return true }

func (w *lane) settle() (Loaded, error) {
	err := w.sendSamples()
	outcome := w.outcome
	w.outcome = Loaded{}
	return outcome, err
}

// Add implements frame.Sink.
func (w *lane) Add(s *frame.Series) error {
	if s.Kind.IsNote() {
		return w.holdNotes(s)
	}
	first, end := w.span.within(s.T)
	from, _ := slices.BinarySearch(s.T[:end], w.floor)
	from = max(from, first)
	if end-from < len(s.T) {
		w.note(Loaded{Skipped: int64(len(s.T) - (end - first)), Expired: int64(from - first), Floor: w.floor})
	}
	if s.Kind == frame.StandIns { // What they stand in for is stored instead.
		w.note(Loaded{Stored: int64(end - from), Floor: w.floor})
		return nil
	}
	for from < end {
		to := min(s.Run(from), end, from+batch.MaxSeriesFloats)
		if err := w.encode(s, from, to); err != nil {
			return err
		}
		from = to
		if w.weight >= requestWeight {
			if err := w.sendSamples(); err != nil {
				return err
			}
		}
	}
	return nil
}

// encode adds a run to the request. Floats are not left to the generated code, which turns -0 into 0.
func (w *lane) encode(s *frame.Series, from, to int) error {
	w.weight += seriesWeight + textWeight*int(s.Labels.ByteSize()) + floatWeight*(to-from)
	w.refs, w.scratch = w.symbols.SymbolizeLabels(s.Labels, w.refs), w.scratch[:0]
	for _, ref := range w.refs {
		w.scratch = binary.AppendUvarint(w.scratch, uint64(ref))
	}
	w.one = appendField(w.one[:0], seriesLabels, w.scratch)
	next := from
	if s.Histogram(from) == nil && w.cluster.Level >= level.Grown {
		w.scratch = batch.AppendSeriesFloats(w.scratch[:0], s.T[from:to], s.V[from:to])
		w.one = appendField(w.one, remotewrite.SeriesFloatsField, w.scratch)
		next = to
	}
	for i := next; i < to; i++ {
		if h := s.Histogram(i); h != nil {
			// Older backups have empty spans, and thresholds that a gateway refuses. It reports an invalid one.
			if normal, err := native.Normal(h); err == nil {
				h = normal
			}
			encoded, err := new(writev2.FromFloatHistogram(0, s.T[i], h)).Marshal()
			if err != nil {
				return err
			}
			encoded = native.KeepSum(encoded, h)
			w.one, w.weight = appendField(w.one, seriesHistograms, encoded), w.weight+histogramWeight+textWeight*len(encoded)
			continue
		}
		w.scratch = protowire.AppendFixed64(protowire.AppendTag(w.scratch[:0], sampleValue, protowire.Fixed64Type), math.Float64bits(s.V[i]))
		w.scratch = protowire.AppendVarint(protowire.AppendTag(w.scratch, sampleTime, protowire.VarintType), uint64(s.T[i]))
		w.one = appendField(w.one, seriesSamples, w.scratch)
	}
	w.marks = append(w.marks, w.end())
	w.encoded = appendField(w.encoded, requestSeries, w.one)
	w.times = append(w.times, s.T[from:to]...)
	return nil
}

func (w *lane) end() mark { return mark{len(w.encoded), len(w.times)} }

func (w *lane) sendSamples() error {
	if len(w.marks) == 0 {
		return nil
	}
	if err := w.send(append(w.marks, w.end())); err != nil {
		return err
	}
	w.symbols.Reset()
	w.encoded = w.encoded[:0]
	w.times = w.times[:0]
	w.marks = w.marks[:0]
	w.weight = 0
	return nil
}

// send writes the series between the first of marks and the last. At the series limit it sends them in halves, down to
// one that waits for room: a request that is sent again keeps its stored series from retiring, so it may never fit.
// It also halves a request that is too slow for its ticket.
func (w *lane) send(marks []mark) error {
	from, to := marks[0], marks[len(marks)-1]
	w.one = w.one[:0]
	for _, symbol := range w.symbols.Symbols() {
		w.one = appendField(w.one, requestSymbols, []byte(symbol))
	}
	w.one = append(w.one, w.encoded[from.encoded:to.encoded]...)
	divide := func(err error) bool {
		return len(marks) > 2 && (errors.Is(err, route.ErrSeriesLimit) || errors.Is(err, route.ErrSlowLoad))
	}
	body := s2.EncodeSnappy(nil, w.one)
	if err := w.window.enter(w.ctx); err != nil {
		return err
	}
	sent := time.Now()
	r, err := w.callUnless(w.ctx, divide, w.path+"&holder="+w.holder, writeV2, body)
	isFull := len(marks) > len(w.marks) && w.weight >= requestWeight/2
	w.window.leave(sent, isFull && err == nil && r.err() == nil)
	if divide(err) {
		if err := w.send(marks[:len(marks)/2+1]); err != nil {
			return err
		}
		return w.send(marks[len(marks)/2:])
	} else if err != nil {
		w.hasAbandonedWrite.Store(true)
		return err
	}
	outcome, err := w.account(r, w.times[from.times:to.times])
	if err == nil {
		w.floor = w.note(outcome)
		w.outcome.add(outcome)
	}
	return err
}

// account says what became of each sample of a request.
func (w *lane) account(r reply, times []int64) (Loaded, error) {
	out := Loaded{Floor: w.floor}
	if r.status != http.StatusBadRequest && r.err() != nil {
		return out, r.err()
	}
	for _, kind := range []string{"Samples", "Histograms"} {
		n, err := strconv.ParseInt(r.header.Get(fmt.Sprintf(writtenHeaders, kind)), 10, 64)
		if err != nil {
			return out, fmt.Errorf("a reply (%d) does not say how many samples were written; a proxy must pass its headers on", r.status)
		}
		out.Stored += n
	}
	missing := int64(len(times)) - out.Stored
	if missing == 0 {
		return out, nil
	}
	// Retention moves on during a long load, and the samples that it overtakes are no fault.
	d, err := describe(w.ctx, w.call)
	if err != nil {
		return out, err
	}
	for _, t := range times {
		if t < d.Floor && out.Expired < missing {
			out.Expired++
		}
	}
	out.Floor = d.Floor
	out.Rejected = missing - out.Expired
	if out.Rejected > 0 {
		out.Rejection = fmt.Sprint(r.err())
	}
	return out, nil
}

// Describe implements frame.Sink.
func (w *lane) Describe(m frame.Metadata) error {
	w.metadata = append(w.metadata, prompb.MetricMetadata{MetricFamilyName: m.Metric, Type: prompb.FromMetadataType(m.Type), Unit: m.Unit, Help: m.Help})
	w.metadataWeight += seriesWeight + textWeight*(len(m.Metric)+len(m.Unit)+len(m.Help))
	if w.metadataWeight < requestWeight {
		return nil
	}
	return w.sendMetadata()
}

// sendMetadata uses remote write 1.0, since 2.0 has no metadata without a series.
func (w *lane) sendMetadata() error {
	if len(w.metadata) == 0 {
		return nil
	}
	body, err := (&prompb.WriteRequest{Metadata: w.metadata}).Marshal()
	if err != nil {
		return err
	}
	w.metadata = w.metadata[:0]
	w.metadataWeight = 0
	r, err := w.call(w.ctx, writePath, writeV1, s2.EncodeSnappy(nil, body))
	if err != nil {
		return err
	}
	return r.err()
}
