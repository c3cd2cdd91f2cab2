package mixed

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"

	"harborline.example/tidemark/internal/bench/client"
)

// write sends samples to any gateways until they are acknowledged or ctx ends. It returns the first attempt.
func (l *Load) write(ctx context.Context, rng *rand.Rand, w Write) (first Write) {
	if len(w.Samples) == 0 {
		return first
	}
	series := l.Record().Series
	samples := slices.Concat(w.Invalid, w.Samples)
	path := "/api/v1/write"
	header := client.WriteHeader(w.Protocol == remoteWrite2)
	var body []byte
	switch w.Protocol {
	case remoteWrite1:
		body = encode1(series, samples)
	case remoteWrite2:
		body = encode2(series, samples)
	case otlp:
		path = "/api/v1/otlp/v1/metrics"
		header = http.Header{"Content-Type": {"application/x-protobuf"}}
		body = encodeOTLP(series, samples)
	}
	tenant := series[samples[0].Series].Tenant
	for attempt := 0; ctx.Err() == nil; attempt++ {
		w.Exchange = pick(rng, l.gateways...).exchange(context.WithoutCancel(ctx), tenant, http.MethodPost, path, header.Clone(), body)
		l.locked(func() { l.record.Writes = append(l.record.Writes, w) })
		if attempt == 0 {
			first = w
		}
		if !w.failed() {
			break
		}
		sleep(ctx, 300)
	}
	return first
}

func encode1(series []Series, samples []Sample) []byte {
	var req prompb.WriteRequest
	for _, x := range samples {
		s := series[x.Series]
		ts := prompb.TimeSeries{Labels: prompb.FromLabels(withLabel(s.Labels, replicaLabel, s.Replica), nil)}
		if h := x.histogram(s.Kind); h != nil {
			ts.Histograms = []prompb.Histogram{prompb.FromIntHistogram(x.T, h)}
		} else {
			ts.Samples = []prompb.Sample{{Timestamp: x.T, Value: x.float()}}
		}
		if x.Exemplar {
			ts.Exemplars = []prompb.Exemplar{{Labels: prompb.FromLabels(x.exemplarLabels(), nil), Timestamp: x.T, Value: x.float()}}
		}
		req.Timeseries = append(req.Timeseries, ts)
	}
	body, _ := req.Marshal() // it has no failure
	return snappy.Encode(nil, body)
}

func encode2(series []Series, samples []Sample) []byte {
	var req writev2.Request
	symbols := writev2.NewSymbolTable()
	for _, x := range samples {
		s := series[x.Series]
		ts := writev2.TimeSeries{LabelsRefs: symbols.SymbolizeLabels(withLabel(s.Labels, replicaLabel, s.Replica), nil)}
		ts.Metadata.HelpRef = symbols.Symbolize(s.help())
		if h := x.histogram(s.Kind); h != nil {
			ts.Histograms = []writev2.Histogram{writev2.FromIntHistogram(0, x.T, h)}
		} else {
			ts.Samples = []writev2.Sample{{Timestamp: x.T, Value: x.float()}}
		}
		if x.Exemplar {
			ts.Exemplars = []writev2.Exemplar{{LabelsRefs: symbols.SymbolizeLabels(x.exemplarLabels(), nil), Timestamp: x.T, Value: x.float()}}
		}
		req.Timeseries = append(req.Timeseries, ts)
	}
	req.Symbols = symbols.Symbols()
	body, _ := req.Marshal() // it has no failure
	return snappy.Encode(nil, body)
}

// help is the description that remote write 2.0 gives the series' metric.
func (s Series) help() string { return metricOf(s.Labels) + " of tenant '" + s.Tenant + "'" }
