package api

import (
	"context"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/memory"
)

const (
	// A form of over longForm bytes is counted. Parsed, compiled and sent to the nodes, a list of values takes formCopies times its text.
	longForm, formCopies = 16 << 10, 20
	// requestBytes is what any request counts as while the process is full.
	requestBytes = 256 << 10
	memoryWait   = 10 * time.Second
)

var errNoMemory = fault.Refused("this gateway is short of memory; retry in a few seconds")

// requestMemory bounds what requests take before a query's own account can count it, and what those take that have none.
type requestMemory struct {
	forms    *memory.Pool // long ones that are being served
	waiting  *memory.Pool // the text of those that wait for their turn
	whenFull *memory.Pool
}

// newRequestMemory takes the process' --memory, or 0 for a gigabyte.
func newRequestMemory(budget *memory.Budget, bytes int64) requestMemory {
	if bytes == 0 {
		bytes = 1 << 30
	}
	return requestMemory{
		forms:    budget.Pool("requests", memory.Limits{Most: bytes / 4}),
		waiting:  budget.Pool("requests", memory.Existing(max(bytes/16, 2*maxFormBytes))),
		whenFull: budget.Pool("requests", memory.Limits{Most: bytes / 4, Sure: max(bytes/64, requestBytes), Urgent: true}),
	}
}

// admit lets only a few requests run at a time once the process is full, whatever has filled it.
func (m requestMemory) admit(ctx context.Context) error {
	if m.whenFull.ProcessFree(true) >= 0 {
		return nil
	}
	return holdUntilDone(ctx, m.whenFull, requestBytes, memoryWait)
}

// holdForm counts a request's parsed form until the request ends.
func (m requestMemory) holdForm(p *params, wait time.Duration) error {
	text := int64(len(p.body))
	for name, values := range p.r.Form {
		for _, value := range values {
			text += int64(len(name) + len(value))
		}
	}
	if text <= longForm {
		return nil
	}
	if !m.waiting.TryAcquire(text) {
		return errNoMemory
	}
	defer m.waiting.Release(text)
	return holdUntilDone(p.r.Context(), m.forms, min(text*formCopies, m.forms.Most), wait)
}

func holdUntilDone(request context.Context, pool *memory.Pool, bytes int64, wait time.Duration) error {
	ctx, cancel := context.WithTimeout(request, wait)
	defer cancel()
	if pool.Acquire(ctx, bytes) != nil {
		return errNoMemory
	}
	context.AfterFunc(request, func() { pool.Release(bytes) })
	return nil
}
