package serve

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/read/shared/page"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/tenant"
)

// This file is a node's side of remote read and federation (see package page). Workers encode the series of a span until
// they pass the request's MaxBytes. From then on they only count series. The reply is then not series but pivots: a random
// sample of label sets with estimated sizes, at which the gateway cuts the span.

const (
	// decodedPerEncoded is about how much larger samples are in memory than in a reply.
	decodedPerEncoded = 8
	// slabBytes is the size of the pieces of memory that the series of a page share.
	slabBytes = 64 << 10
)

// page returns the encoded series of a span, or pivots if those are too large.
func (q *query) page(req *shardapi.PageRequest) (*shardapi.PageResponse, error) {
	began := time.Now()
	if err := q.begin(req.Class, tenant.OfSelector(req.Matchers[0]), req.Matchers...); err != nil {
		return nil, err
	}
	defer q.worker.End()
	req.MaxBytes = min(req.MaxBytes, q.memory.limit/2/decodedPerEncoded) // The gateway may have far more memory.
	route := routingOf(req.Pins, req.Matchers...)
	times := &shardapi.LookupRequest{Start: slices.Min(req.Starts), End: req.End}
	var selectors [][]*labels.Matcher
	for _, ms := range req.Matchers {
		selectors = append(selectors, req.Span.Narrow(req.Form, ms))
	}
	var read *pageRead
	parts, attests, err := collect(q, asksOf(req.Shards), route, func() *job {
		read = newPageRead(q, req)
		return &job{selectFrom: func(src *source) selection {
			return (&anyOf{pause: q.ctx.Err, src: src, req: times, selectors: src.allVisible(selectors)}).open()
		}}
	}, func(ctx context.Context, own []*pagePart, src *source, series []store.Series) ([]*pagePart, error) {
		if own == nil {
			own = append(own, read.newPart())
		}
		return own, own[0].add(ctx, src, series)
	})
	if err != nil {
		return nil, err
	}
	resp := &shardapi.PageResponse{Shards: attests, Grids: route.newer}
	var samples int64
	var lists [][]page.Series
	for _, part := range parts {
		samples += part.samples
		lists = append(lists, part.series)
	}
	if read.isFull() {
		resp.Pivots = read.pivots(parts)
	} else {
		resp.Series = slices.Concat(lists...)
	}
	q.metrics.samples.observe(time.Since(began), samples)
	return resp, nil
}

// A pageRead is what the workers of one page share.
type pageRead struct {
	*shardapi.PageRequest
	held   *allowance
	starts map[tenant.ID]int64 // nil if all selectors have the same
	bytes  atomic.Int64        // of the series that have been loaded
}

func newPageRead(q *query, req *shardapi.PageRequest) *pageRead {
	r := &pageRead{PageRequest: req, held: &q.held}
	if slices.Min(req.Starts) != slices.Max(req.Starts) {
		r.starts = map[tenant.ID]int64{}
		for i, ms := range req.Matchers {
			r.starts[tenant.OfSelector(ms)] = req.Starts[i]
		}
	}
	return r
}

func (r *pageRead) isFull() bool { return r.bytes.Load() > r.MaxBytes }

func (r *pageRead) startOf(stored labels.Labels) int64 {
	if r.starts == nil {
		return r.Starts[0]
	}
	return r.starts[tenant.OfMetric(stored.Get(model.MetricNameLabel))]
}

// pivots takes the series that were not loaded to be as large as those that were.
func (r *pageRead) pivots(parts []*pagePart) (pivots []page.Pivot) {
	all := draw{size: r.Pivots}
	var inSpan, loaded int64
	for _, part := range parts {
		all.drawn = append(all.drawn, part.draw.drawn...)
		inSpan += part.inSpan
		loaded += part.loaded
	}
	all.trim()
	room := r.MaxBytes
	for i, d := range all.drawn {
		room -= page.Series{Labels: d.labels}.Bytes()
		if room < 0 && i >= page.LeastPivots {
			all.drawn = all.drawn[:i]
			break
		}
	}
	total := r.bytes.Load() * inSpan / max(loaded, 1)
	for _, d := range all.drawn {
		pivots = append(pivots, page.Pivot{Labels: d.labels, Bytes: total / int64(len(all.drawn))})
	}
	return pivots
}

// A draw keeps the series with the lowest hashes, which are a fair sample.
type draw struct {
	size    int
	ceiling uint64 // no higher hash can be among them
	drawn   []hashedSeries
}

type hashedSeries struct {
	hash   uint64
	labels labels.Labels
}

func (d *draw) offer(hash uint64, lset labels.Labels) {
	if hash > d.ceiling {
		return
	}
	d.drawn = append(d.drawn, hashedSeries{hash, lset})
	if len(d.drawn) == 2*d.size {
		d.trim()
		d.ceiling = d.drawn[d.size-1].hash
	}
}

func (d *draw) trim() {
	slices.SortFunc(d.drawn, func(a, b hashedSeries) int { return cmp.Compare(a.hash, b.hash) })
	d.drawn = d.drawn[:min(len(d.drawn), d.size)]
}

