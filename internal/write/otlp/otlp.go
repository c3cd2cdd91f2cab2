// Package otlp decodes OTLP/HTTP metrics into a route.Request.
//
// Series are named as Prometheus names them with its defaults and promote_scope_metadata: underscores and unit
// suffixes, job and instance from the resource, the rest of the resource in target_info, and labels for the scope. A
// point's labels are a function of the point, its scope (scope.go) and its resource (identity.go, promoted.go). The exceptions
// are the label that a shard gives one of two anonymous processes (package store/writers), and those that a failed scrape takes
// from its target's earlier scrapes (failed.go, inherited.go).
//
// Delta temporality is rejected. No sample is made up, and what can be translated is stored, whatever else the request holds.
//
// Begin at Receiver.Write. It decodes the body (decode.go) and turns each point into samples (translate.go). A sample has only a key.
// Its labels are built if somebody asks (labels.go), which for a known series nobody does. Prometheus' translator is the slow twin.
package otlp

import (
	"context"
	"errors"
	"fmt"
	"io"
	"mime"
	"strings"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/suspect"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/unzip"
)

// MaxBodyBytes limits a body, both before and after decompression.
const MaxBodyBytes = 32 << 20

// expansion covers the copies of a body's bytes, and the labels built from them.
const expansion = 6

// Format is how a request is encoded.
type Format struct {
	JSON     bool
	Encoding unzip.Encoding // empty for none
}

// Negotiate returns the format that a request's Content-Type and Content-Encoding
// select. An error calls for status 415.
func Negotiate(contentType, encoding string) (Format, error) {
	media, _, _ := mime.ParseMediaType(contentType)
	f := Format{JSON: media == "application/json"}
	if media != f.ContentType() {
		return Format{}, fmt.Errorf("content type %q is not supported: use application/x-protobuf or application/json", contentType)
	}
	if e := unzip.Encoding(strings.ToLower(encoding)); e.IsKnown() {
		f.Encoding = e
	} else if e != "" && e != "identity" {
		return f, fmt.Errorf("content encoding %q is not supported: use gzip, zstd or none", encoding)
	}
	return f, nil
}

// ContentType is that of the request and of its response.
func (f Format) ContentType() string {
	if f.JSON {
		return "application/json"
	}
	return "application/x-protobuf"
}

// Receiver stores a gateway's OTLP requests.
type Receiver struct {
	// History may be set before the first write. Without it, a failed scrape has only the attributes that it was sent with.
	History History
	// Times may be set likewise. Without it, a point that comes after its successors is not ended.
	Times Times
	// Promotions may be set likewise. Without it, no resource attribute is promoted.
	Promotions Promotions

	writer   *route.Writer
	unzip    *unzip.Decoder
	suspects *Suspects
	overlaps overlaps
	names    *metricNames
}

// NewReceiver returns a Receiver that writes through w.
func NewReceiver(w *route.Writer) *Receiver {
	return &Receiver{writer: w, unzip: unzip.NewDecoder(), suspects: newSuspects(), overlaps: newOverlaps(), names: newMetricNames()}
}

// Suspects returns the senders that seem to be several.
func (r *Receiver) Suspects() *Suspects { return r.suspects }

// Write stores the request that src holds. Its errors are those of route, but
// rejected data points are an error only if no other is stored.
func (r *Receiver) Write(ctx context.Context, f Format, src io.Reader) (Partial, error) {
	next := followUp{Receiver: r, arrived: r.writer.Arrived()}
	p, err := r.store(ctx, f, src, &next)
	if err != nil {
		return Partial{}, err
	}
	if err := next.run(ctx); err != nil {
		return p, err
	}
	next.acquaint()
	return p, nil
}

// store is Write, but it leaves to next what needs the request's samples stored.
func (r *Receiver) store(ctx context.Context, f Format, src io.Reader, next *followUp) (Partial, error) {
	req, err := r.writer.BeginSince(ctx, 0, next.arrived)
	if err != nil {
		return Partial{}, err
	}
	defer req.Release()
	export, err := r.decode(ctx, req, f, src)
	if err != nil {
		return Partial{}, err
	}

	scrapes := scrapeFinder{history: r.History, lacksInfo: req.MayDrop(infoMetadata().Name)}
	if err := scrapes.locateFailures(ctx, export.Metrics()); err != nil {
		return Partial{}, err
	}
	schedule, err := r.scheduleOf(ctx, req)
	if err != nil {
		return Partial{}, err
	}
	if err := scrapes.inheritPromoted(ctx, export.Metrics(), schedule); err != nil {
		return Partial{}, err
	}
	sent := export.Metrics().DataPointCount()
	app := &appender{req: req, hasher: r.writer.Hasher(), names: r.names, schedule: schedule, senders: map[suspect.Sender]int{}}
	app.inherited = scrapes.inherited
	app.wasApart = func(metric string, it *item) (bool, error) { return scrapes.hasOwnSeries(ctx, metric, it) }
	req.OnReject = app.reject
	untranslated := app.translate(ctx, export.Metrics())
	if ctx.Err() != nil {
		return Partial{}, fault.Refused("translating the request: %w", ctx.Err())
	}
	if err := req.Resolve(app); err != nil {
		return Partial{}, err
	}
	if err := scrapes.endUnlocated(ctx, app); err != nil {
		return Partial{}, err
	}
	if err := app.endRenamed(r.overlaps); err != nil {
		return Partial{}, err
	}
	r.suspects.presume(req, app.senders)
	_, err = req.Commit()
	if err != nil && fault.KindOf(err) != fault.KindInvalid {
		return Partial{}, err
	}
	r.suspects.learn(req, app.senders)
	r.overlaps.learn(app)
	next.acquaint = req.Acquaint()
	if r.History != nil {
		next.plan(app, &scrapes)
	}
	if err = errors.Join(untranslated, err, req.DroppedExemplars()); err == nil {
		return Partial{}, nil
	}
	skipped := sent - len(app.points)
	req.Untranslated(skipped)
	p := Partial{Rejected: skipped + app.rejected, Why: fmt.Sprintf("%.2000s", err)}
	if p.Rejected >= sent {
		return Partial{}, fault.Invalid("%s", p.Why)
	}
	return p, nil
}
