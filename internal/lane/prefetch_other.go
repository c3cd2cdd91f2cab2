//go:build !amd64 && !arm64

package lane

// Prefetch does nothing on this kind of processor.
func Prefetch([]uintptr) {}

// PrefetchAll does nothing either.
func PrefetchAll([]byte) {}
