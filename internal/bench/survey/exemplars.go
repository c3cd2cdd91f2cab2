package survey

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"

	"github.com/golang/snappy"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"

	"harborline.example/tidemark/internal/bench/client"
)

// withExemplars rewrites a request of remote write 1.0. Each sample of the request counter gets an exemplar with its time and value.
func withExemplars(body []byte) []byte {
	var request prompb.WriteRequest
	plain, err := snappy.Decode(nil, body)
	if err == nil {
		err = request.Unmarshal(plain)
	}
	if err != nil {
		panic(err) // The benchmark has just encoded it.
	}
	for i := range request.Timeseries {
		series := &request.Timeseries[i]
		lset := series.ToLabels(new(labels.ScratchBuilder), nil)
		for _, p := range series.Samples {
			if lset.Get(model.MetricNameLabel) != requests || value.IsStaleNaN(p.Value) {
				continue
			}
			trace := prompb.Label{Name: "trace_id", Value: fmt.Sprintf("%016x%016x", lset.Hash(), p.Timestamp)}
			series.Exemplars = append(series.Exemplars, prompb.Exemplar{Labels: []prompb.Label{trace}, Value: p.Value, Timestamp: p.Timestamp})
		}
	}
	plain, _ = request.Marshal() // generated marshalling of plain values cannot fail
	return snappy.Encode(nil, plain)
}

// exemplarQuery reads those exemplars, which must equal the samples.
type exemplarQuery struct{}

func (exemplarQuery) fetch(ctx context.Context, c *client.Client, selector string, d *data) ([]byte, error) {
	form := url.Values{"query": {selector}, "start": {model.Time(d.origin).String()}, "end": {model.Time(d.end).String()}}
	return c.Get(ctx, "/api/v1/query_exemplars?"+form.Encode())
}

func (exemplarQuery) decode(body []byte, into samples) error {
	var answer struct {
		Data []struct {
			SeriesLabels labels.Labels
			Exemplars    []struct {
				Timestamp model.Time
				Value     model.SampleValue
			}
		}
	}
	err := json.Unmarshal(body, &answer)
	for _, series := range answer.Data {
		for _, e := range series.Exemplars {
			into.add(series.SeriesLabels.String(), int64(e.Timestamp), float64(e.Value))
		}
	}
	return err
}
