package object

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"sync"
	"time"
)

// An Observer counts what a store does. An operation is "get", "put", "list" or "delete".
type Observer interface {
	Request(operation string, failed bool)
	Bytes(operation string, n int)
}

// Watch returns the store at a URL, which is opened when it is first used. A request fails once it has moved no byte for a timeout.
func Watch(url string, timeout time.Duration, observer Observer) Store {
	return &watched{url: url, timeout: timeout, observer: observer}
}

type watched struct {
	url      string
	timeout  time.Duration
	observer Observer

	mu    sync.Mutex
	store Store
}

var errStalled = errors.New("the bucket does not answer")

// request is one call of a watched store.
type request struct {
	*watched
	operation string
	ctx       context.Context
	cancel    context.CancelCauseFunc
	stall     *time.Timer
}

func (w *watched) begin(ctx context.Context, operation string) *request {
	r := &request{watched: w, operation: operation}
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	r.stall = time.AfterFunc(w.timeout, func() { r.cancel(errStalled) })
	r.ctx = withProgress(r.ctx, r.moved)
	return r
}

func (r *request) moved() { r.stall.Reset(r.timeout) }

func (r *request) end() {
	r.stall.Stop()
	r.cancel(nil)
}

func (r *request) open() (s Store, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.store == nil {
		r.store, err = Open(r.ctx, r.url)
	}
	return r.store, err
}

func (r *request) run(call func(Store) error) error {
	s, err := r.open()
	if err == nil {
		err = r.explain(call(s))
	}
	isAnswer := errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist)
	r.observer.Request(r.operation, err != nil && !isAnswer && !errors.Is(err, context.Canceled))
	return err
}

func (r *request) explain(err error) error {
	if err != nil && errors.Is(context.Cause(r.ctx), errStalled) {
		return errStalled
	}
	return err
}

// body is the bytes of a request or of its reply.
type body struct {
	io.ReadCloser
	request *request
}

func (b body) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.request.moved()
	b.request.observer.Bytes(b.request.operation, n)
	return n, b.request.explain(err)
}

func (b body) Close() error {
	defer b.request.end()
	return b.ReadCloser.Close()
}

func (w *watched) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	r := w.begin(ctx, "get")
	reply := body{request: r}
	err := r.run(func(s Store) (err error) {
		reply.ReadCloser, err = s.Get(r.ctx, key, offset, length)
		return err
	})
	if err != nil {
		r.end()
		return nil, err
	}
	return reply, nil
}

func (w *watched) Put(ctx context.Context, key string, content io.Reader) error {
	r := w.begin(ctx, "put")
	defer r.end()
	return r.run(func(s Store) error { return s.Put(r.ctx, key, struct{ io.Reader }{body{io.NopCloser(content), r}}) })
}

func (w *watched) Create(ctx context.Context, key string, content []byte) error {
	r := w.begin(ctx, "put")
	defer r.end()
	w.observer.Bytes(r.operation, len(content))
	return r.run(func(s Store) error { return s.Create(r.ctx, key, content) })
}

func (w *watched) List(ctx context.Context, folder string) (infos []Info, _ error) {
	r := w.begin(ctx, "list")
	defer r.end()
	err := r.run(func(s Store) (err error) {
		infos, err = s.List(r.ctx, folder)
		return err
	})
	return infos, err
}

func (w *watched) Delete(ctx context.Context, key string) error {
	r := w.begin(ctx, "delete")
	defer r.end()
	return r.run(func(s Store) error { return s.Delete(r.ctx, key) })
}
