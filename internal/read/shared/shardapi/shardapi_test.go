package shardapi

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/page"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/wire/wiretest"
)

type message interface {
	Append([]byte) []byte
	Decode([]byte) error
}

func blanks() []message {
	return []message{
		&Request{}, &Response{}, &SamplesRequest{}, &SamplesResponse{}, &LookupRequest{}, &LookupResponse{}, &NewsRequest{}, &News{},
		&ChangesRequest{}, &ChangesResponse{}, &PageRequest{}, &PageResponse{},
	}
}

// examples are in the order of blanks.
func examples() []message {
	ms := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "up")}
	lset := labels.FromStrings("__name__", "up", "job", "api")
	pos := cluster.Position{Epoch: 3, Index: 99}
	attests := []Attest{
		{ID: 7, Status: OK, Position: pos, Oldest: math.MaxInt64, Floor: -5, From: 10, To: 20},
		{ID: 1000, Status: NotCovered, Oldest: math.MinInt64, From: math.MaxInt64, To: math.MinInt64},
	}
	h := &histogram.FloatHistogram{Count: 2, Sum: 3, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{2}}
	grids := []*cluster.Grid{{Metric: "up", Version: cluster.GridVersion{Generation: 2, Plan: pos}, Shape: placement.Shape{Bands: 1, Rows: 2}, Shards: []cluster.ShardID{9, 7}}}
	pins := PinsFor(grids, []cluster.ShardID{7, 8})
	permits := cluster.NewPermits(77, []cluster.Permit{{}, {Epoch: 3, Quorum: 2}})
	return []message{
		&Request{Class: sched.Fresh, Reads: []Read{{
			Leaf: leaf.New(leaf.Leaf{Matchers: ms, Series: "_", Reach: 300_000, Op: leaf.Sum}),
			Grid: leaf.Grid{Start: 60, Step: 15, N: 2}, Cover: leaf.Grid{Step: 15, N: 6},
			Summary: 4, Shards: []Ask{{ID: 7, Since: pos}}, Pins: pins, Witnessed: true,
		}}, PermitsStamp: 8},
		&Response{PlanVersion: 9, Confirming: time.Millisecond, PermitsStamp: permits.Stamp, Permits: permits, Answers: []Answer{
			{Shards: attests, Table: []byte{1, 2}, Series: 3, Samples: 4, Grids: grids, Uptime: 5},
			{Err: fault.Refused("busy")},
		}},
		&SamplesRequest{Class: sched.Rule, Matchers: ms, Start: -1, End: 5, Shards: []cluster.ShardID{1, 900}, Pins: pins},
		&SamplesResponse{PlanVersion: 2, Shards: attests, Grids: grids, Series: []Series{
			{Labels: lset, T: []int64{1, 5}, V: []float64{1, math.Float64frombits(value.StaleNaN)}},
			{Labels: lset, T: []int64{1, 5}, V: []float64{1, 0}, H: []*histogram.FloatHistogram{nil, h}},
		}},
		&LookupRequest{Kind: LookupLabelValues, Name: "job", Matchers: [][]*labels.Matcher{ms}, End: 5, Limit: 3, Shards: []cluster.ShardID{2}, Pins: pins,
			Audit: true},
		&LookupResponse{PlanVersion: 2, Shards: attests, Grids: grids, Series: []labels.Labels{lset}, Strings: []string{"a"},
			Metadata: []Metadata{{Metric: "up", Metadata: metadata.Metadata{Type: "gauge", Unit: "u", Help: "h"}}}},
		&NewsRequest{Shard: 3, Since: pos, Age: time.Second},
		&News{Position: pos, Gap: true, Uptime: 5},
		&ChangesRequest{Watches: []Watch{{Selectors: [][]*labels.Matcher{ms}, Until: -3, Shards: []Ask{{ID: 7, Since: pos}, {ID: 9}}}}},
		&ChangesResponse{Shards: []ShardChanges{
			{OK: true, Position: pos, Floor: 4, Deleting: true, Written: []SelectorRange{{0, 5, 6}}, Deleted: []SelectorRange{{1, math.MinInt64, 8}}}, {},
		}},
		&PageRequest{Form: page.Latest, Matchers: [][]*labels.Matcher{ms}, Starts: []int64{-1}, End: 5, Span: page.Span{After: lset}, MaxBytes: 9,
			Pivots: page.LeastPivots, Shards: []cluster.ShardID{2}, Pins: pins},
		&PageResponse{Shards: attests, Grids: grids, Series: []page.Series{{Labels: lset, Data: []byte{1}}}, Pivots: []page.Pivot{{Labels: lset, Bytes: 7}}},
	}
}

func TestMessagesSurviveEncoding(t *testing.T) {
	for i, m := range examples() {
		enc, got := m.Append(nil), blanks()[i]
		require.NoError(t, got.Decode(enc))
		require.Equal(t, enc, got.Append(nil), "%T", m)
		// A cut between two fields is left to the frame's length and checksum.
		nextField := 0
		for cut := range enc {
			if cut == nextField {
				_, _, size := protowire.ConsumeField(enc[cut:])
				nextField += size
				continue
			}
			require.Error(t, blanks()[i].Decode(enc[:cut]), "%T cut at %d", m, cut)
		}
	}
}

func TestMessagesCanGrow(t *testing.T) {
	nested := map[int][]wiretest.Path{0: {{requestRead}}, 1: {{responseAnswer}}}
	for i, m := range examples() {
		wiretest.RequireSkips(t, m.Append(nil), func(b []byte) ([]byte, error) {
			got := blanks()[i]
			if err := got.Decode(b); err != nil {
				return nil, err
			}
			return got.Append(nil), nil
		}, nested[i]...)
	}
}

func TestTheLoadIsReadWithoutTheAnswers(t *testing.T) {
	for _, want := range [][sched.Queries]sched.Pressure{{}, {sched.Rule: {Backlog: time.Second, Stretch: 2}}} {
		resp := examples()[1].(*Response)
		resp.Pressure = want
		resp.CPU = 5000
		pressure, cpu := LoadIn(resp.Append(nil))
		require.Equal(t, want, pressure)
		require.Equal(t, resp.CPU, cpu)
	}
}

func TestAnswerKeepsItsAttestationsAndFaultKind(t *testing.T) {
	want := examples()[1].(*Response)
	var got Response
	require.NoError(t, got.Decode(want.Append(nil)))
	require.Equal(t, want.Answers[0], got.Answers[0])
	require.Equal(t, fault.KindOf(want.Answers[1].Err), fault.KindOf(got.Answers[1].Err))
}

func TestEachShardGetsItsOwnPins(t *testing.T) {
	var got Request
	require.NoError(t, got.Decode(examples()[0].Append(nil)))
	route := cluster.Route{Grids: examples()[1].(*Response).Answers[0].Grids}
	for _, shard := range []cluster.ShardID{7, 8} {
		require.Equal(t, route.Pins(shard), got.Reads[0].Pins.Of(shard))
	}
	require.Nil(t, PinsFor(nil, []cluster.ShardID{7}).Of(7))
}

func FuzzDecode(f *testing.F) {
	for _, m := range examples() {
		f.Add(m.Append(nil))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		for i, m := range blanks() {
			if m.Decode(b) != nil {
				continue
			}
			enc, again := m.Append(nil), blanks()[i]
			if err := again.Decode(enc); err != nil || !bytes.Equal(enc, again.Append(nil)) {
				t.Fatalf("%T changed on a second round trip: %v", m, err)
			}
		}
	})
}
