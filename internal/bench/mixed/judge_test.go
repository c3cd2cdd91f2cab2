package mixed

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"

	"harborline.example/tidemark/internal/bench/client"
)

// The series of the faultless record. Its samples lie from 100 s on, and are written at 200 s.
const (
	ofShop = iota
	ofBilling
	doomed
	fromPreferred
	fromStandby
	exported
	buckets
	deltas
)

func at(seconds int64) time.Time { return time.Unix(seconds, 0) }

// success is an exchange that takes a second.
func success(sent int64, body string) Exchange {
	return Exchange{Sent: at(sent), Ended: at(sent + 1), Status: http.StatusOK, Header: http.Header{}, Body: body}
}

func parse(series string) labels.Labels {
	lset, err := parser.NewParser(parser.Options{}).ParseMetric(series)
	if err != nil {
		panic(err)
	}
	return lset
}

// matrix returns an answer with series such as `up{job="a"} 100=1 102=0`.
func matrix(series ...string) string {
	var members []string
	for _, line := range series {
		fields := strings.Fields(line)
		name, _ := json.Marshal(parse(fields[0]))
		var values []string
		for _, point := range fields[1:] {
			t, v, _ := strings.Cut(point, "=")
			values = append(values, fmt.Sprintf("[%s,%q]", t, v))
		}
		members = append(members, fmt.Sprintf(`{"metric":%s,"values":[%s]}`, name, strings.Join(values, ",")))
	}
	const trace = `{"plan_version":3,"path":"summary","leaves":[{"summary":7,"coverage":{"from":0,"to":900000}}]}`
	return fmt.Sprintf(`{"status":"success","data":{"result":[%s]},"tidemark":%s}`, strings.Join(members, ","), trace)
}

// specimen is a record whose reads have names.
type specimen struct {
	*Record
	t     *testing.T
	reads map[string]*Read
	since map[uint64]uint64
}

func (s *specimen) add(name string, r route, tenant, expr, body string) *Read {
	read := &Read{success(300, body), Request{Route: r, Tenant: tenant, Query: client.Query{Expr: expr, Start: 100_000, End: 120_000}}}
	if r == queryRoute {
		read.Step = 10_000
		read.Header = http.Header{"Tidemark-Path": {"summary"}, "Tidemark-Plan-Version": {"3"}}
	}
	s.reads[name] = read
	return read
}

