package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"harborline.example/tidemark/internal/memory/outlet"
	"harborline.example/tidemark/internal/read/shared/page"
	"harborline.example/tidemark/internal/sched"
)

// This file takes a stream's pages to its client. Prometheus opens a stream for each selector of a query before it reads any, so
// a stream that waits for its client must not keep the room that the others need.
//
// A reader fetches the next page, a pump copies small batches out of the present one, and the caller's goroutine sends them.
// If the client takes nothing for a while, the pump drops the pages. Once the client reads on, what it lacks is fetched again.

const (
	// A batch is all that a waiting stream holds. One of less than minBatchBytes would compress badly.
	batchesPerPage, minBatchBytes = 32, 32 << 10
	// batchCopies counts a batch's encoding too.
	batchCopies = 3
	// A stream drops its pages after idleIfNeeded without progress if another waits for their room, and otherwise after idleAtMost.
	idleIfNeeded, idleAtMost = 100 * time.Millisecond, 5 * time.Second
)

var errClientIdle = errors.New("the client is not reading")

// A heldPage is the sorted series of spans[0], and the memory that counts them.
type heldPage struct {
	series   []page.Series
	spans    []page.Span // with all that follow
	reserved int64       // of largeQueue.pages
	long     *account    // of a series that is larger than a page, or nil
}

// A streamBatch shares no memory with a page.
type streamBatch struct {
	series []page.Series
	bytes  int64
	long   *account // as in heldPage
}

// reservePage waits for the room of a page and its decoded labels.
func (r *streamRead) reservePage(ctx context.Context, pageBytes int64) (reserved int64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, sched.MaxTimeout)
	defer cancel()
	reserved = pageCopies * min(pageBytes, r.pageBytes)
	if err := r.e.large.pages.Acquire(ctx, reserved); err != nil {
		return 0, err
	}
	return reserved, nil
}

func (r *streamRead) release(p *heldPage) {
	r.e.large.pages.Release(p.reserved)
	if p.long != nil {
		p.long.release()
	}
	*p = heldPage{}
}

// sendPages sends a page that may be empty, and then the series of some spans. It clears first, which would otherwise stay in memory.
func (r *streamRead) sendPages(ctx context.Context, first *heldPage, spans []page.Span) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.batches = make(chan streamBatch)
	var pumpErr, panicked, sendErr error
	go func() {
		defer close(r.batches)
		defer r.endTicket()
		panicked = r.e.contain(func() { pumpErr = r.pumpAll(ctx, first, spans) })
	}()
	for b := range r.batches {
		if sendErr == nil {
			sendErr = r.send(ctx, b)
		} else if b.long != nil {
			b.long.release()
		}
		if sendErr != nil {
			cancel()
		}
	}
	return cmp.Or(sendErr, pumpErr, panicked)
}

// send counts a batch while its client takes it. The client is cut off if it stalls while others wait for that room.
func (r *streamRead) send(ctx context.Context, b streamBatch) error {
	if len(b.series) == 0 {
		return nil
	}
	pool, held := r.e.large.brief, batchCopies*b.bytes
	if isLong := len(b.series) == 1 && held > r.e.cfg.Memory/1024; isLong {
		pool = r.e.large.unsent
	}
	var err error
	if client := outlet.Of(ctx); client != nil {
		if !pool.TryHold(client, r, held) {
			waiting, cancel := context.WithTimeout(ctx, sched.MaxTimeout)
			err = pool.Hold(waiting, client, r, held)
			cancel()
		}
		defer pool.Release(client, r)
	}
	if b.long != nil {
		b.long.release()
	}
	if err != nil {
		return err
	}
	return r.Send(b.series)
}

// pumpAll hands over all batches, and holds no page while the client is idle.
func (r *streamRead) pumpAll(ctx context.Context, first *heldPage, spans []page.Span) error {
	for {
		var err error
		spans, err = r.pump(ctx, first, spans)
		if !errors.Is(err, errClientIdle) {
			return err
		}
		r.endTicket() // Or idle clients could take all places for new queries.
		select {
		case r.batches <- streamBatch{}: // The client has taken the last one.
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// pump hands over the batches of a page, and then of some spans. With errClientIdle it returns the spans that are left.
func (r *streamRead) pump(ctx context.Context, p *heldPage, spans []page.Span) (left []page.Span, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	pages := make(chan heldPage)
	var readErr, panicked error
	go func() {
		defer close(pages)
		panicked = r.e.contain(func() { readErr = r.readPages(ctx, spans, pages) })
	}()
	defer func() {
		r.release(p)
		cancel()
		for unsent := range pages {
			r.release(&unsent)
		}
	}()
	for more := true; more; *p, more = <-pages {
		if err := r.pumpPage(ctx, p); err != nil {
			return p.spans, err
		}
		r.release(p)
	}
	return nil, cmp.Or(readErr, panicked)
}

// pumpPage leaves in p.spans what the client has yet to get.
func (r *streamRead) pumpPage(ctx context.Context, p *heldPage) error {
	p.spans = slices.Clone(p.spans)
	for len(p.series) > 0 {
		b := copyBatch(p.series, max(r.pageBytes/batchesPerPage, minBatchBytes))
		b.long = p.long
		last := b.series[len(b.series)-1].Labels
		if err := r.handOver(ctx, b); err != nil {
			return err
		}
		p.long = nil
		p.series = p.series[len(b.series):]
		p.spans[0].After = last
	}
	return nil
}

// copyBatch takes the first series, and those after it that fit in some bytes.
func copyBatch(series []page.Series, most int64) (b streamBatch) {
	n, dataBytes := 0, 0
	for n < len(series) && (n == 0 || b.bytes+series[n].Bytes() <= most) {
		b.bytes += series[n].Bytes()
		dataBytes += len(series[n].Data)
		n++
	}
	b.series = make([]page.Series, n)
	data := make([]byte, 0, dataBytes)
	for i, s := range series[:n] {
		data = append(data, s.Data...)
		b.series[i] = page.Series{Labels: s.Labels.Copy(), Data: slices.Clip(data)}
		data = data[len(data):]
	}
	return b
}

func (r *streamRead) handOver(ctx context.Context, b streamBatch) error {
	began := time.Now()
	tick := time.NewTicker(idleIfNeeded)
	defer tick.Stop()
	for {
		select {
		case r.batches <- b:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-tick.C:
			if r.e.large.pages.IsAwaited() || time.Since(began) >= idleAtMost {
				return errClientIdle
			}
		}
	}
}
