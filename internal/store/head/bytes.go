package head

import "unsafe"

// StripBytes returns about what so many series take of the arena before they have samples.
func (a *Arena) StripBytes(series int) int64 {
	const (
		openEntry = 14 // of strips.open, which is two thirds full
		perStrip  = int(unsafe.Sizeof(strip{})+unsafe.Sizeof(Table{})) + padding
	)
	scattered := cap(a.scattered) * int(unsafe.Sizeof(a.scattered[0]))
	return int64(cap(a.all)*perStrip + len(a.open)*openEntry + scattered + series*trackSize)
}
