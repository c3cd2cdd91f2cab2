package remotewrite

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/golang/snappy"
	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"pgregory.net/rapid"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// hugeBatch is Prometheus' default batch, with good samples at its ends. Each series is within the limits on labels.
func hugeBatch(text func(i int) string) []point {
	points := []point{{[]string{"__name__", "up", "job", "first"}, 1, 1.0}}
	for i := range 1998 {
		points = append(points, point{[]string{"__name__", "m", "id", fmt.Sprint(i), "text", text(i)}, 1, 1.0})
	}
	return append(points, point{[]string{"__name__", "up", "job", "last"}, 1, 1.0})
}

func sameText(int) string { return strings.Repeat("x", 16_000) }

func randomText(i int) string {
	b := make([]byte, 8000)
	_, _ = rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(b)
	return fmt.Sprintf("%x", b)
}

func TestOneTargetsHugeLabelsCostNoOtherItsSamples(t *testing.T) {
	for name, c := range map[string]struct {
		v    Version
		text func(int) string
		all  bool
	}{
		"over the limit decompressed": {V1, sameText, true},
		"over it once decoded":        {V2, sameText, true},
		"over the limit on a body":    {V1, func(i int) string { return randomText(i) + randomText(i + 2000)[:380] }, true},
		"with too many symbols":       {V2, randomText, true},
		"with invalid labels":         {V1, func(i int) string { return strings.Repeat("x", max(i/1997*9<<20, 70_000)) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := smallRig(t)
			written, err := r.send(c.v, encode(c.v, hugeBatch(c.text)...))
			require.Equal(t, fault.KindLimit, fault.KindOf(err), err)
			stored := r.Samples()
			require.Len(t, stored, written.Floats)
			for _, job := range []string{"first", "last"} {
				require.Contains(t, stored, routetest.Sample{Series: fmt.Sprintf(`{__name__="up", job=%q}`, job), T: 1})
			}
			require.Equal(t, c.all, len(stored) == 2000)
			require.Equal(t, c.all, !strings.Contains(err.Error(), "but not all"), err)
		})
	}
}

// A refusal would hold up all of the sender's data, so the disk is the last resort. But 400 would lose samples.
func TestAGatewayWithNoDiskStoresAllOfAWriteOrRefusesIt(t *testing.T) {
	repetitive := func(i int) string { return strings.Repeat(fmt.Sprintf("%04d", i), 4000) }
	for name, test := range map[string]struct {
		v    Version
		text func(int) string
		want fault.Kind
	}{
		"1.0 is read straight through":   {V1, randomText, fault.KindLimit},
		"symbols that fit compressed":    {V2, repetitive, fault.KindLimit},
		"symbols that must go to a file": {V2, randomText, fault.KindRefused},
	} {
		c := routetest.New(3)
		r := rig{c, New(c.Writer(t, route.Config{Memory: 8 << 20, ScratchDir: filepath.Join(t.TempDir(), "gone")}))}
		_, err := r.send(test.v, encode(test.v, hugeBatch(test.text)...))
		require.Equal(t, test.want, fault.KindOf(err), "%s: %v", name, err)
		require.True(t, test.want == fault.KindRefused || len(r.Samples()) == 2000, name)
	}
}

func requireAllStored(t *testing.T, r rig, v Version, block []byte, samples int) {
	t.Helper()
	written, err := r.Write(t.Context(), v, bytes.NewReader(block))
	require.ErrorContains(t, err, "Its samples are stored all the same")
	require.Equal(t, samples, written.Floats)
	require.Equal(t, samples, len(r.Samples()))
}

func TestASeriesThatIsOverTheLimitByItselfIsStored(t *testing.T) {
	const n = 270_000
	var samples []byte // the same in both versions
	for i := range int64(n) {
		samples = appendField(samples, v1Sample, must((&prompb.Sample{Timestamp: 1e12 + i, Value: float64(i)}).Marshal()))
	}
	bothVersions(t, func(t *testing.T, v Version, _ rig) {
		var body []byte
		for f := (fields{data: encode(v, point{[]string{"__name__", "m"}, 1, nil})}); f.next(); {
			value := f.bytes()
			if f.tag != v2Symbol {
				value = slices.Concat(samples, value) // so its labels come last
			}
			body = appendField(body, f.tag, value)
		}
		r := smallRig(t)
		requireAllStored(t, r, v, snappy.Encode(nil, body), n)
		require.Equal(t, routetest.Value(n-1.0), r.Samples()[routetest.Sample{Series: `{__name__="m"}`, T: 1e12 + n - 1}])
	})
}

// filler is a field of 1 MiB that neither version knows.
func filler() []byte { return appendField(nil, 9<<3|delimited, make([]byte, 1<<20)) }

func TestSymbolsMayBeManyAndComeLast(t *testing.T) {
	symbols := make([]string, 400_000)
	for i := range symbols[1:] {
		symbols[i+1] = fmt.Sprintf("s%047d", i)
	}
	symbols[1] = "__name__"
	var series []writev2.TimeSeries
	for ref := uint32(len(symbols) - 1); ref > 999; ref -= 999 {
		series = append(series, writev2.TimeSeries{LabelsRefs: []uint32{1, ref}, Samples: []writev2.Sample{{Timestamp: int64(ref)}}})
	}
	first, last := must((&writev2.Request{Timeseries: series}).Marshal()), must((&writev2.Request{Symbols: symbols}).Marshal())
	r := smallRig(t)
	requireAllStored(t, r, V2, snappy.Encode(nil, slices.Concat(first, bytes.Repeat(filler(), 3), last)), len(series))
	for s := range r.Samples() {
		require.Equal(t, fmt.Sprintf(`{__name__=%q}`, symbols[s.T]), s.Series)
	}
}

