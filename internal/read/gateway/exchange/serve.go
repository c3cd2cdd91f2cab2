package exchange

import (
	"cmp"
	"context"
	"encoding/binary"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/cache"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/wire"
)

const version = 1

// Copies have a lane of their own, so that no query waits behind one.
var (
	fetchMethod = rpc.Method{Name: "cache.fetch", Lane: rpc.Read}
	leaveMethod = rpc.Method{Name: "cache.leave", Lane: rpc.Bulk}
)

// A fetchRequest with no key is a probe.
type fetchRequest struct {
	key   cache.Key
	want  leaf.Grid
	lacks int // the steps of want that the asker's own entry does not have
}

func (q fetchRequest) append(b []byte) []byte {
	return binary.AppendUvarint(q.want.Append(q.key.Append(b)), uint64(q.lacks))
}

func (x *Exchange) header() []byte { return wire.AppendString([]byte{version}, x.cfg.Build) }

func (x *Exchange) open(req []byte) (*wire.Reader, error) {
	r := wire.NewReader(req)
	r.Version(version)
	if r.String() != x.cfg.Build {
		return nil, fault.Refused("this gateway runs another build")
	}
	return r, nil
}

func decodeReply(reply []byte, key cache.Key, asked time.Time) (*cache.Entry, error) {
	r := wire.NewReader(reply)
	r.Version(version)
	e := cache.ReadEntry(r, key, asked)
	return e, r.Done()
}

// Register makes this gateway a home.
func (x *Exchange) Register(s *rpc.Server) {
	s.Handle(fetchMethod, x.serveFetch)
	s.Handle(answerMethod, x.serveAnswer)
	s.Handle(leaveMethod, func(ctx context.Context, req []byte) (reply []byte, err error) { // Only the lane of reads contains panics itself.
		panicked := x.cfg.Contain(func() { reply, err = x.serveLeave(ctx, req) })
		return reply, cmp.Or(panicked, err)
	})
}

func (x *Exchange) serveFetch(_ context.Context, req []byte) ([]byte, error) {
	r, err := x.open(req)
	if err != nil {
		return nil, err
	}
	q := fetchRequest{cache.ReadKey(r), leaf.ReadGrid(r), int(min(r.Uvarint(), leaf.MaxSteps))}
	if err := r.Done(); err != nil {
		return nil, err
	}
	e := x.cfg.Results.Get(q.key, x.cfg.Now())
	if e == nil || q.want.Step != q.key.Step || e.SentBytes() > maxEntry || !e.WorthMoving(q.lacks-cache.Lacks(e.Grid, q.want)) {
		return nil, nil
	}
	return e.Append([]byte{version}, time.Now()), nil
}

// serveLeave takes a copy. A request with no copy asks for the reading of the clock that one needs.
func (x *Exchange) serveLeave(_ context.Context, req []byte) ([]byte, error) {
	r, err := x.open(req)
	if err != nil {
		return nil, err
	}
	if len(req) == len(x.header()) {
		return x.clock.appendNow(nil), nil
	}
	at := x.clock.read(r)
	key := cache.ReadKey(r)
	e := cache.ReadEntry(r, key, at)
	if err := r.Done(); err != nil {
		return nil, err
	}
	now := x.cfg.Now()
	if own := x.cfg.Results.Get(key, now); !own.Outranks(e, now) && (own == nil || !own.HasWindow(e.Grid)) {
		x.cfg.Results.Put(key, e.ReadBy(now), true, now)
	}
	return nil, nil
}
