package process

import (
	"bytes"
	"context"
	"os"
	"slices"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"harborline.example/tidemark/internal/pulse"
)

// A stretch is an aligned 2 MiB of the heap, and is full if nearly all of it is resident. To join a stretch is to have the kernel
// turn it into one huge page, which takes one entry in the processor's TLB and not 512.

const (
	hugeEvery = 10 * time.Second
	hugePage  = 2 << 20
	// A process with less memory in full stretches gains nothing that could be measured.
	leastHugeHeap = 512 << 20
	// A pass joins at most one in joinShare of the stretches, with a pause after each. A join can take 10 ms on a virtual machine, so
	// the pause is pauseTimes as long as the join, and at least joinPause.
	joinShare  = 8
	joinPause  = 5 * time.Millisecond
	pauseTimes = 16
	// A join that is quicker than this has found a huge page there already.
	leastJoin = 100 * time.Microsecond
	// The runtime splits a huge page to give back a part of it. Short-lived buffers would have their stretches joined again and
	// again, so the wait after a stretch's join doubles from firstBackoff to maxBackoff.
	firstBackoff, maxBackoff = 2 * time.Minute, 30 * time.Minute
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
	joined := backoffs{}
	next := 0 // A pass goes on about where the last has stopped.
	for pulse.Sleep(ctx, pulse.Until(hugeEvery)) {
		stretches := fullStretches()
		joins := 0
		for left := len(stretches); left > 0 && joins < len(stretches)/joinShare; left-- {
			next = (next + 1) % len(stretches)
			at, began := stretches[next], time.Now()
			if !joined.isDue(at, began) || !isFull(at) || !join(at) {
				continue
			}
			joined.note(at, began)
			joins++
			if !pulse.Sleep(ctx, max(joinPause, pauseTimes*time.Since(began))) {
				return
			}
		}
	}
}

// backoffs has the stretches that have been joined, by address.
type backoffs map[uintptr]backoff

type backoff struct {
	joined time.Time
	wait   time.Duration
}

func (b backoffs) isDue(at uintptr, now time.Time) bool { return now.Sub(b[at].joined) >= b[at].wait }

func (b backoffs) note(at uintptr, joined time.Time) {
	b[at] = backoff{joined, min(max(2*b[at].wait, firstBackoff), maxBackoff)}
}

// fullStretches returns none unless they add up to leastHugeHeap.
func fullStretches() []uintptr {
	const least = leastHugeHeap / hugePage
	stretches := anonymousStretches()
	if len(stretches) >= least {
		stretches = slices.DeleteFunc(stretches, func(at uintptr) bool { return !isFull(at) })
	}
	if len(stretches) < least {
		return nil
	}
	return stretches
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
