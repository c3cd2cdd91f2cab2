package wire

import "unsafe"

// Oversized reports whether a buffer is large and its last use needed little of it. A pool that is in constant use never
// lets go of anything, so without this test it would keep the memory of its largest burst for ever.
func Oversized[T any](buf []T) bool {
	const small = 256 << 10
	var item T
	return cap(buf) > 8*len(buf) && uintptr(cap(buf))*unsafe.Sizeof(item) > small
}

// Reuse empties a buffer, and gives up its memory if it is Oversized.
func Reuse[T any](buf []T) []T {
	if Oversized(buf) {
		return nil
	}
	return buf[:0]
}
