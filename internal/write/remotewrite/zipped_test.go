package remotewrite

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/unzip"
)

func (r rig) sendZipped(t *testing.T, f Format, message []byte) error {
	body := bytes.NewBuffer(zstd.EncodeTo(nil, message))
	if f.Encoding == unzip.Gzip {
		body.Reset()
		w := gzip.NewWriter(body)
		must(w.Write(message))
		require.NoError(t, w.Close())
	}
	_, err := r.WriteFrom(t.Context(), f, body, route.Origin{})
	return err
}

func TestGzipAndZstdStoreWhatSnappyDoes(t *testing.T) {
	var points, huge []point
	for i := range 2000 {
		points = append(points, point{[]string{"__name__", "m", "pod", fmt.Sprint(i)}, 5, float64(i)})
		huge = append(huge, point{[]string{"__name__", "m", "pod", fmt.Sprint(i, strings.Repeat("x", 10_000))}, 5, 1.0})
	}
	bothVersions(t, func(t *testing.T, v Version, want rig) {
		must(want.send(v, encode(v, points...)))
		for _, e := range []unzip.Encoding{unzip.Gzip, unzip.Zstd} {
			f, r := Format{Version: v, Encoding: e}, smallRig(t)
			_, err := r.WriteFrom(t.Context(), f, strings.NewReader("plain"), route.Origin{})
			require.Equal(t, fault.KindInvalid, fault.KindOf(err), err)

			var refusal *Unsupported
			require.ErrorAs(t, r.sendZipped(t, f, encode(v, huge...)), &refusal)
			require.Equal(t, "snappy", refusal.Encodings)
			require.Empty(t, r.Samples())

			require.NoError(t, r.sendZipped(t, f, encode(v, points...)))
			require.Equal(t, want.Samples(), r.Samples())
			require.ErrorContains(t, r.sendZipped(t, f, encode(v, point{points[7].labels, 5, 0.5})), `pod="7"`, "the body is opened again for the labels")
		}
	})
}
