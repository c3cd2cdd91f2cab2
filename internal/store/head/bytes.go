package head

import "unsafe"

// StripBytes returns about what so many series take of the arena before they have samples.
func (a *Arena) StripBytes(series int) int64 {
	const (
		openEntry = 14 // of strips.open, which is two thirds full
		perStrip  = int(unsafe.Sizeof(strip{})+unsafe.Sizeof(Table{})) + padding
	)
	scattered := int(a.scattered.Bytes())
	return int64(int(a.all.Cap())*perStrip + len(a.open)*openEntry + scattered + series*trackSize)
}

// SampleBytes returns what the tables take beyond StripBytes, with their room to grow. A checkpoint frees that.
func (a *Arena) SampleBytes(series int) int64 {
	bytes := max(a.current.tableBytes()-int64(int(a.all.Len())*padding+series*trackSize), 0)
	if a.frozen != nil {
		bytes += a.frozen.tableBytes() + a.frozen.tables.Bytes()
	}
	return bytes
}

func (g *generation) tableBytes() int64 {
	return int64(g.bytes + cap(g.splits)*int(unsafe.Sizeof(Table{})))
}