func TestAWriteMayHaveAnyNumberOfPieces(t *testing.T) {
	const fillers = 530
	elements := func(p []byte) []byte {
		block := snappy.Encode(nil, p)
		return block[protowire.SizeVarint(uint64(len(p))):]
	}
	last := encode(V1, point{[]string{"__name__", "m"}, 1, 1.0})
	size := binary.AppendUvarint(nil, uint64(fillers*len(filler())+len(last)))
	requireAllStored(t, smallRig(t), V1, slices.Concat(size, bytes.Repeat(elements(filler()), fillers), elements(last)), 1)
}

func TestCompressionMayReferBackAnyDistance(t *testing.T) {
	first := encode(V1, point{[]string{"__name__", "m"}, 1, 1.0})
	body := slices.Concat(first, bytes.Repeat(filler(), 17), encode(V1, point{[]string{"__name__", "n"}, 1, 1.0}))
	elements := snappy.Encode(nil, body)[protowire.SizeVarint(uint64(len(body))):]
	again := binary.LittleEndian.AppendUint32([]byte{byte(len(first)-1)<<2 | 3}, uint32(len(body)))
	written, err := smallRig(t).Write(t.Context(), V1, bytes.NewReader(slices.Concat(binary.AppendUvarint(nil, uint64(len(body)+len(first))), elements, again)))
	require.ErrorContains(t, err, "Its samples are stored all the same")
	require.Equal(t, 3, written.Floats)
}

// The slow twin of a write in pieces is the same write within the limits.
func TestPiecesStoreWhatTheWholeWould(t *testing.T) {
	texts := rapid.SampledFrom([]string{"", "a", "b", "\xff", strings.Repeat("y", route.MaxValueBytes), strings.Repeat("y", 5*route.MaxValueBytes)})
	values := rapid.SampledFrom([]any{1.0, 2.0, nil, []string{"trace_id", "abc"}, []string{"b", "a"}, tsdbutil.GenerateTestHistogram(2)})
	bothVersions(t, func(t *testing.T, v Version, _ rig) {
		suite.Check(t, func(rt *rapid.T) {
			var points []point
			for at := range rapid.Int64Range(0, 12).Draw(rt, "points") {
				points = append(points, point{[]string{"__name__", texts.Draw(rt, "name"), texts.Draw(rt, "label"), texts.Draw(rt, "value")}, at, values.Draw(rt, "v")})
			}
			whole, cut, block := newRig(t), newRig(t), snappy.Encode(nil, encode(v, points...))
			want, rejected := whole.Write(t.Context(), v, bytes.NewReader(block))
			s := splitter{Receiver: cut.Receiver, version: v, since: cut.writer.Arrived(), limit: 1 << 20}
			require.NoError(rt, s.run(t.Context(), bytes.NewReader(block)))
			require.Equal(rt, want, s.written)
			require.True(rt, rejected == nil || s.lost != nil)
			require.Equal(rt, whole.Samples(), cut.Samples())
			require.Equal(rt, whole.Exemplars(), cut.Exemplars())
			require.Subset(rt, whole.Metadata(), cut.Metadata())
			require.True(rt, rejected != nil || s.lost != nil || len(whole.Metadata()) == len(cut.Metadata()))
		})
	})
}

func TestAWriteInPiecesThatFailsIsToBeSentAgain(t *testing.T) {
	body := snappy.Encode(nil, encode(V1, hugeBatch(sameText)...))
	_, err := smallRig(t).Write(t.Context(), V1, io.MultiReader(bytes.NewReader(body[:len(body)/2]), iotest.ErrReader(errors.New("reset"))))
	require.Equal(t, fault.KindRefused, fault.KindOf(err), err)

	bubble.Test(t, func(t *testing.T) {
		r := smallRig(t)
		r.Before = func(context.Context, string) error { return errors.New("down") }
		_, err := r.Write(t.Context(), V1, bytes.NewReader(body))
		require.Equal(t, fault.KindRefused, fault.KindOf(err), err)
	})
}

func FuzzUnsnapper(f *testing.F) {
	for i, text := range []string{"", "a", strings.Repeat("abc", 500), randomText(1)[:300], strings.Repeat(randomText(2)[:70]+"aaaaaaaaaaaaaaaa", 40), strings.Repeat(randomText(3), 5)} {
		f.Add(s2.EncodeSnappy(nil, []byte(text)), uint16(97+i/5*20_000))
	}
	writer := newRig(f).writer
	f.Fuzz(func(t *testing.T, block []byte, memory uint16) {
		if size, err := s2.DecodedLen(block); err != nil || size > 1<<20 {
			return
		}
		unsnap := func(src io.Reader) ([]byte, error) {
			file := writer.Scratch()
			defer file.Close()
			tape, err := newTape(t.Context(), src, file, int(memory))
			require.NoError(t, err)
			return tape.appendTo(nil, 0, tape.whole().to)
		}
		got, err := unsnap(bytes.NewReader(block))
		if want, refused := s2.Decode(nil, block); refused == nil && err == nil {
			require.Equal(t, string(want), string(got))
		}
		many := bytes.Repeat(block, 30)
		got, err = unsnap(iotest.OneByteReader(bytes.NewReader(s2.EncodeSnappy(nil, many))))
		require.NoError(t, err)
		require.Equal(t, string(many), string(got))
	})
}
