package bucket

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"

	"harborline.example/tidemark/e2e/rig"
)

// A fact is a sample or an exemplar of some metric. Its value follows from its fields.
type fact struct {
	pod        int
	replica    string
	t          int64
	isExemplar bool
}

func (f fact) value() float64 { return float64(f.t/100%9973*int64(f.pod%7+1) + 1) }

func (f fact) encode(metric string, asHistogram bool) prompb.TimeSeries {
	name := fmt.Sprintf(`%s{job="j%d",instance="i%d",pod="%d",__replica__=%q}`, metric, f.pod%3, f.pod, f.pod, f.replica)
	ts := prompb.TimeSeries{Labels: prompb.FromLabels(rig.Labels(name).WithoutEmpty(), nil)}
	switch v := f.value(); {
	case f.isExemplar:
		ts.Exemplars = []prompb.Exemplar{{Labels: []prompb.Label{{Name: "trace_id", Value: fmt.Sprint(f.t)}}, Timestamp: f.t, Value: v}}
	case asHistogram:
		h := &histogram.FloatHistogram{Sum: v, Count: 3 * v, PositiveSpans: []histogram.Span{{Length: 2}}, PositiveBuckets: []float64{v, 2 * v}}
		ts.Histograms = []prompb.Histogram{prompb.FromFloatHistogram(f.t, h)}
	default:
		ts.Samples = []prompb.Sample{{Timestamp: f.t, Value: v}}
	}
	return ts
}

type facts map[fact]bool

// A request adds or deletes facts. It has no time until it is acknowledged.
type request struct {
	adds    []fact
	deletes func(fact) bool
	ackedAt time.Time
}

// A ledger records all requests about one metric. Each is sent only once the one before it is acknowledged.
type ledger struct {
	tenant, metric string
	hasHistograms  bool
	requests       []request
}

// bounds returns what a cluster must have, and what it may have, if it knows of all requests acknowledged before a time.
func (l *ledger) bounds(through time.Time) (must, may facts) {
	must, may = facts{}, facts{}
	for _, r := range l.requests {
		isSure := !r.ackedAt.IsZero() && r.ackedAt.Before(through)
		for _, f := range r.adds {
			may[f] = true
			if isSure {
				must[f] = true
			}
		}
		if r.deletes != nil {
			maps.DeleteFunc(must, func(f fact, _ bool) bool { return r.deletes(f) })
			maps.DeleteFunc(may, func(f fact, _ bool) bool { return isSure && r.deletes(f) })
		}
	}
	return must, may
}

func (l *ledger) compare(found facts, through time.Time) error {
	beyond := func(some, others facts) []fact {
		return slices.DeleteFunc(slices.Collect(maps.Keys(some)), func(f fact) bool { return others[f] })
	}
	must, may := l.bounds(through)
	lost, strange := beyond(must, found), beyond(found, may)
	if len(lost)+len(strange) == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d are lost, such as %+v; %d are deleted or were never sent, such as %+v",
		len(lost), len(must), lost[:min(len(lost), 5)], len(strange), strange[:min(len(strange), 5)])
}

func (l *ledger) send(c rig.Client, some []fact) rig.Reply {
	var req prompb.WriteRequest
	for _, f := range some {
		req.Timeseries = append(req.Timeseries, f.encode(l.metric, l.hasHistograms))
	}
	body, err := req.Marshal()
	if err != nil {
		return rig.Reply{Body: err.Error()}
	}
	c.Tenant = l.tenant
	return c.Send(http.MethodPost, "/api/v1/write", string(snappy.Encode(nil, body)), "Content-Type", "application/x-protobuf", "Content-Encoding", "snappy")
}

// A refusal is a 503, which is never wrong.
type refusal string

func (r refusal) Error() string { return string(r) }

func decodeReply(r rig.Reply, into any) error {
	switch r.Code {
	case http.StatusOK:
		return json.Unmarshal([]byte(r.Body), into)
	case 0, http.StatusServiceUnavailable:
		return refusal(r.Body)
	}
	return fmt.Errorf("HTTP %d: %s", r.Code, r.Body)
}

// read returns all that a cluster has of the metric. It fails if a fact comes twice, or with the wrong value.
func (l *ledger) read(c rig.Client) (found facts, err error) {
	c.Tenant = l.tenant
	var samples struct{ Data struct{ Result model.Matrix } }
	everything := rig.Query{Expr: l.metric + "[399d]", End: rig.Now(1) + minute, EveryReplica: true}
	if err := decodeReply(c.Post("/api/v1/query", everything.Form()), &samples); err != nil {
		return nil, err
	}
	var exemplars struct {
		Data []struct {
			SeriesLabels model.Metric
			Exemplars    []struct {
				Timestamp model.Time
				Value     model.SampleValue
			}
		}
	}
	if err := decodeReply(c.Post("/api/v1/query_exemplars", url.Values{"query": {l.metric}}), &exemplars); err != nil {
		return nil, err
	}
	found = facts{}
	add := func(series model.Metric, t model.Time, v float64, isExemplar bool) {
		pod, _ := strconv.Atoi(string(series["pod"]))
		f := fact{pod, string(series["__replica__"]), int64(t), isExemplar}
		if found[f] || v != f.value() {
			err = fmt.Errorf("%+v comes twice, or its value %v is wrong", f, v)
		}
		found[f] = true
	}
	for _, s := range samples.Data.Result {
		for _, p := range s.Values {
			add(s.Metric, p.Timestamp, float64(p.Value), false)
		}
		for _, p := range s.Histograms {
			h := p.Histogram
			if len(h.Buckets) != 2 || h.Buckets[0].Count != h.Sum || h.Buckets[1].Count != 2*h.Sum || h.Count != 3*h.Sum {
				return nil, fmt.Errorf("the histogram of %v at %v is %v", s.Metric, p.Timestamp, h)
			}
			add(s.Metric, p.Timestamp, float64(h.Sum), false)
		}
	}
	for _, s := range exemplars.Data {
		for _, e := range s.Exemplars {
			add(s.SeriesLabels, e.Timestamp, float64(e.Value), true)
		}
	}
	return found, err
}