// A pagePart is one worker's series.
type pagePart struct {
	*pageRead
	series                  []page.Series
	draw                    draw
	inSpan, loaded, samples int64

	encoder page.Encoder
	got     store.Samples
	decoded int64 // bytes of got's histograms
	room    int64 // bytes of got's times and values, which it keeps from one series to the next
	refused error // why got lacks some samples
	newest  []int64
	scratch []byte
	slab    []byte
}

func (r *pageRead) newPart() *pagePart {
	p := &pagePart{pageRead: r, draw: draw{size: r.Pivots, ceiling: math.MaxUint64}}
	p.got.Admit = p.admit
	p.got.AdmitLen = p.admitLen
	return p
}

func (p *pagePart) admit(bytes int) bool {
	if p.refused != nil {
		return false
	}
	p.decoded += int64(bytes)
	p.refused = p.held.grow(int64(bytes))
	if p.decoded > decodedPerEncoded*p.MaxBytes {
		p.refused = errTooLarge
	}
	return p.refused == nil
}

// admitLen charges for the longest series so far. A refusal is given back, since it only makes the gateway ask for less.
func (p *pagePart) admitLen(samples int) bool {
	more := int64(samples)*bytesPerSample - p.room
	if p.refused != nil || more <= 0 {
		return p.refused == nil
	}
	p.refused = p.held.grow(more)
	if p.room+more > decodedPerEncoded*p.MaxBytes {
		p.refused = errTooLarge
	}
	if p.refused != nil {
		_ = p.held.grow(-more) // Giving back cannot fail.
		return false
	}
	p.room += more
	return true
}

// add loads series until the page is full. From then on it only counts them.
func (p *pagePart) add(ctx context.Context, src *source, series []store.Series) error {
	if p.Form == page.Latest && !p.isFull() {
		p.newest = src.Newest(p.newest[:0], series)
	}
	var unreported int64 // Workers that reported each small series would wait for each other.
	for i, s := range series {
		stored := src.Labels(s)
		shown := p.Scope.Show(stored)
		if !p.Span.Has(p.Form, shown) {
			continue
		}
		p.inSpan++
		p.draw.offer(s.Hash(), shown)
		if p.isFull() {
			continue
		}
		p.loaded++
		bytes, err := p.encode(shown, p.load(src, s, i, p.startOf(stored)))
		if err != nil {
			return err
		}
		unreported += bytes
		if unreported < min(slabBytes, p.MaxBytes)/4 {
			continue
		}
		if err := cmp.Or(p.report(unreported), ctx.Err()); err != nil {
			return err
		}
		unreported = 0
	}
	return p.report(unreported)
}

func (p *pagePart) report(bytes int64) error {
	if p.bytes.Add(bytes) > p.MaxBytes {
		p.series = nil
		return nil
	}
	err := p.held.grow(2 * bytes)    // once more for the reply
	if errors.Is(err, errTooLarge) { // Many workers hold long series. A smaller page may fit.
		p.bytes.Add(p.MaxBytes)
		return p.held.grow(-2 * bytes)
	}
	return err
}

// load fills p.got for the i-th series of a batch.
func (p *pagePart) load(src *source, s store.Series, i int, start int64) error {
	p.refused = nil
	if p.Form == page.Latest && start < p.newest[i] && p.newest[i] <= p.End {
		err := cmp.Or(src.Load(s, p.newest[i], p.End, &p.got), p.refusal())
		if err != nil || len(p.got.T) > 0 {
			return err
		}
	}
	return cmp.Or(src.Load(s, start, p.End, &p.got), p.refusal())
}

// refusal ends the charge for a series' histograms, and returns why some are missing.
func (p *pagePart) refusal() error {
	if p.decoded > 0 {
		_ = p.held.grow(-p.decoded) // Giving back cannot fail.
		p.decoded = 0
	}
	return p.refused
}

// encode keeps p.got, and returns its size. A series that was too large to load counts as more than the page.
func (p *pagePart) encode(shown labels.Labels, loadErr error) (bytes int64, err error) {
	if errors.Is(loadErr, errTooLarge) {
		return p.MaxBytes + 1, nil
	}
	if loadErr != nil {
		return 0, loadErr
	}
	p.samples += int64(len(p.got.T))
	p.scratch, err = p.encoder.Append(p.scratch[:0], p.Form, p.got.T, p.got.V, p.got.H)
	if err != nil || len(p.scratch) == 0 {
		return 0, err
	}
	if cap(p.slab) < len(p.scratch) {
		p.slab = make([]byte, 0, max(len(p.scratch), min(slabBytes, len(p.series)*len(p.scratch))))
	}
	p.slab = append(p.slab, p.scratch...)
	kept := page.Series{Labels: shown, Data: slices.Clip(p.slab)}
	p.slab = p.slab[len(p.slab):]
	p.series = append(p.series, kept)
	return kept.Bytes(), nil
}
