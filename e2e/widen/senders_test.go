package widen

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"

	"harborline.example/tidemark/e2e/rig"
)

const (
	scrapeEvery = 15 * rig.Second
	livePods    = 5
	// A pod lives for livePods times podTurn scrapes.
	podTurn = 6
)

// A request is a write or a deletion, which does the same to the metric that moves and to the one that stays.
type request struct{ path, contentType, body string }

func (r request) send(c rig.Client) rig.Reply {
	header := []string{"Content-Type", r.contentType}
	if r.path == "/api/v1/write" {
		header = append(header, "Content-Encoding", "snappy")
	}
	return c.Send(http.MethodPost, r.path, r.body, header...)
}

// A sender is the only writer of its job. Its clock begins hours ago, and goes on by a scrape each round.
type sender struct {
	*rand.Rand
	job     string
	send    func(*sender) []request
	start   int64
	round   int64
	sent    []request                      // since the last deletion
	backlog map[string][]prompb.TimeSeries // of each replica that is cut off
	silent  map[string]int64               // the round until which each replica or process sends nothing
}

func newSenders(seed uint64) (all []*sender) {
	for i, kind := range []struct {
		job  string
		send func(*sender) []request
	}{{"plain", (*sender).plain}, {"native", (*sender).native}, {"pair", (*sender).pair}, {"renamed", (*sender).renamed}, {"otlp", (*sender).otlp}} {
		all = append(all, &sender{
			Rand: rand.New(rand.NewPCG(seed, uint64(i))), job: kind.job, send: kind.send, start: rig.Now(rig.Minute) - 10*rig.Hour,
			backlog: map[string][]prompb.TimeSeries{}, silent: map[string]int64{},
		})
	}
	return all
}

func (s *sender) now() int64 { return s.start + s.round*scrapeEvery }

func (s *sender) oldestPod() int64 { return s.round / podTurn }

func (s *sender) podName(pod int64) string { return fmt.Sprint(s.job, "-", pod) }

// anyPod is mostly one that lives.
func (s *sender) anyPod() int64 {
	if s.IntN(3) == 0 {
		return s.Int64N(s.oldestPod() + livePods)
	}
	return s.oldestPod() + s.Int64N(livePods)
}

// twins returns a pod's series of both metrics, with what ts has.
func (s *sender) twins(pod int64, replica string, ts prompb.TimeSeries) (both []prompb.TimeSeries) {
	for _, metric := range []string{moving, staying} {
		name := fmt.Sprintf(`%s{job=%q,instance="10.0.0.%d:80",pod=%q,__replica__=%q}`, metric, s.job, pod%7, s.podName(pod), replica)
		ts.Labels = prompb.FromLabels(rig.Labels(name), nil)
		both = append(both, ts)
	}
	return both
}

func remoteWrite(series []prompb.TimeSeries) request {
	body, _ := (&prompb.WriteRequest{Timeseries: series}).Marshal() // It has no failure.
	return request{"/api/v1/write", "application/x-protobuf", string(snappy.Encode(nil, body))}
}

func floatAt(t int64, v float64) prompb.TimeSeries {
	return prompb.TimeSeries{Samples: []prompb.Sample{{Timestamp: t, Value: v}}}
}

// scrape returns a counter of each live pod, and a stale marker for one that has just ended.
func (s *sender) scrape(replica string, offset int64) (series []prompb.TimeSeries) {
	at := s.now() + offset
	for pod := s.oldestPod(); pod < s.oldestPod()+livePods; pod++ {
		ts := floatAt(at, float64(at-s.start))
		if s.IntN(10) == 0 {
			ts.Exemplars = []prompb.Exemplar{{Labels: []prompb.Label{{Name: "trace_id", Value: fmt.Sprint(at)}}, Timestamp: at, Value: 1}}
		}
		series = append(series, s.twins(pod, replica, ts)...)
	}
	if s.round > 0 && s.round%podTurn == 0 {
		series = append(series, s.twins(s.oldestPod()-1, replica, floatAt(at, math.Float64frombits(value.StaleNaN)))...)
	}
	return series
}

// plain also sends late samples, of pods that may have retired.
func (s *sender) plain() []request {
	late := s.now() - 1 - 2*s.Int64N(rig.Hour)
	return []request{remoteWrite(append(s.scrape("", 0), s.twins(s.anyPod(), "", floatAt(late, 1))...))}
}

// native changes the schema now and then, and sends a float in between.
func (s *sender) native() []request {
	var series []prompb.TimeSeries
	for pod := s.oldestPod(); pod < s.oldestPod()+livePods; pod++ {
		n := uint64(1 + s.round%50)
		h := &histogram.Histogram{
			Schema: int32(s.round / 20 % 3), Count: n, Sum: float64(n), PositiveSpans: []histogram.Span{{Offset: int32(pod % 3), Length: 1}}, PositiveBuckets: []int64{int64(n)},
		}
		ts := prompb.TimeSeries{Histograms: []prompb.Histogram{prompb.FromIntHistogram(s.now(), h)}}
		switch s.IntN(20) {
		case 2:
			ts.Histograms[0].ResetHint = prompb.Histogram_YES
		case 3:
			ts.Histograms[0].ResetHint = prompb.Histogram_GAUGE
		case 4:
			ts.Histograms[0].Sum = math.Float64frombits(value.StaleNaN)
		case 0:
			ts = floatAt(s.now(), 1)
		case 1:
			ts.Histograms[0] = prompb.FromFloatHistogram(s.now(), h.ToFloat(nil))
		}
		series = append(series, s.twins(pod, "", ts)...)
	}
	return []request{remoteWrite(series)}
}

