package summary

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"harborline.example/tidemark/internal/read/node/serve"
)

const (
	// spillPage is the unit of the file. Writing only whole ones never makes the kernel read.
	spillPage = 4096
	// leastSpilled bytes are worth a page, and a system call for each read.
	leastSpilled = 1024
)

var errSpillFile = fmt.Errorf("%w, since its steps cannot be read back from their file", serve.ErrSummaryLost)

// spillFile is a file for the stored steps that few reads want, and for the index by which the next process finds them. It is a
// cache of what samples give. It is safe for concurrent use. A nil spill file takes nothing.
type spillFile struct {
	file   *os.File
	limit  int64
	least  int
	used   atomic.Int64
	stamps atomic.Uint32

	// writing is held shared from reserving an extent until it is written, and exclusively to cut the file. So mu, which is
	// taken under parts' locks, is never held while the disk works.
	writing sync.RWMutex

	mu     sync.Mutex
	length int64    // of the file, after the root
	free   []extent // by place; none touch each other or the end
	end    int64
	shared map[int64]int32 // by an extent's place: its holders besides one
}

// extent is whole pages of the file, counted from the end of the root. It is written once, and is free when its last holder has
// released it. The zero value is none.
type extent struct{ at, size int64 }

// openSpillFile returns a file that counts as free, except for what claim is then given.
func openSpillFile(path string, limit int64) (*spillFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	s := &spillFile{file: file, limit: limit, least: leastSpilled, length: max(info.Size()-rootSize, 0), shared: map[int64]int32{}}
	s.stamps.Store(rand.Uint32()) // Earlier processes' slabs are still there.
	return s, nil
}

// claim holds extents that an earlier process wrote, as often as each is listed. The file must have no other.
func (s *spillFile) claim(extents []extent) {
	s.mu.Lock()
	defer s.mu.Unlock()
	slices.SortFunc(extents, func(a, b extent) int { return cmp.Compare(a.at, b.at) })
	for _, e := range extents {
		if e.at < s.end {
			s.shared[e.at]++
			continue
		}
		if e.at > s.end {
			s.free = append(s.free, extent{s.end, e.at - s.end})
		}
		s.end = e.at + e.size
		s.used.Add(e.size)
	}
}

func (s *spillFile) close() error {
	if s == nil {
		return nil
	}
	return s.file.Close()
}

func (s *spillFile) takes(size int) bool { return s != nil && size >= s.least }

// put is write for a slab, which may be too small to be worth it.
func (s *spillFile) put(b []byte) (extent, bool) {
	if !s.takes(len(b)) {
		return extent{}, false
	}
	return s.write(b)
}

// write returns an extent with b, which the caller holds, or false if there is no room. It may write to b's spare capacity.
func (s *spillFile) write(b []byte) (extent, bool) {
	b = append(b, make([]byte, -len(b)&(spillPage-1))...)
	s.writing.RLock()
	defer s.writing.RUnlock()
	e, ok := s.reserve(int64(len(b)))
	if !ok {
		return extent{}, false
	}
	if _, err := s.file.WriteAt(b, rootSize+e.at); err != nil {
		s.release(e)
		return extent{}, false
	}
	return e, true
}

func (s *spillFile) read(b []byte, at int64) error {
	if _, err := s.file.ReadAt(b, rootSize+at); err != nil {
		return fmt.Errorf("%w: %w", errSpillFile, err)
	}
	return nil
}

// reserve takes the first gap that fits, so that the file's end is the first to fall free.
func (s *spillFile) reserve(size int64) (e extent, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch i := slices.IndexFunc(s.free, func(gap extent) bool { return gap.size >= size }); {
	case i >= 0:
		gap := &s.free[i]
		e, *gap = (extent{gap.at, size}), (extent{gap.at + size, gap.size - size})
		if gap.size == 0 {
			s.free = slices.Delete(s.free, i, i+1)
		}
	case s.mayReach(s.end + size):
		e, s.end, s.length = extent{s.end, size}, s.end+size, max(s.length, s.end+size)
	default:
		return e, false
	}
	s.used.Add(size)
	return e, true
}

// mayReach keeps the file to its limit, and to a quarter of the disk's free space, which samples need more.
func (s *spillFile) mayReach(size int64) bool {
	var disk syscall.Statfs_t
	return size <= s.limit && syscall.Statfs(s.file.Name(), &disk) == nil && 4*uint64(size) <= disk.Bavail*uint64(disk.Bsize)
}

// hold adds a holder to extents that have one.
func (s *spillFile) hold(extents ...extent) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range extents {
		s.shared[e.at]++
	}
}

func (s *spillFile) release(extents ...extent) {
	for _, e := range extents {
		if e.size > 0 {
			s.releaseOne(e)
		}
	}
}

func (s *spillFile) releaseOne(e extent) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if others := s.shared[e.at]; others > 1 {
		s.shared[e.at]--
		return
	} else if others == 1 {
		delete(s.shared, e.at)
		return
	}
	s.used.Add(-e.size)
	from, _ := slices.BinarySearchFunc(s.free, e.at, func(gap extent, at int64) int { return cmp.Compare(gap.at, at) })
	to := from
	if to < len(s.free) && s.free[to].at == e.at+e.size {
		e.size = e.size + s.free[to].size
		to = to + 1
	}
	if from > 0 && s.free[from-1].at+s.free[from-1].size == e.at {
		from--
		e = extent{s.free[from].at, s.free[from].size + e.size}
	}
	if e.at+e.size < s.end {
		s.free = slices.Replace(s.free, from, to, e)
		return
	}
	s.free = s.free[:from]
	s.end = e.at
}

// trim gives the disk back the file's end, if much of that is free.
func (s *spillFile) trim() {
	if s == nil || !s.writing.TryLock() {
		return
	}
	defer s.writing.Unlock()
	s.mu.Lock()
	end, worth := s.end, s.length-s.end > s.end/4
	if worth {
		s.length = end
	}
	s.mu.Unlock()
	if worth {
		_ = s.file.Truncate(rootSize + end) // If it fails, the file is only longer than it need be.
	}
}
