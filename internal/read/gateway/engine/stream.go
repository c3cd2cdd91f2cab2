package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/read/shared/fan"
	"harborline.example/tidemark/internal/read/shared/page"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/tenant"
)

// This file serves remote read and federation, whose answers are sorted and may be far larger than memory. It divides the
// series into spans, which are ranges of label sets, and reads one span for each page.
//
// A node whose series exceed the requested size returns pivots instead: a sample of its label sets, each with the bytes that
// it stands for. The gateway cuts the span at pivots, and reads the parts in order. A single series that is too large is
// read in halves of time. streampump.go takes the pages to the client.

const (
	// maxPageBytes is enough to make a round's own cost small.
	maxPageBytes = 16 << 20
	// pageCopies counts a page's decoded labels too.
	pageCopies = 2
	// A first round asks for this fraction of a page.
	probesPerPage = 4
	// allPivots are asked for from all nodes together.
	allPivots = 1024
)

var errPageTooLarge = fault.Limit("a page of the read is too large for this gateway's memory")

// A Stream is a read of raw samples that is fetched a page at a time.
type Stream struct {
	Lookup // no Limit; with no selector there are no series
	Form   page.Form
	// Send is called for each few series, on the caller's goroutine. Each series comes once and whole. Their order is that of
	// their labels, or for page.Latest that of their names.
	Send func([]page.Series) error
}

// Stream sends every sample that was acknowledged before the call, or fails. Only a page, and not the whole, has a timeout.
func (e *Engine) Stream(ctx context.Context, s Stream) error {
	scope, err := e.cfg.Tenants.Of(ctx)
	if err != nil || len(s.Matchers) == 0 || s.End < s.Start {
		return err
	}
	r := &streamRead{Stream: s, e: e, scope: scope, pageBytes: min(e.cfg.Memory/256, maxPageBytes)}
	r.Start = max(s.Start, -maxTime)
	r.End = min(s.End, maxTime)
	all := r.whole(page.Span{})
	ticket, err := r.admit(ctx, all)
	if err != nil {
		return err
	}
	r.endTicket = sync.OnceFunc(func() { ticket.Done(r.longestRound) })
	defer r.endTicket()
	ticket.Rest()

	first, spans, err := r.begin(ctx, all)
	if err != nil {
		return err
	}
	if len(spans) == 0 && first.reserved == 0 {
		r.endTicket()
		return r.Send(first.series)
	}
	return r.sendPages(ctx, first, spans)
}

// begin is the first round, with which most reads end. It returns their only page, which is not counted if it fits in a socket.
// Of a larger read it returns the spans to fetch.
func (r *streamRead) begin(ctx context.Context, all piece) (first *heldPage, spans []page.Span, _ error) {
	memory := account{e: r.e}
	defer memory.release()
	found, err := r.probe(ctx, all, memory.charge)
	if err != nil {
		return nil, nil, err
	}
	if found.pivots != nil {
		if found.bytes > r.pageBytes/2 {
			spans = all.span.Cut(r.Form, found.pivots, r.pageBytes/2)
		}
		if spans == nil {
			spans = []page.Span{all.span}
		}
		return new(heldPage), spans, nil
	}
	first = &heldPage{series: r.sorted(found.series), spans: []page.Span{all.span}}
	if found.bytes > atOnceBytes {
		first.reserved, err = r.reservePage(ctx, found.bytes)
	}
	return first, nil, err
}

// A streamRead is a Stream while it runs.
type streamRead struct {
	Stream
	e         *Engine
	scope     tenant.Scope
	class     sched.Class
	nodes     int64 // about the most that one round asks
	pageBytes int64

	longestRound time.Duration
	endTicket    func() // may be called again
	batches      chan streamBatch
}

// whole returns the piece that has all times of a span.
func (r *streamRead) whole(span page.Span) piece { return piece{span, r.Start, r.End} }

// A piece is the series of a span, from start to end.
type piece struct {
	span       page.Span
	start, end int64
}

