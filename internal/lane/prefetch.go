//go:build amd64 || arm64

package lane

// Prefetch asks the processor to bring the memory at each address into its cache, and does not wait for it. Any address will do.
// They are no pointers, since a list of those costs more while the collector runs.
//
//go:noescape
func Prefetch(addresses []uintptr)

// PrefetchAll is Prefetch for each cache line of some bytes.
//
//go:noescape
func PrefetchAll(bytes []byte)
