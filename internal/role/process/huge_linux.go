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
	// A process with less writable memory gains nothing that could be measured.
	leastHugeHeap = 512 << 20
	// A pass joins at most one in joinShare of the stretches, with a pause after each. A join can take 10 ms on a virtual machine, so
	// the pause is pauseTimes as long as the join, and at least joinPause.
	joinShare  = 8
	joinPause  = 5 * time.Millisecond
	pauseTimes = 16
	// A stretch that has been split again holds garbage, whose pages the runtime keeps giving back. It is joined only this often.
	rejoinEvery = 2 * time.Hour
	// A join that is quicker than this has found a huge page there already.
	leastJoin = 100 * time.Microsecond
)

// UseHugePages joins the full stretches of a large heap into huge pages, until ctx ends. A write or a read touches a few bytes on
// each of many pages, and so mostly waits for the processor to find those. journal/strips.md has the figures.
//
// It acts where the kernel leaves the choice to the program, as Ubuntu's does. Advising the whole heap would stall allocations, and
// fill the holes that the runtime has given back.
func UseHugePages(ctx context.Context) {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if !bytes.Contains(mode, []byte("[madvise]")) {
		return
	}
	next := 0 // A pass goes on where the last has stopped.
	joined := joinTimes{}
	for pulse.Sleep(ctx, pulse.Until(hugeEvery)) {
		stretches := anonymousStretches()
		if len(stretches) < leastHugeHeap/hugePage {
			continue
		}
		joins := 0
		for left := len(stretches); left > 0 && joins < len(stretches)/joinShare; left-- {
			next = (next + 1) % len(stretches)
			began := time.Now()
			if !joined.joinIfDue(stretches[next], began, join) {
				continue
			}
			joins++
			if !pulse.Sleep(ctx, max(joinPause, pauseTimes*time.Since(began))) {
				return
			}
		}
	}
}

// joinTimes has when each stretch was last joined.
type joinTimes map[uintptr]time.Time

// joinIfDue reports whether it has joined a stretch, with a function such as join.
func (joined joinTimes) joinIfDue(at uintptr, now time.Time, join func(uintptr) bool) bool {
	if last, ok := joined[at]; ok && now.Sub(last) < rejoinEvery {
		return false
	}
	if !isFull(at) || !join(at) {
		return false
	}
	joined[at] = now
	return true
}

// anonymousStretches returns the addresses at which a huge page could lie.
func anonymousStretches() (stretches []uintptr) {
	self, err := procfs.Self()
	if err != nil {
		return nil
	}
	maps, _ := self.ProcMaps()
	for _, m := range maps {
		if m.Inode != 0 || !m.Perms.Write {
			continue
		}
		for at := (m.StartAddr + hugePage - 1) &^ (hugePage - 1); at+hugePage <= m.EndAddr; at += hugePage {
			stretches = append(stretches, at)
		}
	}
	return stretches
}

// isFull reports whether a stretch is so nearly all resident that a huge page would take little more memory.
func isFull(at uintptr) bool {
	var pages [hugePage / 4096]byte
	_, _, errno := unix.RawSyscall(unix.SYS_MINCORE, at, hugePage, uintptr(unsafe.Pointer(&pages)))
	if errno != 0 {
		return false
	}
	resident, all := 0, hugePage/os.Getpagesize()
	for _, page := range pages[:all] {
		resident += int(page & 1)
	}
	return resident >= all-all/16
}

// join makes a huge page of a stretch, and reports whether that took any work. It fails before Linux 6.1, or if memory is short.
func join(at uintptr) bool {
	began := time.Now()
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, hugePage, unix.MADV_COLLAPSE)
	return time.Since(began) >= leastJoin
}
