package pointzip

import (
	"bytes"
	stdgzip "compress/gzip"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/api/promjson"
)

// zip compresses text in parts of a given size.
func zip(z *Zipper, out, text []byte, part int) []byte {
	for p := range slices.Chunk(text, part) {
		out = z.Append(out, p, nil, false)
	}
	return z.Append(out, nil, nil, true)
}

func roundTrip(t *testing.T, z *Zipper, text []byte, part int) (size int) {
	zipped := zip(z, nil, text, part)
	r, err := stdgzip.NewReader(bytes.NewReader(zipped))
	require.NoError(t, err)
	got, err := io.ReadAll(r)
	require.NoError(t, err)
	require.True(t, bytes.Equal(text, got), "%q came back as %q", text, got)
	return len(zipped)
}

type sample struct {
	name  string
	text  []byte
	value parser.Value
}

func samples() []sample {
	rng := rand.New(rand.NewPCG(1, 1))
	pod := func(i int) labels.Labels {
		return labels.FromStrings("cluster", "rotterdam", "instance", fmt.Sprintf("10.%d.%d.%d:9090", i/50, rng.IntN(256), rng.IntN(256)),
			"job", fmt.Sprint("manifest-api-", i/50), "pod", fmt.Sprintf("manifest-api-%d-%05x", i/50, rng.IntN(1<<20)))
	}
	of := func(name string, v parser.Value) sample {
		var e promjson.Encoder
		e.Value(v)
		return sample{name, e.Buf, v}
	}
	panel := func(steps int, value func(series int) float64) parser.Value {
		m := make(promql.Matrix, 40)
		for i := range m {
			m[i].Metric = pod(i)
			for step := range int64(steps) {
				m[i].Floats = append(m[i].Floats, promql.FPoint{T: 1_800_000_000_000 + 15_000*step, F: value(i)})
			}
		}
		return m
	}
	rate := func(int) float64 { return 1000 * rng.Float64() }
	table := make(promql.Vector, 2000)
	for i := range table {
		table[i] = promql.Sample{Metric: pod(i), T: 1_800_000_000_123, F: rate(i)}
	}
	return []sample{
		of("rates", panel(241, rate)),
		of("day", panel(1441, rate)),
		of("whole", panel(241, func(int) float64 { return float64(rng.IntN(1e7)) })),
		of("slow", panel(241, func(int) float64 { return float64(rng.IntN(20)) / 56 })),
		of("constant", panel(241, func(i int) float64 { return float64(i+1) * (1 << 28) })),
		of("zero", panel(241, func(int) float64 { return 0 })),
		of("instant", table),
	}
}

func TestResultsComeBackAndShrink(t *testing.T) {
	z := New()
	for _, s := range samples() {
		require.Less(t, roundTrip(t, z, s.text, 128<<10), len(s.text)*3/7, s.name)
		roundTrip(t, z, s.text, len(s.text))
	}
}

// The texts are random bytes mixed with copies of earlier ones, so they have matches of every length and distance.
func TestAnyBytesComeBack(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	rng, z := rand.New(rand.NewPCG(seed, 0)), New()
	for range 200 {
		var text []byte
		for size := rng.IntN(1 << rng.IntN(18)); len(text) < size; {
			switch rng.IntN(4) {
			case 0:
				text = append(text, byte(rng.Uint32()))
			case 1:
				text = append(text, `"-./0123456789:`[rng.IntN(15)])
			case 2:
				text = append(text, '"')
			default:
				back := 1 + rng.IntN(1<<rng.IntN(17))
				for n := rng.IntN(1 << rng.IntN(10)); n > 0 && back <= len(text); n-- {
					text = append(text, text[len(text)-back])
				}
			}
		}
		roundTrip(t, z, text, 1+rng.IntN(1<<rng.IntN(20)))
	}
	roundTrip(t, z, bytes.Repeat([]byte{0xff}, 1000), 1000)
	for back := window - 2; back <= window+2; back++ {
		const twice = `"the same text at the edge of the window`
		roundTrip(t, z, slices.Concat([]byte(twice), make([]byte, back-len(twice)), []byte(twice)), 1<<20)
	}
}

