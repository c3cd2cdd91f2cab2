package remotewrite

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"github.com/golang/snappy"
	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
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

func TestAGatewayWithNoDiskForSymbolsStoresTheRest(t *testing.T) {
	c := routetest.New(3)
	r := rig{c, New(c.Writer(t, route.Config{Memory: 8 << 20, ScratchDir: filepath.Join(t.TempDir(), "gone")}))}
	_, err := r.send(V2, encode(V2, hugeBatch(randomText)...))
	require.Equal(t, fault.KindLimit, fault.KindOf(err), err)
	require.Contains(t, r.Samples(), routetest.Sample{Series: `{__name__="up", job="last"}`, T: 1})
}

func TestAWriteInPiecesThatFailsIsToBeSentAgain(t *testing.T) {
	body := snappy.Encode(nil, encode(V1, hugeBatch(sameText)...))
	_, err := smallRig(t).Write(t.Context(), V1, io.MultiReader(bytes.NewReader(body[:len(body)/2]), iotest.ErrReader(errors.New("reset"))))
	require.Equal(t, fault.KindRefused, fault.KindOf(err), err)

	synctest.Test(t, func(t *testing.T) {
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
	f.Fuzz(func(t *testing.T, block []byte, window uint16) {
		if size, err := s2.DecodedLen(block); err != nil || size > 1<<20 {
			return
		}
		u, err := newUnsnapper(bytes.NewReader(block), int(window))
		require.NoError(t, err)
		got, err := io.ReadAll(u)
		if want, refused := s2.Decode(nil, block); refused == nil && err == nil {
			require.Equal(t, string(want), string(got))
		}
		u, _ = newUnsnapper(bytes.NewReader(s2.EncodeSnappy(nil, block)), len(block))
		got, err = io.ReadAll(iotest.OneByteReader(u))
		require.NoError(t, err)
		require.Equal(t, string(block), string(got))
	})
}
