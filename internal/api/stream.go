package api

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"time"

	"harborline.example/tidemark/internal/inspect/running"
	"harborline.example/tidemark/internal/memory/outlet"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/shared/page"
)

// errBrokenOff marks a failure after the first byte of a reply. The connection is then aborted, since any clean end
// would pass for a whole answer.
var errBrokenOff = errors.New("the reply was broken off")

// statusBrokenOff is what the metrics record for such a reply. No client gets it.
const statusBrokenOff = 599

// abandonedAfter ends a stream whose client takes nothing. Prometheus reads a query's streams in turn, so a stream may have to wait
// for long. It holds little meanwhile, and is cut off sooner if that memory is needed.
const abandonedAfter = time.Hour

// A body is a reply of any length. Its client can always tell whether it got all of it: by chunked encoding if the
// parts are sent as they come, and by Content-Length if they are kept until the end.
type body struct {
	engine Engine
	w      http.ResponseWriter
	client *outlet.Client
	header http.Header // which a failure must not have
	begun  bool
	series int64

	charge    func(bytes int) error // nil unless the parts are kept
	kept      [][]byte
	keptBytes int
}

// sendBody lists a read while fill writes its body.
func (s *Server) sendBody(ctx context.Context, w http.ResponseWriter, r *http.Request, q running.Query, fill func(context.Context, *body) error) error {
	b := &body{engine: s.cfg.Engine, w: w, client: outlet.Of(ctx), header: http.Header{}}
	if !r.ProtoAtLeast(1, 1) { // HTTP/1.0, which some proxies speak, has no chunked encoding.
		b.keepParts()
	}
	err := s.whileListed(ctx, r, q, func(ctx context.Context, entry *running.Entry) error {
		defer context.AfterFunc(ctx, b.client.CutOff)() // An operator may stop the read while it waits for its client.
		if err := fill(ctx, b); err != nil {
			return err
		}
		entry.Evaluated(engine.PathExact, b.series, 0)
		return b.end()
	})
	if err != nil && b.begun {
		return fmt.Errorf("%w: %w", errBrokenOff, err)
	}
	return err
}

func (b *body) keepParts() {
	if b.charge != nil {
		return
	}
	var release func()
	b.charge, release = b.engine.Account()
	b.client.After(release)
}

// warnOf puts a look-up's warnings in the header, since these formats have no place for them.
func (b *body) warnOf(l engine.Lookup) {
	if warnings := b.engine.LookupWarnings(l); len(warnings) > 0 {
		b.header["Tidemark-Warning"] = warnings
	}
}

func (b *body) stream(ctx context.Context, l engine.Lookup, form page.Form, send func([]page.Series) error) error {
	return b.engine.Stream(ctx, engine.Stream{Lookup: l, Form: form, Send: func(series []page.Series) error {
		b.series += int64(len(series))
		return send(series)
	}})
}

// add takes the next part. The caller must not change it afterwards.
func (b *body) add(part []byte) error {
	if len(part) == 0 {
		return nil
	}
	if b.charge == nil {
		return b.write(part)
	}
	b.kept = append(b.kept, part)
	b.keptBytes += len(part)
	return b.charge(cap(part))
}

func (b *body) write(part []byte) (err error) {
	if !b.begun {
		maps.Copy(b.w.Header(), b.header)
		b.begun = true
	}
	for len(part) > 0 && err == nil {
		n := min(len(part), 2*spillBytes)
		b.extendDeadline()
		b.client.Write(func() { _, err = b.w.Write(part[:n]) })
		part = part[n:]
	}
	return err
}

// extendDeadline gives the client time for one more part. A body that is kept holds all its memory meanwhile.
func (b *body) extendDeadline() {
	timeout := abandonedAfter
	if b.charge != nil {
		timeout = partTimeout
	}
	_ = http.NewResponseController(b.w).SetWriteDeadline(time.Now().Add(timeout))
}

func (b *body) end() error {
	if b.charge != nil {
		b.header.Set("Content-Length", strconv.Itoa(b.keptBytes))
	}
	for _, part := range b.kept {
		if err := b.write(part); err != nil {
			return err
		}
	}
	b.extendDeadline() // The last page may have been empty and slow, and net/http has yet to write the end.
	return b.write(nil)
}

// An encodedPart is what one core has made of some series of a page.
type encodedPart struct {
	data  []byte
	plain int // its length before compression
	err   error
}

// addAll returns the parts' length before compression.
func (b *body) addAll(parts []encodedPart) (plain int, _ error) {
	for _, p := range parts {
		if p.err != nil {
			return 0, p.err
		}
		if err := b.add(p.data); err != nil {
			return 0, err
		}
		plain += p.plain
	}
	return plain, nil
}
