package remotewrite

import (
	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/write/route"
)

// SeriesFloatsField is Tidemark's own field of a series in remote write 2.0. It holds batch.AppendSeriesFloats, and counts only in a
// load of history. Gateways know it from level.Grown on.
const SeriesFloatsField = 960

const v2SeriesFloats = SeriesFloatsField<<3 | delimited

// addSeriesFloats returns false if the field is malformed.
func (m *message) addSeriesFloats(req *route.Request, data []byte) (ok bool) {
	m.floats, ok = batch.ReadSeriesFloats(m.floats[:0], data)
	if ok {
		req.Floats(m.floats)
	}
	return ok
}
