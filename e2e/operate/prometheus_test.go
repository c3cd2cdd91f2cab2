package operate

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// requestForms has a route and its parameters on each line, unescaped. The first group is what Grafana's data source sends.
const requestForms = `
query query=1+1&time=4
query query=sort_desc(sum by (job) (requests_total))&time=END.123&timeout=60s
query query=odd&time=END
query query=latency[1m]&time=END
query query=absent_metric&time=END
query_range query=requests_total{pod=~"(p1|p2)"}&start=START&end=END&step=15
query_range query=count by ("größe") (odd)&start=START&end=END&step=7.5
query_range query=custom&start=START&end=END&step=60
query_range query=rate(thirds[1m0s]) > bool 0&start=START&end=END&step=60
query_range query=quantile(2, thirds)&start=START&end=END&step=60
labels limit=40000&start=START&end=END&match[]={__name__!=""}
labels match[]=odd&match[]=thirds&limit=0
label/__name__/values limit=40000&start=START&end=END
label/job/values match[]=requests_total{pod="p1"}
label/größe/values start=START&end=END
label/U__gr_f6__df_e/values match[]={"odd"}
series match[]={"größe"!=""}&start=START&end=END&limit=40000
metadata metric=absent_metric&limit=1
rules type=record
query_exemplars query=test&start=START&end=END

query query="text"&time=RFC3339
query query=thirds&time=END.5&lookback_delta=0.1
query query=sort(requests_total)&time=END&limit=2
query query=sum(&time=END
query query=1&time=yesterday
query query=1&limit=-1
query query=1&timeout=soon
query query=1&lookback_delta=long
query query=label_replace(thirds,"a","","b","(")&time=END
query_range query=thirds[1m]&start=START&end=END&step=1m
query_range query=1&start=END&end=START&step=1
query_range query=1&start=0&end=11001&step=1
query_range query=1&start=START&end=END&step=0
query_range query=1&end=END&step=1
format_query query=sum(rate(x{a="b"}[5m]))by(job)/2
format_query query=)
parse_query query=-sum without (a) (rate(x{a=~"b"}[5m] offset 1h)) / on (a) group_left (b) topk(2, y @ 5) > bool (pi() + Inf)
parse_query query=max_over_time((a or b @ end())[1h:1m] @ start() offset -5s) and label_replace(c, "a", "b", "c", "d")
parse_query query=rate(x[(2m + step()) * 3] anchored) + sum_over_time(y[range():-(-1m)] offset (1m / 2))
parse_query query=limitk(1, x)
parse_query query=sum(
scrape_pools a=b
targets/metadata a=b
series start=START
series match[]={a=""}
labels match[]=sum(x)
label/pod/values limit=x
metadata limit=x
query_exemplars query=requests_total
query_exemplars query=sum(rate(requests_total{pod="p1"}[1m] offset 1h))/{pod=~"p[12]"}&start=START&end=END
query_exemplars query=requests_total&start=START.25&end=START.5
query_exemplars query=requests_total&start=END&end=START
query_exemplars query=requests_total&start=soon
query_exemplars query=sum(
query_exemplars start=START
`

// writeExemplars gives some of variety's series an exemplar each quarter of a second.
func writeExemplars(c rig.Client, start int64) {
	var req prompb.WriteRequest
	for pod := range 4 {
		s := prompb.TimeSeries{Labels: prompb.FromLabels(rig.Labels(fmt.Sprintf(`requests_total{pod="p%d",job="j%d"}`, pod, pod%2)), nil)}
		for i, v := range []float64{0.1, 1e-9, 1e300, math.Inf(1), math.NaN()} {
			lset := []prompb.Label{{Name: "größe", Value: `"<ü>`}, {Name: "trace_id", Value: fmt.Sprint(pod, i)}}
			s.Exemplars = append(s.Exemplars, prompb.Exemplar{Labels: lset[i%3:], Value: v, Timestamp: start + 250*int64(i)})
		}
		req.Timeseries = append(req.Timeseries, s)
	}
	body, err := req.Marshal()
	require.NoError(c.T, err)
	reply := c.Send(http.MethodPost, "/api/v1/write", string(snappy.Encode(nil, body)), "Content-Type", "application/x-protobuf")
	require.Equal(c.T, http.StatusNoContent, reply.Code, reply.Body)
}

func TestRepliesAreThoseOfARealPrometheus(t *testing.T) {
	rig.Parallel(t)
	theirs, ours, end := rig.Prometheus(t, ""), rig.Start(t, rig.Options{}).Client, rig.Now(minute)
	start := end - 10*minute
	theirs.Write(variety(start, end)...)
	ours.Write(variety(start, end)...)
	writeExemplars(theirs, start)
	writeExemplars(ours, start)

	times := strings.NewReplacer("START", fmt.Sprint(start/second), "END", fmt.Sprint(end/second), "RFC3339", time.UnixMilli(end).Format(time.RFC3339))
	for line := range strings.Lines(times.Replace(requestForms)) {
		route, params, ok := strings.Cut(strings.TrimSpace(line), " ")
		if !ok {
			continue
		}
		path, form := "/api/v1/"+route, url.Values{}
		for param := range strings.SplitSeq(params, "&") {
			name, value, _ := strings.Cut(param, "=")
			form.Add(name, value)
		}
		want := theirs.Get(path + "?" + form.Encode())
		for _, got := range []rig.Reply{ours.Get(path + "?" + form.Encode()), ours.Post(path, form)} {
			assert.Equal(t, want.Code, got.Code, line)
			assert.Equal(t, want.Header.Get("Content-Type"), got.Header.Get("Content-Type"), line)
			var members map[string]json.RawMessage
			require.NoError(t, json.Unmarshal([]byte(got.Body), &members), line)
			delete(members, "tidemark")
			body, _ := json.Marshal(members) // it was just decoded
			assert.JSONEq(t, want.Body, string(body), line)
		}
	}
}
