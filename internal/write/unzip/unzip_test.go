package unzip

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
)

// zipped writes each part as a frame or member of its own. A flush keeps zstd from stating the length.
func zipped(e Encoding, flush bool, parts ...[]byte) []byte {
	var out bytes.Buffer
	for _, part := range parts {
		var w interface {
			io.WriteCloser
			Flush() error
		} = gzip.NewWriter(&out)
		if e == Zstd {
			w, _ = zstd.NewWriter(&out)
		}
		_, _ = w.Write(part)
		if flush {
			_ = w.Flush()
		}
		_ = w.Close()
	}
	return out.Bytes()
}

func TestABodyComesWholeIntoReservedMemoryOrIsRefused(t *testing.T) {
	var varied []byte
	for i := range 50_000 {
		varied = fmt.Append(varied, "pod=", i*i)
	}
	d := NewDecoder()
	for _, e := range []Encoding{Gzip, Zstd} {
		for _, flush := range []bool{false, true} {
			for _, parts := range [][][]byte{{varied[:50]}, {varied}, {make([]byte, 1<<20)}, {varied[:9], varied, varied[:9]}} {
				want, body := bytes.Join(parts, nil), zipped(e, flush, parts...)
				reserved := 0
				reserve := func(n int) error {
					reserved = n
					return nil
				}
				for _, limit := range []int{len(want), 32 << 20} {
					got, err := d.Decode(e, nil, body, limit, reserve)
					require.NoError(t, err)
					require.True(t, bytes.Equal(want, got))
					require.True(t, len(want) <= reserved && reserved <= limit, reserved)
				}

				_, err := d.Decode(e, nil, body, len(want)-1, reserve)
				require.Equal(t, fault.KindLimit, fault.KindOf(err), err)
				_, err = d.Decode(e, nil, body[:len(body)-5], 32<<20, reserve)
				require.Equal(t, fault.KindInvalid, fault.KindOf(err), err)
				_, err = d.Decode(e, nil, body, len(want), func(int) error { return io.ErrShortBuffer })
				require.ErrorIs(t, err, io.ErrShortBuffer)
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(zipped(Gzip, false, []byte("samples")))
	f.Add(zipped(Zstd, true, []byte("samples")))
	d := NewDecoder()
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, e := range []Encoding{Gzip, Zstd} {
			plain, _ := d.Decode(e, nil, body, 1<<16, func(int) error { return nil })
			require.LessOrEqual(t, len(plain), 1<<16)
		}
	})
}
