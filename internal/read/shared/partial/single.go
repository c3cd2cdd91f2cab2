package partial

import (
	"github.com/prometheus/prometheus/model/histogram"

	"harborline.example/tidemark/internal/wire"
)

// AppendHistogram appends one histogram after its length, bit for bit as a table holds it.
func AppendHistogram(b []byte, h *histogram.FloatHistogram) []byte {
	return wire.AppendBytes(b, appendHistogram(nil, h))
}

// ReadHistogram decodes what AppendHistogram wrote.
func ReadHistogram(r *wire.Reader) *histogram.FloatHistogram {
	d := decoder{b: r.Bytes()}
	h := d.histogram()
	if d.failed || d.at != len(d.b) {
		r.Failf("a damaged histogram")
	}
	return h
}