func faultless(t *testing.T) *specimen {
	s := &specimen{Record: &Record{RulesTo: 110_000}, t: t, reads: map[string]*Read{}, since: map[uint64]uint64{7: 3}}
	s.Series = []Series{
		ofShop:        {Tenant: shop, Labels: parse(`depth{pod="p1"}`)},
		ofBilling:     {Tenant: billing, Labels: parse(`depth{pod="p2"}`)},
		doomed:        {Labels: parse(`doomed_depth{pod="p1"}`)},
		fromPreferred: {Labels: parse(pairMetric), Replica: preferred},
		fromStandby:   {Labels: parse(pairMetric), Replica: standby},
		exported:      {Labels: parse(`depth{otel_scope_name="first"}`)},
		buckets:       {Labels: parse(`size`), Kind: customBuckets},
		deltas:        {Labels: parse(`otlp_shared_total{otel_scope_name="first"}`)},
	}
	s.Writes = []Write{
		{success(200, ""), remoteWrite2, []Sample{{Series: ofShop, T: 100_000, V: 5, Exemplar: true}, {Series: ofShop, T: 111_000, V: 7}}, nil},
		{success(200, ""), remoteWrite1, []Sample{{Series: ofBilling, T: 100_000, V: 9}}, []Sample{{Series: ofBilling, T: 100_000, V: 8}}},
		{success(200, ""), remoteWrite1, []Sample{{Series: doomed, T: 100_000, V: 1, Exemplar: true}, {Series: doomed, T: 110_000, V: 2}}, nil},
		{success(220, ""), remoteWrite1, []Sample{{Series: doomed, T: 101_000, V: 4}}, nil},
		{success(200, ""), otlp, []Sample{{Series: exported, T: 100_000, V: 3}, {Series: deltas, T: 100_000, V: 3}, {Series: deltas, T: 110_000, V: 2}}, nil},
		{success(200, ""), remoteWrite1, []Sample{{Series: buckets, T: 100_000, V: 2}}, nil},
	}
	s.Writes[0].Header.Set("X-Prometheus-Remote-Write-Samples-Written", "2")
	s.Writes[1].Status = http.StatusBadRequest
	s.Deletions = []Deletion{{Exchange: success(210, ""), Selector: "doomed_depth", From: 100_000, To: 105_000}}
	s.addPair()
	s.addRules()

	s.add("samples", samplesRoute, shop, "depth", matrix(`depth{pod="p1"} 100=5 111=7`))
	s.add("sum", queryRoute, shop, "sum(sum_over_time(depth[1m]))", matrix(`{} 100=5 110=5 120=12`))
	s.add("max", queryRoute, shop, "max(depth)", matrix(`{} 100=5 110=5 120=7`))
	s.add("histogram", samplesRoute, defaultTenant, "size", `{"status":"success","data":{"result":[{"metric":{"__name__":"size"},
		"histograms":[[100,{"count":"5","sum":"3","buckets":[[3,"-Inf","1","2"],[0,"1","2","2"],[0,"2","5","1"]]}]]}]}}`)
	s.add("both tenants", samplesRoute, bothTenants, "depth",
		matrix(`depth{__tenant_id__="shop",pod="p1"} 100=5 111=7`, `depth{__tenant_id__="billing",pod="p2"} 100=9`))
	s.add("exported", samplesRoute, defaultTenant, "depth", matrix(`depth{otel_scope_name="first"} 100=3`))
	s.add("deltas", queryRoute, defaultTenant, "sum(increase(otlp_shared_total[20s]))", matrix(`{} 100=3 110=5 120=2`))
	for _, name := range []string{"doomed", "doomed again"} {
		s.add(name, samplesRoute, defaultTenant, "doomed_depth", matrix(`doomed_depth{pod="p1"} 101=4 110=2`)).Audit = true
	}
	s.add("doomed sum", queryRoute, defaultTenant, "sum(sum_over_time(doomed_depth[1m]))", matrix(`{} 110=6 120=6`))
	s.add("doomed exemplars", exemplarsRoute, defaultTenant, "doomed_depth", `{"data":[]}`)
	s.add("exemplars", exemplarsRoute, shop, "depth", exemplarOf("depth", "0-100000-5", 5))
	s.add("federation", federateRoute, shop, "depth", "depth{instance=\"\",pod=\"p1\"} 7 111000\n")
	s.addRemoteReads(prompb.Sample{Timestamp: 100_000, Value: 5}, prompb.Sample{Timestamp: 111_000, Value: 7})
	s.add("series", seriesRoute, shop, "depth", `{"data":[{"__name__":"depth","pod":"p1"}]}`)
	s.add("labels", labelsRoute, shop, "depth", `{"data":["__name__","pod"]}`)
	s.add("pods", podsRoute, shop, "depth", `{"data":["p1"]}`)
	s.add("metadata", metadataRoute, shop, "", `{"data":{"depth":[{"help":"depth of tenant 'shop'"}]}}`)
	return s
}

func (s *specimen) addRemoteReads(samples ...prompb.Sample) {
	name := prompb.FromLabels(s.Series[ofShop].Labels, nil)
	whole, err := (&prompb.ReadResponse{Results: []*prompb.QueryResult{{Timeseries: []*prompb.TimeSeries{{Labels: name, Samples: samples}}}}}).Marshal()
	require.NoError(s.t, err)
	s.add("remote samples", remoteSamplesRoute, shop, "depth", base64.StdEncoding.EncodeToString(snappy.Encode(nil, whole)))

	chunk := chunkenc.NewXORChunk()
	appender, err := chunk.Appender()
	require.NoError(s.t, err)
	for _, x := range samples {
		appender.Append(0, x.Timestamp, x.Value)
	}
	series := &prompb.ChunkedSeries{Labels: name, Chunks: []prompb.Chunk{{Type: prompb.Chunk_XOR, Data: chunk.Bytes()}}}
	message, err := (&prompb.ChunkedReadResponse{ChunkedSeries: []*prompb.ChunkedSeries{series}}).Marshal()
	require.NoError(s.t, err)
	frame := slices.Concat(binary.AppendUvarint(nil, uint64(len(message))), make([]byte, 4), message)
	s.add("remote chunks", remoteChunksRoute, shop, "depth", base64.StdEncoding.EncodeToString(frame))
}

