package route

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePage = 2 << 20

// preferHugePages spares random look-ups a page table walk each. It is advice, so
// its failure changes nothing.
func preferHugePages(slots []slot) {
	size := len(slots) * int(unsafe.Sizeof(slot{}))
	if size < hugePage {
		return
	}
	start := unsafe.Pointer(unsafe.SliceData(slots))
	toPage := int(-uintptr(start) % uintptr(os.Getpagesize()))
	_ = unix.Madvise(unsafe.Slice((*byte)(start), size)[toPage:], unix.MADV_HUGEPAGE)
}
