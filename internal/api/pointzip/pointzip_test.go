package pointzip

import (
	"bytes"
	stdgzip "compress/gzip"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/api/promjson"
	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/suite"
)

// zip compresses text in parts of a given size.
func zip(z *Zipper, out, text []byte, part int) []byte {
	var s Stream
	z.Reset()
	out = s.Begin(out)
	for p := range slices.Chunk(text, part) {
		s.Add(p)
		out = z.Append(out, p)
	}
	return s.End(out)
}

func roundTrip(t *testing.T, z *Zipper, text []byte, part int) (size int) {
	twin := *z
	twin.fitted = new(book)
	zipped := zip(z, nil, text, part)
	if lane.Vector {
		lane.Vector = false
		want := zip(&twin, nil, text, part)
		lane.Vector = true
		require.True(t, bytes.Equal(want, zipped), "the assembly differs from its twin")
	}
	r, err := stdgzip.NewReader(bytes.NewReader(zipped))
	require.NoError(t, err)
	got, err := io.ReadAll(r)
	require.NoError(t, err)
	require.True(t, bytes.Equal(text, got), "%q came back as %q", text, got)
	return len(zipped)
}

type sample struct {
	name string
	text []byte
}

func samples() []sample {
	rng := rand.New(rand.NewPCG(1, 1))
	pod := func(i int) labels.Labels {
		return labels.FromStrings("cluster", "rotterdam", "instance", fmt.Sprintf("10.%d.%d.%d:9090", i/50, rng.IntN(256), rng.IntN(256)),
			"job", fmt.Sprint("manifest-api-", i/50), "pod", fmt.Sprintf("manifest-api-%d-%05x", i/50, rng.IntN(1<<20)))
	}
	encode := func(v parser.Value) []byte {
		var e promjson.Encoder
		e.Value(v)
		return e.Buf
	}
	panel := func(steps int, value func(series int) float64) []byte {
		m := make(promql.Matrix, 40)
		for i := range m {
			m[i].Metric = pod(i)
			for step := range int64(steps) {
				m[i].Floats = append(m[i].Floats, promql.FPoint{T: 1_800_000_000_000 + 15_000*step, F: value(i)})
			}
		}
		return encode(m)
	}
	rate := func(int) float64 { return 1000 * rng.Float64() }
	table := make(promql.Vector, 2000)
	for i := range table {
		table[i] = promql.Sample{Metric: pod(i), T: 1_800_000_000_123, F: rate(i)}
	}
	return []sample{
		{"rates", panel(241, rate)},
		{"day", panel(1441, rate)},
		{"whole", panel(241, func(int) float64 { return float64(rng.IntN(1e7)) })},
		{"slow", panel(241, func(int) float64 { return float64(rng.IntN(20)) / 56 })},
		{"constant", panel(241, func(i int) float64 { return float64(i+1) * (1 << 28) })},
		{"zero", panel(241, func(int) float64 { return 0 })},
		{"instant", encode(table)},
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
	rng, z := suite.Rand(t), New()
	for range 200 {
		var text []byte
		for size := rng.IntN(1 << rng.IntN(18)); len(text) < size; {
			switch rng.IntN(4) {
			case 0:
				text = append(text, byte(rng.Uint32()))
			case 1:
				text = append(text, `"-./0123456789:`[rng.IntN(15)])
			case 2:
				for range rng.IntN(2) * rng.IntN(30) {
					text = append(text, "0.9"[rng.IntN(3)])
				}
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
