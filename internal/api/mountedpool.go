package api

import (
	"context"

	"harborline.example/tidemark/internal/read/gateway/outlet"
)

// Pool bounds the memory of the requests to some mounted routes. A client that stalls while others wait is cut off.
type Pool struct{ shared *outlet.Pool }

// NewPool returns a Pool of so many bytes. A larger request takes all of it.
func NewPool(size int64) Pool { return Pool{outlet.NewPool(size)} }

// Hold waits for memory, or until ctx ends. ctx must come from BeginHolding, or be that of a list.
func (p Pool) Hold(ctx context.Context, size int64) error {
	return p.shared.Hold(ctx, outlet.Of(ctx), &size, size)
}

// BeginHolding returns a context whose holds last until release. cutOff must make the client's reads or writes fail.
func BeginHolding(ctx context.Context, cutOff func()) (_ context.Context, release func()) {
	ctx, client := outlet.Begin(ctx, cutOff)
	return ctx, client.End
}

// AwaitClient runs one read or write, and counts its time as the client's.
func AwaitClient(ctx context.Context, transfer func()) { outlet.Of(ctx).Write(transfer) }