func FuzzZipper(f *testing.F) {
	f.Add(samples()[0].text[:600], uint16(200))
	z := New()
	f.Fuzz(func(t *testing.T, text []byte, part uint16) { roundTrip(t, z, text, 1+int(part)) })
}

// BenchmarkZip sets the package beside a library's fastest levels, and times a client such as Grafana on each.
func BenchmarkZip(b *testing.B) {
	for _, s := range samples() {
		run := func(name string, compress func(out []byte) []byte) {
			out := compress(nil)
			b.Run(s.name+"/"+name, func(b *testing.B) {
				b.SetBytes(int64(len(s.text)))
				for b.Loop() {
					out = compress(out[:0])
				}
				b.ReportMetric(float64(len(s.text))/float64(len(out)), "ratio")
			})
			b.Run(s.name+"/"+name+"/client", func(b *testing.B) {
				b.SetBytes(int64(len(s.text)))
				for b.Loop() {
					r, _ := stdgzip.NewReader(bytes.NewReader(out))
					_, _ = io.Copy(io.Discard, r)
				}
			})
		}
		z := New()
		run("ours", func(out []byte) []byte { return zip(z, out, s.text, 128<<10) })
		for _, level := range []int{1, 2} {
			w, _ := gzip.NewWriterLevel(nil, level)
			run(fmt.Sprint("level", level), func(out []byte) []byte {
				buf := bytes.NewBuffer(out)
				w.Reset(buf)
				_, _ = w.Write(s.text)
				_ = w.Close()
				return buf.Bytes()
			})
		}
	}
}

// encodeAndZip works as a reply does, with or without the joints.
func encodeAndZip(e *promjson.Encoder, z *Zipper, out []byte, v parser.Value, joints bool) []byte {
	send := func(last bool) {
		if !joints {
			e.Joints = e.Joints[:0]
		}
		out = z.Append(out, e.Buf, e.Joints, last)
	}
	e.Reset()
	e.Spill = func([]byte) { send(false) }
	e.Value(v)
	send(true)
	return out
}

func TestAnyPointsComeBack(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	rng, z := rand.New(rand.NewPCG(seed, 0)), New()
	var e, plain promjson.Encoder
	for range 300 {
		m, start, step := make(promql.Matrix, rng.IntN(8)), rng.Int64N(1<<rng.IntN(60))-1000, 1+rng.Int64N(1<<rng.IntN(20))
		for i := range m {
			v := 0.0
			for k := range rng.Int64N(1 << rng.IntN(12)) {
				switch rng.IntN(16) {
				case 0:
					v = math.Float64frombits(rng.Uint64())
				case 1, 2:
					v = rng.Float64() * math.Pow10(rng.IntN(26)-8)
				case 3:
					v = []float64{0, math.Copysign(0, -1), 1e-6, math.Nextafter(1e-6, 0), math.Nextafter(1e-6, 1), 1 << 53, 1<<53 - 1, -1, math.NaN()}[rng.IntN(9)]
				case 4:
					continue
				}
				m[i].Floats = append(m[i].Floats, promql.FPoint{T: start + k*step, F: v})
			}
		}
		e.SpillAt = 1 << rng.IntN(18)
		r, err := stdgzip.NewReader(bytes.NewReader(encodeAndZip(&e, z, nil, m, true)))
		require.NoError(t, err)
		got, err := io.ReadAll(r)
		require.NoError(t, err)
		plain.Reset()
		plain.Value(m)
		require.True(t, bytes.Equal(plain.Buf, got))
	}
}

// BenchmarkReply times JSON and gzip together.
func BenchmarkReply(b *testing.B) {
	for _, s := range samples() {
		for _, joints := range []bool{false, true} {
			b.Run(fmt.Sprint(s.name, "/joints=", joints), func(b *testing.B) {
				e, z, out := &promjson.Encoder{SpillAt: 128 << 10}, New(), []byte(nil)
				b.SetBytes(int64(len(s.text)))
				for b.Loop() {
					out = encodeAndZip(e, z, out[:0], s.value, joints)
				}
				b.ReportMetric(float64(len(s.text))/float64(len(out)), "ratio")
			})
		}
	}
}
