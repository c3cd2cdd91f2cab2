package survey

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/prometheus/prometheus/model/labels"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/feed"
	"harborline.example/tidemark/internal/bench/world"
)

// A Prometheus that has fallen behind sends on this many queues, each with one request of this many samples in flight.
const (
	queues         = 50
	requestSamples = 2000
)

// sending is a stretch of scrapes that is sent as fast as the receiver takes it, one sample of a series at a time.
type sending struct {
	name string
	// Sendings with the same fleet have the same pods. share scales the number of series: 1 is the scene's full size.
	fleet uint64
	share float64
	// from and to are seconds after the scene's origin. Stretches do not overlap, so each can be checked alone.
	from, to int64
	v2, otlp bool
	// behind sends the newest scrape first, so that all the others are out of order.
	behind bool
	// deltas sends each value by OTLP as a delta. exemplars adds one to each sample of the request counter.
	deltas, exemplars bool
	tenant            string
}

func (c sending) String() string { return c.name }

// writeSpan is the length of all stretches, in seconds.
const writeSpan = 2700

func sendings() []sending {
	return []sending{
		{name: "new series", share: 1, from: 2400, to: 2404},
		{name: "remote write 1.0", share: 1, from: 2404, to: 2464},
		{name: "remote write 2.0", share: 1, from: 2464, to: 2524, v2: true},
		{name: "OTLP", share: 1, from: 2524, to: 2556, otlp: true},
		{name: "rollout", fleet: 1, share: 1, from: 2556, to: 2568},
		{name: "backlog", fleet: 2, share: 0.1, from: 0, to: 1200},
		{name: "backlog out of order", fleet: 3, share: 0.1, from: 1200, to: 2400, behind: true},
		{name: "exemplars", share: 1, from: 2568, to: 2580, exemplars: true},
		{name: "OTLP deltas", fleet: 4, share: 0.25, from: 2580, to: 2640, otlp: true, deltas: true},
		{name: "a new tenant", fleet: 5, share: 0.25, from: 2640, to: 2700, tenant: "shop"},
	}
}

