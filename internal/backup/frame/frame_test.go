package frame

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/wire"
)

// transcript is a Sink that keeps one exact line for each item.
type transcript []string

func (t *transcript) Add(s *Series) error {
	for i, at := range s.T {
		if h := s.Histogram(i); h != nil {
			*t = append(*t, fmt.Sprintln(s.Labels, at, h.CounterResetHint == histogram.GaugeType, h.Schema, h.Count, h.Sum, h.ZeroThreshold, h.ZeroCount,
				h.NegativeSpans, h.NegativeBuckets, h.PositiveSpans, h.PositiveBuckets, h.CustomValues))
		} else {
			*t = append(*t, fmt.Sprintln(s.Labels, at, math.Float64bits(s.V[i])))
		}
	}
	return nil
}

func (t *transcript) Describe(m Metadata) error {
	*t = append(*t, fmt.Sprintf("%q", m))
	return nil
}

func randomSeries(r *rand.Rand, n int) *Series {
	odd := []float64{math.Copysign(0, -1), math.NaN(), math.Float64frombits(value.StaleNaN), math.Inf(-1), 1 << 59, -1 << 59, 1 << 60, 1e300, 5e-324}
	s := &Series{Labels: labels.FromStrings("__name__", "m", "größe", fmt.Sprint(r.Int())), V: make([]float64, n)}
	kind, t := r.IntN(5), -r.Int64N(1<<61)
	for i := range n {
		t += 1 + r.Int64N(1<<r.IntN(40))
		s.T = append(s.T, t)
		s.V[i] = []float64{float64(i), float64(r.IntN(1e6)) / 1000, r.NormFloat64(), math.Float64frombits(r.Uint64()), 0}[kind]
		if r.IntN(20) == 0 {
			s.V[i] = odd[r.IntN(len(odd))]
		}
		if kind == 4 {
			s.H = append(s.H, []*histogram.FloatHistogram{nil, {}, tsdbutil.GenerateTestFloatHistogram(int64(i)).Mul(r.Float64()),
				tsdbutil.GenerateTestGaugeFloatHistogram(int64(i)), tsdbutil.GenerateTestCustomBucketsFloatHistogram(int64(i))}[r.IntN(2)*r.IntN(2)+i/20%4])
		}
	}
	return s
}

func decode(data []byte) (got transcript, err error) {
	d := NewDecoder()
	err = Each(bytes.NewReader(data), func(f Frame) error { return d.Decode(f, &got) })
	return got, err
}

func example(seed uint64, lengths ...int) (data []byte, want transcript) {
	r, e, m := rand.New(rand.NewPCG(seed, 0)), NewEncoder(), Metadata{"m", "counter", "s", "Help."}
	e.Describe(m)
	_ = want.Describe(m)
	for _, n := range lengths {
		s := randomSeries(r, n)
		e.Add(s)
		_ = want.Add(s)
	}
	return e.Finish(), want
}

func TestEverythingComesBackBitForBit(t *testing.T) {
	for seed := range uint64(20) {
		lengths := []int{1, 2, 0, 100, runLength + 1, 300}
		if seed == 0 {
			lengths = append(lengths, MaxSamples+1)
		}
		data, want := example(seed, lengths...)
		got, err := decode(data)
		require.NoError(t, err, "seed %d", seed)
		require.True(t, slices.Equal(want, got), "seed %d", seed)
	}
}

func TestEveryCutAndEveryChangedByteIsAnError(t *testing.T) {
	data, _ := example(1, 5, 5, 5)
	for i := range data {
		changed := bytes.Clone(data)
		changed[i] ^= 4
		_, err := decode(changed)
		require.Error(t, err, "byte %d", i)
		_, err = decode(data[:max(i, 1)])
		require.Error(t, err, "cut at %d", i)
	}
}

// FuzzDecode supplies the columns, since random bytes would not get past the checksum and the compression.
func FuzzDecode(f *testing.F) {
	e := NewEncoder()
	for seed := range uint64(12) {
		e.Add(randomSeries(rand.New(rand.NewPCG(seed, 0)), 50))
		f.Add(bytes.Clone(e.items), bytes.Clone(e.times), bytes.Clone(e.integers), bytes.Clone(e.bits), uint16(50))
		e.Finish()
	}
	f.Fuzz(func(t *testing.T, items, times, integers, bits []byte, samples uint16) {
		_, _ = decode(binary.LittleEndian.AppendUint32(bytes.Clone(items), wire.Checksum(items)))
		e.items, e.times, e.integers, e.bits, e.samples = bytes.Clone(items), bytes.Clone(times), bytes.Clone(integers), bytes.Clone(bits), int(samples)
		if got, err := decode(e.Finish()); err == nil && len(items) > 0 {
			require.GreaterOrEqual(t, len(got), int(samples))
		}
	})
}

func TestOnlyAFrameWithAReplicasStreamIsRefusedByEarlierReleases(t *testing.T) {
	e := NewEncoder()
	for _, c := range []struct {
		label   string
		version byte
	}{{"__tidemark_replica__", streamsVersion}, {"job", Version}} {
		s := &Series{Labels: labels.FromStrings("__name__", "m", c.label, "a"), T: []int64{1}, V: []float64{2}}
		var want transcript
		require.NoError(t, want.Add(s))
		e.Add(s)
		data := e.Finish()
		require.Equal(t, c.version, data[0])
		got, err := decode(data)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
}

func TestAFrameOfSourcesHoldsNoSamples(t *testing.T) {
	samples, want := example(1, 5)
	sources := bytes.Clone(samples[:len(samples)-4])
	sources[0] = notesVersion
	sources = binary.LittleEndian.AppendUint32(sources, wire.Checksum(sources))
	require.Zero(t, Frame(sources).Samples())
	got, err := decode(append(sources, samples...))
	require.NoError(t, err)
	require.Equal(t, want, got)
}
