//go:build !amd64 && !arm64

package lane

import "unsafe"

// Prefetch does nothing on this kind of processor.
func Prefetch([]unsafe.Pointer) {}