// A finding is what one round says of a piece: all its series, or else pivots.
type finding struct {
	series []page.Series
	pivots []page.Pivot
	bytes  int64 // of all the series; with pivots, a guess
}

func (r *streamRead) admit(ctx context.Context, all piece) (sched.Ticket, error) {
	m, _, err := r.e.gatherer.Cluster(ctx)
	if err != nil {
		return sched.Ticket{}, err
	}
	if m.Level() < level.Grown {
		return sched.Ticket{}, fault.Invalid("remote read and federation need `tidemark upgrade finalize` first")
	}
	req, err := r.request(all, floors{})
	if err != nil {
		return sched.Ticket{}, err
	}
	if err := r.e.patterns.Ready(ctx, r.scope, sched.Fresh, req.Matchers...); err != nil {
		return sched.Ticket{}, err
	}
	for _, ms := range req.Matchers {
		r.e.noteRead(ctx, r.scope, ms, nil, true)
	}
	shards := m.Directory().RouteAll(req.Matchers).Shards
	r.nodes = int64(max(min(len(shards), m.CountLive(cluster.Node)), 1))
	shape := xxhash.Sum64String(fmt.Sprint("stream", r.Form, req.Matchers, bits.Len64(uint64(all.end-all.start))))
	ticket, err := r.e.admitOnce(ctx, r.scope, shape, shards)
	r.class = ticket.Class
	return ticket, err
}

// request confines a piece to its tenants and their retention.
func (r *streamRead) request(p piece, retained floors) (req shardapi.PageRequest, err error) {
	req = shardapi.PageRequest{Class: r.class, Form: r.Form, End: p.end, Scope: r.scope, Span: p.span}
	ofSpan := p.span.Matchers(r.Form)
	selectors := make([][]*labels.Matcher, len(r.Matchers))
	for i, ms := range r.Matchers {
		selectors[i] = slices.Concat(ms, ofSpan)
	}
	req.Matchers, err = r.scope.SelectAny(selectors)
	for _, ms := range req.Matchers {
		req.Starts = append(req.Starts, max(p.start, retained.floorOf(tenant.OfSelector(ms))))
	}
	return req, err
}

// probe asks each node for so little that all the replies fit, and that little work is lost if the piece is large.
func (r *streamRead) probe(ctx context.Context, p piece, charge func(int) error) (finding, error) {
	return r.ask(ctx, p, r.pageBytes/probesPerPage/r.nodes, charge)
}

// fetch asks each node for up to a page, since one node may have all of it.
func (r *streamRead) fetch(ctx context.Context, p piece) (finding, error) {
	const framing = 64 << 10 // what replies have besides series
	var charged int64
	charge := func(bytes int) error {
		charged += int64(bytes)
		if charged > r.pageBytes+framing {
			return errPageTooLarge
		}
		return nil
	}
	found, err := r.ask(ctx, p, r.pageBytes, charge)
	if !errors.Is(err, errPageTooLarge) {
		return found, err
	}
	memory := account{e: r.e}
	defer memory.release()
	return r.probe(ctx, p, memory.charge)
}

func (r *streamRead) ask(ctx context.Context, p piece, bytesPerNode int64, charge func(int) error) (finding, error) {
	ctx, cancel := context.WithTimeout(ctx, sched.MaxTimeout)
	defer cancel()
	retained, err := r.e.floorsFor(ctx, r.scope) // for each page, since a retention may be shortened during an export of hours
	if err != nil {
		return finding{}, err
	}
	req, err := r.request(p, retained)
	if err != nil {
		return finding{}, err
	}
	req.MaxBytes = bytesPerNode
	req.Pivots = int(max(allPivots/r.nodes, page.LeastPivots))
	began := time.Now()
	replies, err := r.e.gatherer.Page(ctx, req, charge)
	r.longestRound = max(r.longestRound, time.Since(began))
	if err := cmp.Or(err, r.e.checkFloors(retained)); err != nil {
		return finding{}, err
	}
	return findingOf(replies, req.Pivots), nil
}

