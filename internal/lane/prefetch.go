//go:build amd64 || arm64

package lane

import "unsafe"

// Prefetch asks the processor to bring the memory at each address into its cache, and does not wait for it. Any address will do.
//
//go:noescape
func Prefetch(addresses []unsafe.Pointer)