// losesRemotely leaves a sample out of a remote read, and drops the other kind.
func losesRemotely(other string) change {
	return func(s *specimen) {
		s.addRemoteReads(prompb.Sample{Timestamp: 100_000, Value: 5})
		delete(s.reads, other)
	}
}

func exemplarOf(metric, trace string, value int) string {
	return fmt.Sprintf(`{"data":[{"seriesLabels":{"__name__":%q,"pod":"p1"},"exemplars":[{"labels":{"trace_id":%q},"value":"%d","timestamp":100}]}]}`,
		metric, trace, value)
}

// addPair has the preferred replica miss the scrape at 104 s, and stop after that at 106 s.
func (s *specimen) addPair() {
	w := Write{Exchange: success(200, ""), Protocol: remoteWrite1}
	for t := int64(100_000); t <= 114_000; t += scrapeInterval {
		w.Samples = append(w.Samples, Sample{Series: fromStandby, T: t + standbyOffset, V: 1})
		if t != 104_000 && t <= 106_000 {
			w.Samples = append(w.Samples, Sample{Series: fromPreferred, T: t, V: 1})
		}
	}
	s.Writes = append(s.Writes, w)
	const afterStop = " 108.7=1 110.7=1 112.7=1 114.7=1"
	s.add("pair", samplesRoute, defaultTenant, pairMetric, matrix(`paired_total 100=1 102=1 104.7=1 106=1`+afterStop))
	s.add("replicas", samplesRoute, defaultTenant, pairMetric, matrix(
		`paired_total{__replica__="a"} 100=1 102=1 106=1`,
		`paired_total{__replica__="b"} 100.7=1 102.7=1 104.7=1 106.7=1`+afterStop)).EveryReplica = true
}

func (s *specimen) addRules() {
	results := matrix(
		`depth:count 100=1 102=1 104=1 106=1 108=1 110=1`,
		`depth:doubled 100=2 102=2 104=2 106=2 108=2 110=2`,
		`ALERTS{alertname="Lasting",alertstate="pending"} 100=1 102=1`,
		`ALERTS{alertname="Lasting",alertstate="firing"} 104=1 106=1 108=1 110=1`,
		`ALERTS{alertname="Periodic",alertstate="pending",period="5"} 100=1 102=1`,
		`ALERTS{alertname="Periodic",alertstate="firing",period="5"} 104=1 106=1 108=1`)
	for _, tenant := range tenants() {
		s.add("results"+tenant, resultsRoute, tenant, "", results).Audit = true
		periodic := map[string]string{"alertname": "Periodic", "period": "5", tenantLabel: tenant}
		s.Notifications = append(s.Notifications,
			Notification{at(104), map[string]string{"alertname": "Lasting", tenantLabel: tenant}, at(104), at(3704)},
			Notification{at(104), periodic, at(104), at(3704)},
			Notification{at(110), periodic, at(104), at(110)})
	}
	s.add("earlier results", resultsRoute, defaultTenant, "", results)
}

func (s *specimen) judge() *Report {
	s.Reads = nil
	for _, name := range slices.Sorted(maps.Keys(s.reads)) {
		s.Reads = append(s.Reads, *s.reads[name])
	}
	report, err := s.Judge(s.t.Context(), s.since)
	require.NoError(s.t, err)
	return report
}

type change func(*specimen)

// edit replaces the first occurrence of a text in the replies to some reads.
func edit(old, text string, reads ...string) change {
	return func(s *specimen) {
		for _, name := range reads {
			require.Contains(s.t, s.reads[name].Body, old)
			s.reads[name].Body = strings.Replace(s.reads[name].Body, old, text, 1)
		}
	}
}

