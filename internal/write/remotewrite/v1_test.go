package remotewrite

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
)

func TestUsualLabelsAreCutAsTheyWouldBeDecoded(t *testing.T) {
	series, err := (&prompb.TimeSeries{
		Labels:  []prompb.Label{{Name: "__name__", Value: "up"}, {Name: "a", Value: "b"}, {Name: "long", Value: strings.Repeat("x", 130)}},
		Samples: []prompb.Sample{{Value: 1, Timestamp: 1}},
	}).Marshal()
	require.NoError(t, err)
	cut, _ := cutUsualLabels(nil, series)
	require.Len(t, cut, 2)

	compare := func(series []byte) {
		want, wantErr := labelsV1(nil, series)
		got, err := labelsV1(cutUsualLabels(nil, series))
		if (err == nil) != (wantErr == nil) || !slices.Equal(want, got) {
			t.Fatalf("%x gives %q (%v), and not %q (%v)", series, got, err, want, wantErr)
		}
	}
	for at, was := range series {
		compare(series[:at:at])
		for damage := range 256 {
			series[at] = byte(damage)
			compare(series)
		}
		series[at] = was
	}
}

func TestAUsualSampleIsReadAsAnyOther(t *testing.T) {
	for _, v := range []float64{0, 1.5} {
		sample := must((&prompb.Sample{Value: v, Timestamp: 1_700_000_123_456}).Marshal())
		_, _, ok := usualSample(sample)
		require.True(t, ok)
		for at, was := range sample {
			for damage := range 256 {
				sample[at] = byte(damage)
				if gotT, gotV, ok := usualSample(sample); ok {
					wantT, wantV, ok := anySample(sample)
					require.Equal(t, []any{wantT, math.Float64bits(wantV), ok}, []any{gotT, math.Float64bits(gotV), true})
				}
			}
			sample[at] = was
		}
	}
}

// A field of a later protocol keeps a series off the quick path.
func TestAUsualSeriesIsDecodedAsAnyOther(t *testing.T) {
	quick, slow := newRig(t), newRig(t)
	for scrape := range int64(4) {
		var usual, extended []byte
		for i, at := range []int64{1.7e12, 4e12, 1.7e12, 1.7e12, 5, 4e12} { // The late ones are rejected.
			lset := []prompb.Label{{Name: "__name__", Value: "m"}, {Name: "pod", Value: strings.Repeat("x", 1+22*i)}}
			series := must((&prompb.TimeSeries{Labels: lset, Samples: []prompb.Sample{{Value: float64(i), Timestamp: at + scrape}}}).Marshal())
			usual = protowire.AppendBytes(append(usual, v1Series), series)
			extended = protowire.AppendBytes(append(extended, v1Series), append(series, 15<<3|varint, 0))
		}
		if scrape == 3 { // Both paths must also give the same keys.
			usual, extended = extended, usual
		}
		want, wantErr := slow.send(V1, extended)
		got, err := quick.send(V1, usual)
		require.EqualError(t, err, wantErr.Error())
		require.Equal(t, want, got)
	}
	require.Len(t, quick.Samples(), 16)
	require.Equal(t, slow.Samples(), quick.Samples())
	require.Equal(t, 4, quick.Counts().Defines)
}
