package api

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/klauspost/compress/flate"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/api/federate"
	"harborline.example/tidemark/internal/api/pointzip"
	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/inspect/running"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/shared/fan"
	"harborline.example/tidemark/internal/read/shared/page"
)

// This file serves /federate: the latest sample of each selected series, in a format that Prometheus can scrape. The engine
// delivers series a batch at a time. Each batch is cut into parts, which are encoded and deflated on several cores, and then
// sent in order as one gzip stream.

// federateNanos is less than a series takes to encode, so that a part is long enough to compress well.
const federateNanos = 400

func (s *Server) federate(ctx context.Context, w http.ResponseWriter, p *params) error {
	l, err := s.lookupOfAny(p)
	everyReplica := p.everyReplica()
	p.check("match[]", err)
	p.fail(s.cfg.CheckNow())
	if p.err != nil {
		return p.err
	}
	texts := p.r.Form["match[]"]
	l.Matchers = slices.DeleteFunc(l.Matchers, func(ms []*labels.Matcher) bool { return len(ms) == 0 }) // Prometheus gives nothing for {}.
	if everyReplica {
		for i := range l.Matchers {
			l.Matchers[i] = append(l.Matchers[i], batch.EveryReplica())
		}
	}
	l.End = s.cfg.Now().UnixMilli()
	l.Start = l.End - engine.DefaultLookback
	return s.sendBody(ctx, w, p.r, running.Query{Text: strings.Join(texts, " or ")}, func(ctx context.Context, b *body) error {
		f := federation{server: s, body: b, format: federate.Negotiate(p.r.Header)}
		b.header.Set("Content-Type", string(f.format))
		b.header.Set("Vary", "Accept, Accept-Encoding")
		if acceptsGzip(p.r.Header.Get("Accept-Encoding")) {
			b.header.Set("Content-Encoding", "gzip")
			f.gzip = new(pointzip.Stream)
		}
		b.warnOf(l)
		if err := b.stream(ctx, l, page.Latest, f.send); err != nil || f.gzip == nil {
			return err
		}
		return b.add(f.gzip.End(f.gzip.Begin(nil)))
	})
}

// A federation is one reply of /federate.
type federation struct {
	server *Server
	body   *body
	format expfmt.Format
	gzip   *pointzip.Stream // or nil
	last   *page.Series     // of the earlier batches, or nil
}

func (f *federation) send(series []page.Series) error {
	if f.format.FormatType() == expfmt.TypeTextPlain {
		series = slices.DeleteFunc(series, federate.LacksText)
	}
	if len(series) == 0 {
		return nil
	}
	parts := fan.Map(len(series), federateNanos, func(lo, hi int) federatedPart {
		if lo == 0 {
			return f.encode(f.last, series[:hi])
		}
		return f.encode(&series[lo-1], series[lo:hi])
	})
	last := series[len(series)-1]
	f.last = &page.Series{Labels: last.Labels.Copy(), Data: bytes.Clone(last.Data)}
	for _, part := range parts {
		if err := f.add(part); err != nil {
			return err
		}
	}
	return nil
}

type federatedPart struct {
	plain, deflated []byte
	err             error
}

func (f *federation) add(part federatedPart) error {
	if part.err != nil {
		return part.err
	}
	if f.gzip == nil {
		return f.body.add(part.plain)
	}
	f.gzip.Add(part.plain)
	return f.body.add(append(f.gzip.Begin(nil), part.deflated...))
}

// federateTools are what one core needs for a part.
type federateTools struct {
	encoder  federate.Encoder
	deflater *flate.Writer
}

func newFederateTools() any {
	deflater, _ := flate.NewWriter(nil, flate.BestSpeed) // The level is valid.
	return &federateTools{deflater: deflater}
}

// encode makes a part that needs no other: Flush ends it on a whole byte, and does not end the stream.
func (f *federation) encode(before *page.Series, series []page.Series) (part federatedPart) {
	tools := f.server.federateTools.Get().(*federateTools)
	defer f.server.federateTools.Put(tools)
	part.plain, part.err = tools.encoder.Append(make([]byte, 0, wrappedBytes(series)), f.format, before, series)
	if f.gzip != nil {
		deflated := bytes.NewBuffer(make([]byte, 0, len(part.plain)/4))
		tools.deflater.Reset(deflated)
		_, _ = tools.deflater.Write(part.plain) // A bytes.Buffer takes everything.
		_ = tools.deflater.Flush()
		part.deflated = deflated.Bytes()
	}
	return part
}