func all(changes ...change) change {
	return func(s *specimen) {
		for _, c := range changes {
			c(s)
		}
	}
}

func refuse(e *Exchange) {
	e.Status = http.StatusServiceUnavailable
	e.Header = http.Header{"Retry-After": {"1"}}
}

func deletionFails(s *specimen) { refuse(&s.Deletions[0].Exchange) }

// inFlight adds a write of 30 at 115 s, which is acknowledged only after the reads were sent.
func inFlight(s *specimen) {
	s.Writes = append(s.Writes, Write{Exchange: success(300, ""), Protocol: remoteWrite1, Samples: []Sample{{Series: ofShop, T: 115_000, V: 30}}})
}

func alertStays(s *specimen) { edit(`[108,"1"]]`, `[108,"1"],[110,"1"]]`, "results")(s) }

// expires lets retention take the samples before 105 s.
func expires(s *specimen) { s.Retention = 196 * time.Second }

func TestAFaultlessRecordPassesEveryCheck(t *testing.T) {
	report := faultless(t).judge()
	require.Empty(t, report.Findings)
	require.ElementsMatch(t, Subjects(), slices.Collect(maps.Keys(report.Checked)))
	require.Zero(t, report.Unsettled)
}

func TestTheJudgeAllowsWhatThePromisesDo(t *testing.T) {
	for name, allowed := range map[string]change{
		"a write in flight is not shown": inFlight,
		"a write in flight is shown":     all(inFlight, edit(`"12"`, `"42"`, "sum"), edit(`"7"`, `"30"`, "max"), edit(`"7"]`, `"7"],[115,"30"]`, "samples")),
		"an alert outlasts its cause as writes stall": all(alertStays, func(s *specimen) {
			s.Writes = append(s.Writes, Write{Exchange: Exchange{Sent: at(109), Ended: at(116)}, Samples: s.Writes[5].Samples})
		}),
		"a failed deletion took effect": deletionFails,
		"a failed deletion did not":     all(deletionFails, edit(`[101`, `[100,"1"],[101`, "doomed", "doomed again")),
		"an interrupted deletion takes a write of the next second": all(edit(`[101,"4"],`, ``, "doomed", "doomed again"), func(s *specimen) {
			s.Deletions[0].Exchange = Exchange{Sent: at(210), Ended: at(219)}
		}),
		"a sample has expired, and the answer says so": all(expires, edit(`[100,"5"],`, ``, "samples"),
			edit(`"data"`, `"warnings":["retention: samples before 1970-01-01T00:01:44Z have been deleted"],"data"`, "samples")),
	} {
		t.Run(name, func(t *testing.T) {
			s := faultless(t)
			allowed(s)
			require.Empty(t, s.judge().Findings)
		})
	}
}

