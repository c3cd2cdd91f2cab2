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