// findingOf joins replies. If any has pivots, so many series of each other reply become pivots too.
func findingOf(replies []*shardapi.PageResponse, pivotsEach int) (f finding) {
	var lists [][]page.Series
	for _, reply := range replies {
		f.pivots = append(f.pivots, reply.Pivots...)
		lists = append(lists, reply.Series)
	}
	if f.pivots == nil {
		f.series = slices.Concat(lists...)
		f.bytes = bytesOf(f.series)
		return f
	}
	for _, list := range lists {
		stride := len(list)/pivotsEach + 1
		for run := range slices.Chunk(list, stride) {
			f.pivots = append(f.pivots, page.Pivot{Labels: run[0].Labels, Bytes: bytesOf(run)})
		}
	}
	for _, p := range f.pivots {
		f.bytes += p.Bytes
	}
	return f
}

func bytesOf(series []page.Series) (bytes int64) {
	for _, s := range series {
		bytes += s.Bytes()
	}
	return bytes
}

func (r *streamRead) sorted(series []page.Series) []page.Series {
	fan.Sort(series, func(a, b page.Series) int { return r.Form.Compare(a.Labels, b.Labels) })
	return series
}

// readPages passes on the pages of some spans, in order. Each part of a span that is cut has fewer series, so this ends.
func (r *streamRead) readPages(ctx context.Context, spans []page.Span, pages chan<- heldPage) error {
	var p heldPage
	defer r.release(&p)
	for len(spans) > 0 {
		var err error
		if p.reserved, err = r.reservePage(ctx, r.pageBytes); err != nil {
			return err
		}
		parts, err := r.readPage(ctx, spans[0], &p)
		if err != nil {
			return err
		}
		if parts != nil {
			r.release(&p)
			spans = slices.Concat(parts, spans[1:])
			continue
		}
		p.spans = spans
		select {
		case pages <- p:
		case <-ctx.Done():
			return ctx.Err()
		}
		p = heldPage{}
		spans = spans[1:]
	}
	return nil
}

// readPage fills p with the series of a span. If they are too many, it returns the span's parts.
func (r *streamRead) readPage(ctx context.Context, span page.Span, p *heldPage) (parts []page.Span, _ error) {
	found, err := r.fetch(ctx, r.whole(span))
	if err != nil || found.pivots == nil {
		p.series = r.sorted(found.series)
		return nil, err
	}
	if parts = span.Cut(r.Form, found.pivots, r.pageBytes/2); parts != nil {
		return parts, nil
	}
	p.long = &account{e: r.e}
	p.series, err = r.readLong(ctx, r.whole(span), found.pivots[0].Labels, p.long)
	return nil, err
}

// readLong reads the only series of a span in halves of time. It joins them, because Prometheus takes two frames for two series.
func (r *streamRead) readLong(ctx context.Context, p piece, lset labels.Labels, memory *account) ([]page.Series, error) {
	var parts [][]byte
	for todo := []piece{p}; len(todo) > 0; { // the earliest is last
		p, todo = todo[len(todo)-1], todo[:len(todo)-1]
		found, err := r.fetch(ctx, p)
		if err != nil {
			return nil, err
		}
		if found.pivots != nil {
			if p.start == p.end || r.Form == page.Latest {
				return nil, errPageTooLarge
			}
			middle := p.start + (p.end-p.start)/2
			todo = append(todo, piece{p.span, middle + 1, p.end}, piece{p.span, p.start, middle})
		}
		for _, s := range found.series {
			if !labels.Equal(s.Labels, lset) { // It is younger than the read.
				continue
			}
			parts = append(parts, s.Data)
			err := memory.charge(3 * len(s.Data)) // in parts, joined and encoded
			if fault.KindOf(err) == fault.KindLimit {
				return nil, fault.Limit("the series %s takes more than %d KiB; read a shorter range", lset, memory.limit()/3>>10)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	if parts == nil {
		return nil, nil
	}
	return []page.Series{{Labels: lset, Data: slices.Concat(parts...)}}, nil
}