// write times each sending, and checks with a query that its samples were stored.
func (s *scene) write(ctx context.Context) error {
	origin := time.Now().UnixMilli() - 1000*writeSpan
	for _, c := range sendings() {
		if !s.wants(c.name) {
			continue
		}
		if err := s.writeOne(ctx, c, origin); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (s *scene) writeOne(ctx context.Context, c sending, origin int64) error {
	w, err := world.New(world.Config{Seed: s.Seed + c.fleet<<32, Scale: s.size(s.Scale) * c.share})
	if err != nil {
		return err
	}
	if c.tenant != "" {
		restore, err := s.actAs(c.tenant)
		if err != nil {
			return err
		}
		defer restore()
	}
	d := &data{world: w, origin: origin + 1000*c.from + 1, end: origin + 1000*c.to}
	cfg := feed.Config{World: w, Receiver: s.client, V2: c.v2, Origin: d.origin, Loaded: d.end}
	if c.otlp {
		cfg.Receiver = exporter{s.client, s.system.OTLPURL}
	}
	d.feed = feed.New(cfg)
	r, err := s.send(ctx, c, d)
	if err == nil && !s.Lenient {
		query := fmt.Sprintf(`sum by (job, code) (sum_over_time(%s[%ds]))`, requests, c.to-c.from)
		err = s.askAndCheck(ctx, d, client.Query{Expr: query, End: d.end, Exact: true})
	}
	s.record(c.name, r, err)
	if c.exemplars {
		s.export(ctx, d, export{name: c.name + ", read", selector: requests, way: exemplarQuery{}})
	}
	return nil
}

// actAs makes the scene's requests those of a tenant, until restore is called.
func (s *scene) actAs(tenant string) (restore func(), err error) {
	target := s.system.Target
	target.Tenant = tenant
	own, err := client.New(target)
	if err != nil {
		return nil, err
	}
	usual := s.client
	s.client = own
	return func() {
		own.Close()
		s.client = usual
	}, nil
}

// send encodes all requests, and then times their delivery.
func (s *scene) send(ctx context.Context, c sending, d *data) (Result, error) {
	encode := d.feed.Encode
	if c.otlp {
		encode = func(request []world.Match) []byte { return encodeOTLP(request, c.deltas) }
	} else if c.exemplars {
		encode = func(request []world.Match) []byte { return withExemplars(d.feed.Encode(request)) }
	}
	var bodies [queues][][]byte
	_ = eachQueue(func(q int) error {
		d.requests(q, c.behind, func(request []world.Match) { bodies[q] = append(bodies[q], encode(request)) })
		return nil
	})
	return s.measure(ctx, func() error {
		return eachQueue(func(q int) error {
			for _, body := range bodies[q] {
				if err := d.feed.Deliver(ctx, body); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

func eachQueue(do func(q int) error) error {
	var group errgroup.Group
	for q := range queues {
		group.Go(func() error { return do(q) })
	}
	return group.Wait()
}

// requests cuts one queue's share of the series into requests, scrape by scrape.
func (d *data) requests(q int, behind bool, emit func([]world.Match)) {
	acked := d.feed.Acked()
	// A source is a scraped target. Its series are dealt to the queues in turn, and shares[i] is what queue q gets of source i.
	shares := make([][]*world.Template, len(d.world.Sources))
	for i, source := range d.world.Sources {
		for j := (q + i) % queues; j < len(source.Service.Templates); j += queues {
			shares[i] = append(shares[i], source.Service.Templates[j])
		}
	}
	var request []world.Match
	samples := 0
	// Pass n sends one scrape of every source. A source's scrapes are numbered, and those in [from, to) are to be sent.
	for n := range (d.end-d.origin)/world.Interval + 2 {
		for i, source := range d.world.Sources {
			from := source.After(d.origin - 1)
			to := source.After(acked.Of(source))
			if n >= to-from {
				continue
			}
			k := from + n
			if behind { // Rotate by one: the last scrape, and then the first, the second and so on.
				k = from + (n+to-from-1)%(to-from)
			}
			for _, run := range source.Runs(nil, k, k+1) {
				request = append(request, world.Match{Run: run, Templates: shares[i]})
				samples += len(shares[i])
			}
			if samples >= requestSamples {
				emit(request)
				request, samples = request[:0], 0
			}
		}
	}
	if samples > 0 {
		emit(request)
	}
}

// exporter is a feed.Receiver for OTLP.
type exporter struct {
	client *client.Client
	url    string
}

func (e exporter) Write(ctx context.Context, body []byte, _ bool) error {
	return e.client.Export(ctx, e.url, body)
}

func pointsOf(metric pmetric.Metric, deltas bool) pmetric.NumberDataPointSlice {
	if !deltas {
		return metric.SetEmptyGauge().DataPoints()
	}
	sum := metric.SetEmptySum()
	sum.SetAggregationTemporality(pmetric.AggregationTemporalityDelta)
	sum.SetIsMonotonic(strings.HasSuffix(metric.Name(), "_total"))
	return sum.DataPoints()
}

// encodeOTLP sends one scrape of each match as gauges or deltas, which translate to the names that remote write gives.
func encodeOTLP(request []world.Match, deltas bool) []byte {
	all := pmetric.NewMetrics()
	for _, m := range request {
		source := m.Run.Source.Labels(m.Run.Generation)
		scrape := m.Run.Scrape(m.Run.From)
		resource := all.ResourceMetrics().AppendEmpty()
		resource.Resource().Attributes().PutStr("service.name", source.Get("job"))
		resource.Resource().Attributes().PutStr("service.instance.id", source.Get("instance"))
		metrics := resource.ScopeMetrics().AppendEmpty().Metrics()
		for _, t := range m.Templates {
			metric := metrics.AppendEmpty()
			metric.SetName(t.Labels.Get("__name__"))
			point := pointsOf(metric, deltas).AppendEmpty()
			point.SetTimestamp(pcommon.NewTimestampFromTime(time.UnixMilli(scrape.Time)))
			point.SetDoubleValue(t.Value(&scrape))
			point.SetFlags(point.Flags().WithNoRecordedValue(scrape.Stale))
			world.SeriesLabels(source, t).Range(func(l labels.Label) {
				if l.Name != "__name__" && l.Name != "job" && l.Name != "instance" {
					point.Attributes().PutStr(l.Name, l.Value)
				}
			})
		}
	}
	plain, err := new(pmetric.ProtoMarshaler).MarshalMetrics(all)
	if err != nil {
		panic(err) // generated marshalling of plain values cannot fail
	}
	var body bytes.Buffer
	zip := gzip.NewWriter(&body)
	_, _ = zip.Write(plain) // nor can writing to memory
	_ = zip.Close()
	return body.Bytes()
}