// pair has two replicas, each of which misses scrapes, and is cut off and then sends or loses its backlog.
func (s *sender) pair() (requests []request) {
	for i, replica := range []string{"a", "b"} {
		if s.IntN(10) > 0 {
			s.backlog[replica] = append(s.backlog[replica], s.scrape(replica, int64(i)*6*rig.Second)...)
		}
		if s.isSilent(replica) {
			continue
		}
		if s.IntN(8) > 0 && len(s.backlog[replica]) > 0 {
			requests = append(requests, remoteWrite(s.backlog[replica]))
		}
		s.backlog[replica] = nil
	}
	return requests
}

// renamed is a replica that comes back under a new name every few scrapes.
func (s *sender) renamed() []request {
	return []request{remoteWrite(s.scrape(fmt.Sprint("r", s.round/2), 0))}
}

func (s *sender) isSilent(who string) bool {
	if s.round >= s.silent[who] && s.IntN(15) == 0 {
		s.silent[who] = s.round + s.Int64N(20)
	}
	return s.round < s.silent[who]
}

// otlp has two processes with equal resources, which restart, and a third whose library is upgraded.
func (s *sender) otlp() (requests []request) {
	for i, process := range []string{"first", "second", "upgraded"} {
		if s.isSilent(process) {
			continue
		}
		started, version := s.start+s.silent[process]*scrapeEvery-rig.Second+int64(i), int64(0)
		if process == "upgraded" {
			version = 1 + s.round/10
		}
		var metrics []string
		for _, name := range []string{moving, staying} {
			metrics = append(metrics, fmt.Sprintf(`{"name":%q,"sum":{"isMonotonic":true,"aggregationTemporality":2,"dataPoints":[
				{"startTimeUnixNano":"%d000000","timeUnixNano":"%d000000","asInt":"%d"}]}}`, name, started, s.now()+int64(i)*rig.Second, s.now()-started))
		}
		requests = append(requests, request{"/api/v1/otlp/v1/metrics", "application/json", fmt.Sprintf(`{"resourceMetrics":[{"resource":{"attributes":[
			{"key":"service.name","value":{"stringValue":%q}}]},"scopeMetrics":[{"scope":{"name":"library%d","version":"%d"},"metrics":[%s]}]}]}`,
			s.job, i/2, version, strings.Join(metrics, ","))})
	}
	return requests
}

// deletion takes some time of one pod, by the metrics' names or by none.
func (s *sender) deletion() request {
	labels := fmt.Sprintf(`{job=%q,pod=~"%s|"}`, s.job, s.podName(s.anyPod()))
	end := s.now() - s.Int64N(5*rig.Minute)
	form := url.Values{"match[]": {moving + labels, staying + labels}, "start": {seconds(end - 2*rig.Minute)}, "end": {seconds(end)}}
	if s.IntN(2) == 0 {
		form["match[]"] = []string{labels}
	}
	return request{"/api/v1/admin/tsdb/delete_series", "application/x-www-form-urlencoded", form.Encode()}
}

func seconds(ms int64) string { return fmt.Sprintf("%d.%03d", ms/1000, ms%1000) }

// question returns a path and a form, in which METRIC stands for either metric's name, and PREFIX for its first letters.
func (s *sender) question() (path string, form url.Values) {
	now, pod := s.now()+scrapeEvery, s.anyPod()
	selector := []string{
		fmt.Sprintf(`METRIC{job=%q}`, s.job),
		fmt.Sprintf(`METRIC{pod=%q}`, s.podName(pod)),
		fmt.Sprintf(`METRIC{job=%q,instance=~"10.0.0.%d:80"}`, s.job, pod%7),
		fmt.Sprintf(`{__name__=~"PREFIX.*",job=%q}`, s.job),
	}[s.IntN(4)]
	lookup := url.Values{"match[]": {selector}, "start": {seconds(s.start - 3*rig.Hour)}}
	panel := func(expr string) url.Values {
		end := now - now%rig.Minute
		return rig.Query{Expr: fmt.Sprintf(expr, selector), Start: end - 30*rig.Minute, End: end + rig.Minute, Step: rig.Minute}.Form()
	}
	switch s.IntN(10) {
	case 0:
		return "/api/v1/series", lookup
	case 1:
		return "/api/v1/label/pod/values", lookup
	case 2:
		lookup.Set("query", selector)
		return "/api/v1/query_exemplars", lookup
	case 3, 4:
		return "/api/v1/query", rig.Query{Expr: selector + "[1d]", End: now, EveryReplica: s.IntN(2) == 0}.Form()
	case 5:
		return "/api/v1/query_range", panel(`sum by (pod) (count_over_time(%s[1d]))`)
	case 6:
		return "/api/v1/query_range", panel(`resets(%s[5m])`)
	case 7:
		return "/api/v1/query_range", panel(`%s`)
	}
	return "/api/v1/query_range", panel(`sum by (instance) (count_over_time(%s[2m]))`)
}