func TestTheJudgeFindsEachPlantedFault(t *testing.T) {
	for subject, plants := range map[string]map[string]change{
		answers: {
			"a sample is lost":                       edit(`[100,"5"],`, ``, "samples"),
			"a value has changed":                    edit(`"7"`, `"8"`, "samples"),
			"a sample was never sent":                edit(`[111`, `[110,"7"],[111`, "samples"),
			"a bucket has changed":                   edit(`"5","1"`, `"5","2"`, "histogram"),
			"a summary is stale":                     edit(`"12"`, `"5"`, "sum"),
			"a step is off the grid":                 edit(`[110`, `[109`, "max"),
			"a sum is low beside a write in flight":  all(inFlight, edit(`"12"`, `"11"`, "sum")),
			"a write in flight counts twice":         all(inFlight, edit(`"12"`, `"72"`, "sum")),
			"a step before a write in flight is off": all(inFlight, edit(`[110,"5"]`, `[110,"30"]`, "max")),
			"a sample has expired without a warning": all(expires, edit(`[100,"5"],`, ``, "samples")),
			"a sample shows before it has been sent": func(s *specimen) { s.reads["samples"].Exchange = success(150, s.reads["samples"].Body) },
		},
		deletions: {
			"a deleted sample returns":              edit(`[101`, `[100,"1"],[101`, "doomed", "doomed again"),
			"a summary still counts it":             edit(`[120,"6"]`, `[120,"7"]`, "doomed sum"),
			"a sample beside the range goes too":    edit(`,[110,"2"]`, ``, "doomed", "doomed again"),
			"a later write into the range is lost":  edit(`[101,"4"],`, ``, "doomed", "doomed again"),
			"a failed deletion takes a later write": all(deletionFails, edit(`[101,"4"],`, ``, "doomed", "doomed again")),
			"a refused write lands after the deletion": all(edit(`[101`, `[100,"1"],[101`, "doomed", "doomed again"),
				func(s *specimen) { refuse(&s.Writes[2].Exchange) }),
		},
		copies: {
			"a failed deletion reached only one": all(deletionFails, edit(`[101`, `[100,"1"],[101`, "doomed")),
		},
		pairs: {
			"a scrape counts twice":          edit(`[102,`, `[100.7,"1"],[102,`, "pair"),
			"the standby is preferred":       edit(`[102,`, `[102.7,`, "pair"),
			"a hole is not filled":           edit(`[104.7,"1"],`, ``, "pair"),
			"the standby does not take over": edit(`,[114.7,"1"]`, ``, "pair"),
			"a hidden sample is not stored":  edit(`[102.7,"1"],`, ``, "replicas"),
		},
		ofTenants: {
			"a series has the wrong tenant":                edit(`"billing"`, `"shop"`, "both tenants"),
			"a rejected value has replaced the stored one": edit(`"9"`, `"8"`, "both tenants"),
		},
		ofOTLP: {
			"a delta counts twice": edit(`"5"`, `"7"`, "deltas"),
			"a series is split":    edit(`"first"`, `"first","otel_stream":"2"`, "exported"),
			"a point is rejected": func(s *specimen) {
				reply := pmetricotlp.NewExportResponse()
				reply.PartialSuccess().SetRejectedDataPoints(1)
				body, err := reply.MarshalProto()
				require.NoError(s.t, err)
				s.Writes[4].Body = string(body)
			},
		},
		lookUps: {
			"a series is missing":         edit(`{"__name__":"depth","pod":"p1"}`, ``, "series"),
			"a name is missing":           edit(`,"pod"`, ``, "labels"),
			"a value is listed twice":     edit(`"p1"`, `"p1","p1"`, "pods"),
			"a value is another tenant's": edit(`"p1"`, `"p1","p2"`, "pods"),
			"metadata is lost":            edit(`{"help":"depth of tenant 'shop'"}`, ``, "metadata"),
			"metadata is another's":       edit(`}]`, `},{"help":"depth of tenant 'billing'"}]`, "metadata"),
		},
		exemplars: {
			"one is lost":           func(s *specimen) { s.reads["exemplars"].Body = `{"data":[]}` },
			"one has another time":  edit(`:100}`, `:101}`, "exemplars"),
			"one outlasts deletion": func(s *specimen) { s.reads["doomed exemplars"].Body = exemplarOf("doomed_depth", "2-100000-1", 1) },
		},
		waysOut: {
			"a remote read lacks a sample":   losesRemotely("remote chunks"),
			"a chunk lacks a sample":         losesRemotely("remote samples"),
			"federation gives an old sample": edit("7 111000", "5 100000", "federation"),
			"federation lacks a series":      func(s *specimen) { s.reads["federation"].Body = "" },
			"federation passes a stale marker": func(s *specimen) {
				marker := Sample{Series: ofShop, T: 130_000, V: staleMarker}
				s.Writes = append(s.Writes, Write{Exchange: success(200, ""), Samples: []Sample{marker}})
			},
		},
		rules: {
			"an evaluation is missed":         edit(`[104,"1"],`, ``, "results", "earlier results"),
			"one is off the group's times":    edit(`[104,"1"],`, `[104,"1"],[105,"1"],`, "results"),
			"a result changes":                edit(`[104,"2"]`, `[104,"4"]`, "earlier results"),
			"a chained rule reads too early":  edit(`[104,"2"]`, `[104,"0"]`, "resultsshop"),
			"a rule counts another's samples": all(edit(`[104,"2"]`, `[104,"4"]`, "resultsshop"), edit(`[104,"1"]`, `[104,"2"]`, "resultsshop")),
			"a rule lacks a sample": all(edit(`[104,"2"]`, `[104,"0"]`, "resultsbilling"), edit(`[104,"1"]`, `[104,"0"]`, "resultsbilling"),
				func(s *specimen) { s.Writes[1].Sent, s.Writes[1].Ended = at(100), at(101) }),
			"an alert's `for` begins again": edit(`[104,"1"],[106,"1"],[108,"1"]]`, `[106,"1"],[108,"1"]]`, "results"),
			"an alert outlasts its cause":   alertStays,
			"the rules stop":                func(s *specimen) { s.RulesTo += ruleInterval },
			"a tenant's rules never run":    func(s *specimen) { s.reads["resultsshop"].Body = matrix() },
		},
		alerts: {
			"one is never sent":       func(s *specimen) { s.Notifications = s.Notifications[1:] },
			"one is never resolved":   func(s *specimen) { s.Notifications = slices.Delete(s.Notifications, 2, 3) },
			"one is sent too early":   func(s *specimen) { s.Notifications[1].Received = at(103) },
			"one has a new start":     func(s *specimen) { s.Notifications[0].StartsAt = at(106) },
			"an all-clear is false":   func(s *specimen) { s.Notifications[2].Received, s.Notifications[2].EndsAt = at(108), at(108) },
			"one fires after its end": func(s *specimen) { s.Notifications = append(s.Notifications, s.Notifications[1]) },
		},
		replies: {
			"a refusal is 429":               func(s *specimen) { s.reads["sum"].Status = http.StatusTooManyRequests },
			"a refusal has no hint":          func(s *specimen) { s.reads["sum"].Status = http.StatusServiceUnavailable },
			"a conflict is accepted":         func(s *specimen) { s.Writes[1].Status = http.StatusOK },
			"a valid write is rejected":      func(s *specimen) { s.Writes[2].Status = http.StatusBadRequest },
			"a header miscounts the samples": func(s *specimen) { s.Writes[0].Header = http.Header{} },
			"the versions differ":            edit(`"plan_version":3`, `"plan_version":4`, "sum"),
			"a summary is too young":         edit(`"from":0`, `"from":100001`, "sum"),
			"a summary is of a later plan":   func(s *specimen) { s.since[7] = 4 },
			"exact=true uses a summary":      func(s *specimen) { s.reads["sum"].Exact = true },
		},
	} {
		for name, plant := range plants {
			t.Run(subject+"/"+name, func(t *testing.T) {
				s := faultless(t)
				plant(s)
				found := s.judge().Findings
				require.Equal(t, []string{subject}, slices.Collect(maps.Keys(found)), "%v", found)
			})
		}
	}
}

func TestOnlyADeletionOfTheSameTenantExcusesARefusal(t *testing.T) {
	s := faultless(t)
	deletionFails(s)
	s.Deletions = append(s.Deletions, Deletion{Exchange: Exchange{Sent: at(209), Ended: at(212), Status: http.StatusOK}, Tenant: shop})
	require.Len(t, s.Failures(), 1)
	s.Deletions[1].Tenant = defaultTenant
	require.Empty(t, s.Failures())
}

func TestADeletionExcusesOnlyAWriteThatMayHaveWaited(t *testing.T) {
	s := faultless(t)
	w := &s.Writes[3]
	w.Sent, w.Ended = at(210).Add(time.Millisecond), at(211)
	refuse(&w.Exchange)
	require.Len(t, s.Failures(), 1)
	w.Ended = at(212)
	require.Empty(t, s.Failures())

	s.Writes[2].Ended = at(215) // The gateway was paused.
	w.Sent, w.Ended = at(217), at(217)
	require.Empty(t, s.Failures())
	w.Sent, w.Ended = at(219), at(219)
	require.Len(t, s.Failures(), 1)
}
