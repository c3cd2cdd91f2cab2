// Package otlp decodes OTLP/HTTP metrics into a route.Request.
//
// Prometheus' own translator names the series, with Prometheus' default settings:
// underscores and unit suffixes, job and instance from the resource, and the rest
// of it in target_info. Delta temporality is rejected, as it is there. Unlike there,
// streams that would become one series are kept apart (identity.go, stream.go), and no sample is
// made up. What can be translated is stored, whatever else the request holds.
package otlp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"mime"
	"strings"

	"github.com/prometheus/prometheus/config"
	translator "github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/route"
)

// MaxBodyBytes limits a body, both before and after decompression.
const MaxBodyBytes = 32 << 20

// expansion covers the copies of a body's bytes, and the labels built from them.
const expansion = 6

// Format is how a request is encoded.
type Format struct{ JSON, Gzip bool }

// Negotiate returns the format that a request's Content-Type and Content-Encoding
// select. An error calls for status 415.
func Negotiate(contentType, encoding string) (Format, error) {
	encoding = strings.ToLower(encoding)
	media, _, _ := mime.ParseMediaType(contentType)
	f := Format{JSON: media == "application/json", Gzip: encoding == "gzip"}
	if media != f.ContentType() {
		return Format{}, fmt.Errorf("content type %q is not supported: use application/x-protobuf or application/json", contentType)
	}
	if !f.Gzip && encoding != "" && encoding != "identity" {
		return f, fmt.Errorf("content encoding %q is not supported: use gzip or none", encoding)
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
	writer  *route.Writer
	targets *targets
}

// NewReceiver returns a Receiver that writes through w.
func NewReceiver(w *route.Writer) *Receiver { return &Receiver{w, newTargets()} }

// Write stores the request that src holds. Its errors are those of route, but
// rejected data points are an error only if no other is stored.
func (r *Receiver) Write(ctx context.Context, f Format, src io.Reader) (Partial, error) {
	req, err := r.writer.Begin(ctx, 0)
	if err != nil {
		return Partial{}, err
	}
	defer req.Release()
	export, err := decode(ctx, req, f, src)
	if err != nil {
		return Partial{}, err
	}

	app := &appender{writer: r.writer, req: req, hasher: r.writer.Hasher(), targets: r.targets, rejected: map[int]bool{}}
	req.OnReject = app.reject
	sent := export.Metrics().DataPointCount()
	untranslated := translate(ctx, export.Metrics(), app)
	if ctx.Err() != nil {
		return Partial{}, fault.Refused("translating the request: %w", ctx.Err())
	}
	if err := req.Resolve(app); err != nil {
		return Partial{}, err
	}
	_, err = req.Commit()
	if err != nil && fault.KindOf(err) != fault.KindInvalid {
		return Partial{}, err
	}
	if err := req.CommitEnds(); err != nil {
		return Partial{}, err
	}
	if err = errors.Join(untranslated, err); err == nil {
		return Partial{}, nil
	}
	skipped := max(0, sent-app.points)
	req.Untranslated(skipped)
	p := Partial{Rejected: skipped + len(app.rejected), Why: fmt.Sprintf("%.2000s", err)}
	if p.Rejected >= sent {
		return Partial{}, fault.Invalid("%s", p.Why)
	}
	return p, nil
}

// translate hands all to app, and uses it up. It returns the first reason for leaving a point out.
func translate(ctx context.Context, all pmetric.Metrics, app *appender) (first error) {
	defaults := config.DefaultOTLPConfig
	settings := translator.Settings{
		AddMetricSuffixes:                    defaults.TranslationStrategy.ShouldAddSuffixes(),
		AllowUTF8:                            !defaults.TranslationStrategy.ShouldEscape(),
		PromoteResourceAttributes:            translator.NewPromoteResourceAttributes(defaults),
		LabelNameUnderscoreSanitization:      defaults.LabelNameUnderscoreSanitization,
		LabelNamePreserveMultipleUnderscores: defaults.LabelNamePreserveMultipleUnderscores,
		// The translator would fill the time between a resource's points with target_info. The appender picks the times.
		LookbackDelta: math.MaxInt64,
	}
	converter := translator.NewPrometheusConverter(app)
	one := pmetric.NewMetrics()
	current := one.ResourceMetrics().AppendEmpty()
	convert := func(resource pmetric.ResourceMetrics, o *origin) error {
		invalid := app.prepare(resource, o)
		resource.MoveTo(current)
		_, err := converter.FromMetrics(ctx, one, settings)
		app.endResource()
		return cmp.Or(invalid, err)
	}
	marked := withMarkers(all)
	app.points += dropOvertakenMarkers(all)
	var ends []pmetric.ResourceMetrics
	for _, resource := range all.ResourceMetrics().All() {
		if ctx.Err() != nil || app.req.Full() {
			break
		}
		app.current.former = formerNameOf(resource.Resource().Attributes())
		o, former := app.targets.originOf(resource, marked)
		if former != "" {
			ends = append(ends, endOfReport(resource, former))
		}
		first = cmp.Or(first, convert(resource, o))
	}
	// What follows is not the sender's, and counts in no reply.
	points := app.points
	app.own = len(app.streams)
	for _, end := range ends {
		o, _ := app.targets.originOf(end, nil)
		_ = convert(end, o) // The resource that it was copied from has had any error.
	}
	app.points = points
	app.finish()
	return first
}
