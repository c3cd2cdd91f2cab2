package batch

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/wire"
)

func TestFloatsKeepEveryBit(t *testing.T) {
	values := rapid.OneOf(rapid.Map(rapid.Uint64(), math.Float64frombits), rapid.Map(rapid.Int64(), func(i int64) float64 { return float64(i) }),
		rapid.SampledFrom([]float64{math.Copysign(0, -1), math.Float64frombits(value.StaleNaN), math.Inf(1), 1 << 53, 1<<53 - 1}))
	suite.Check(t, func(t *rapid.T) {
		var b Builder
		want := make([]Float, rapid.IntRange(0, 40).Draw(t, "n"))
		for i := range want {
			ref := MakeRef(rapid.Uint32().Draw(t, "slot"), rapid.Uint32Max(ProvisionalGen-1).Draw(t, "gen"))
			want[i] = Float{ref, rapid.Int64().Draw(t, "t"), values.Draw(t, "v")}
			b.Float(want[i].Ref, want[i].T, want[i].V)
		}
		var got Batch
		require.NoError(t, got.Decode(b.Append(nil)))
		require.Len(t, got.Floats, len(want))
		for i, s := range got.Floats {
			require.Equal(t, []any{want[i].Ref, want[i].T, math.Float64bits(want[i].V)}, []any{s.Ref, s.T, math.Float64bits(s.V)})
		}
	})
}

func example() (Batch, []byte) {
	var b Builder
	b.Float(1, 1, 1)
	b.Reset()
	lset := labels.FromStrings("__name__", "m", "a", "é")
	ref := b.Define(lset)
	want := Batch{
		Defines: []labels.Labels{lset},
		Floats:  []Float{{ref, 1000, 1.5}, {MakeRef(7, 2), -5, 3}},
		Histograms: []Histogram{
			{Ref: ref, T: 1, H: tsdbutil.GenerateTestHistogram(3)},
			{Ref: 9, T: 2, FH: tsdbutil.GenerateTestGaugeFloatHistogram(4)},
			{Ref: 9, T: 3, H: tsdbutil.GenerateTestCustomBucketsHistogram(5)},
		},
		Metadata: []Metadata{{"m", metadata.Metadata{Type: "gauge", Unit: "bytes", Help: "Size."}}},
	}
	for _, s := range want.Floats {
		b.Float(s.Ref, s.T, s.V)
	}
	for _, s := range want.Histograms {
		b.Histogram(s.Ref, s.T, s.H, s.FH)
	}
	b.Metadata("m", want.Metadata[0].Metadata)
	return want, b.Append(nil)
}

func TestEntryRoundTrip(t *testing.T) {
	want, entry := example()
	var got Batch
	require.NoError(t, got.Decode(entry))
	require.Equal(t, want, got)
	for n := range entry {
		require.Error(t, got.Decode(entry[:n]), "cut at %d", n)
	}
	require.NoError(t, got.Decode(Sweep(-42)))
	require.True(t, got.Sweep)
	require.EqualValues(t, -42, got.Floor)
	require.Empty(t, got.Floats)
}

func TestUndefinedProvisionalRefIsMalformed(t *testing.T) {
	var b Builder
	b.Float(b.Define(labels.FromStrings("__name__", "m"))+1, 0, 0)
	_, err := Check(b.Append(nil))
	require.ErrorIs(t, err, wire.ErrMalformed)
}

var exampleReply = Reply{
	{Status: Committed, Result: Result{Refs: []Ref{MakeRef(1, 2)}, Rejects: []Reject{{3, true, Conflict}}}},
	{Status: Committed, Result: Result{Fenced: true, Fence: 9}},
	{Status: Committed, Result: Result{Unlisted: true}},
	{Status: NotPrimary},
	{Status: Refused, Cause: "disk full"},
}

func TestMessagesRoundTrip(t *testing.T) {
	want, frame := Frame{{3, []byte("a"), 0, 0}, {1000, []byte("bc"), 77, 5}}, Frame{}
	require.NoError(t, frame.Decode(want.Append(nil)))
	require.Equal(t, want, frame)
	var reply Reply
	require.NoError(t, reply.Decode(exampleReply.Append(nil)))
	require.Equal(t, exampleReply, reply)
}

func FuzzDecode(f *testing.F) {
	_, entry := example()
	for _, seed := range [][]byte{entry, Sweep(1), Frame{{1, entry, 2, 3}}.Append(nil), exampleReply.Append(nil), Relay{"n", entry}.Append(nil)} {
		f.Add(seed)
	}
	f.Add(Stamp{1, 2, 3}.Append(nil, entry))
	f.Add((&Keys{Lookup: &Lookup{1, SeriesKey{2, 3}}}).Append(nil))
	f.Add(siblingsHistory(3, 4))
	f.Add([]byte{version, kindFloats, 12, 2, 1, 2, 0, 6, 2, 0xc0 | 17, 0x40 | 51, 0x65, 0, 44, 3})
	f.Add((&Upkeep{1, true, 2, SlotRange{7, 9}, []Ending{{3, 4}}, []Ending{{5, 6}}, Listed}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var relay, again Relay
		if relay.Decode(data) == nil {
			require.NoError(t, again.Decode(relay.Append(nil)))
			require.Equal(t, []any{relay.To, string(relay.Frame)}, []any{again.To, string(again.Frame)})
		}
		var b Batch
		defines, err := Check(data)
		require.Equal(t, err == nil, b.Decode(data) == nil)
		if err == nil {
			require.Len(t, b.Defines, defines)
			requireSameWhenLazy(t, data, &b)
		}
		_, _ = DecodeLookupAnswer(data)
		_, _, _ = new(Frame).Decode(data), new(Reply).Decode(data), new(Result).Decode(data)
	})
}
