package batch

// MaxSeriesFloats is the most that AppendSeriesFloats may be given.
const MaxSeriesFloats = 4096

// AppendSeriesFloats appends some floats of one series as the float records of the ref 0. A load sends them so, in a third of the
// bytes and of the time that remote write's samples take.
func AppendSeriesFloats(dst []byte, times []int64, values []float64) []byte {
	w := floatWriter{data: dst}
	values = values[:len(times)]
	for i, t := range times {
		w.add(0, t, values[i])
	}
	return w.data
}

// ReadSeriesFloats appends the floats that AppendSeriesFloats has encoded. Their refs mean nothing.
func ReadSeriesFloats(dst []Float, data []byte) (_ []Float, ok bool) {
	const longestRecord = 2 + 8 + 8
	if len(data) > MaxSeriesFloats*longestRecord {
		return dst, false
	}
	b := Batch{Floats: dst}
	n, err := readFloats(data, 0, &b)
	return b.Floats, err == nil && n <= MaxSeriesFloats
}
