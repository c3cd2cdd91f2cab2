package process

import (
	"bytes"
	"context"
	"os"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"harborline.example/tidemark/internal/pulse"
)

const (
	hugeEvery = 10 * time.Second
	hugePage  = 2 << 20
	// A pass makes at most minJoins huge pages, or one for each joinShare that the process has room for, with joinPause after each.
	minJoins, joinShare = 16, 8
	joinPause           = 5 * time.Millisecond
	// A join that is quicker than this has found a huge page there already.
	joinsAtLeast = 100 * time.Microsecond
)

// UseHugePages joins the full stretches of the heap into huge pages, until ctx ends. That saves about a twelfth of a
// node's CPU, since most of its work begins with a cold TLB (journal/memory.md). It acts where the kernel leaves the
// choice to the program, as Ubuntu's does. Advising the whole heap instead would stall allocations and fill its holes.
func UseHugePages(ctx context.Context) {
	if mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); !bytes.Contains(mode, []byte("[madvise]")) {
		return
	}
	for next := 0; pulse.Sleep(ctx, pulse.Until(hugeEvery)); {
		stretches := anonymousStretches()
		for joins, left := max(minJoins, len(stretches)/joinShare), len(stretches); joins > 0 && left > 0; left-- {
			if next++; join(stretches[next%len(stretches)]) {
				joins--
				pulse.Sleep(ctx, joinPause)
			}
		}
	}
}

// anonymousStretches returns the addresses at which a huge page could lie.
func anonymousStretches() (stretches []uintptr) {
	self, err := procfs.Self()
	if err != nil {
		return nil
	}
	maps, _ := self.ProcMaps()
	for _, m := range maps {
		for at := (m.StartAddr + hugePage - 1) &^ (hugePage - 1); m.Inode == 0 && m.Perms.Write && at+hugePage <= m.EndAddr; at += hugePage {
			stretches = append(stretches, at)
		}
	}
	return stretches
}

// join makes a huge page of a stretch that is nearly all resident, and reports whether that took any work.
func join(at uintptr) bool {
	var pages [hugePage / 4096]byte
	resident, all := 0, hugePage/os.Getpagesize()
	if _, _, errno := unix.RawSyscall(unix.SYS_MINCORE, at, hugePage, uintptr(unsafe.Pointer(&pages))); errno != 0 {
		return false
	}
	for _, page := range pages[:all] {
		resident += int(page & 1)
	}
	if resident < all-all/16 {
		return false
	}
	began := time.Now()
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, hugePage, unix.MADV_COLLAPSE) // It fails before Linux 6.1, or if memory is short.
	return time.Since(began) >= joinsAtLeast
}
