package shardfile

import (
	"sync"
	"unsafe"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/head"
)

// IndexedFiles is how many of a shard's newest files have a stripIndex. Dashboards and rules read those again and again.
const IndexedFiles = 6

// StripIndex remembers where reads have found live strips in one file, so that later reads need neither a search nor the
// series' keys. It never goes out of date: a file does not change, and a lane of a strip never names another series.
type StripIndex struct {
	mu    sync.RWMutex
	pages []*[indexPageLen]StripEntry // by strip number; nil until one of the page's strips is read
}

const indexPageLen = 128

// StripEntry tells of some lanes of one strip. The zero value tells of none.
type StripEntry struct {
	serial uint32
	At     uint32 // the offset of the strip that has the present lanes, each in its own lane, or of the record of just one
	// The file has no sample of the absent lanes.
	Present, Absent lane.Mask
}

// Settles reports whether e is enough to read some lanes, given the key of the first.
func (e *StripEntry) Settles(lanes lane.Mask) bool {
	if lanes&^(e.Present|e.Absent) != 0 {
		return false
	}
	return lanes&e.Present == 0 || e.Present.Has(lanes.First())
}

// GetLocked returns the zero value for a strip that is not known.
func (x *StripIndex) GetLocked(id head.StripID) StripEntry {
	if page := int(id.Number / indexPageLen); page < len(x.pages) && x.pages[page] != nil {
		if e := x.pages[page][id.Number%indexPageLen]; e.serial == id.Serial {
			return e
		}
	}
	return StripEntry{}
}

// AddressLocked returns what to prefetch for GetLocked, if anything.
func (x *StripIndex) AddressLocked(id head.StripID) (uintptr, bool) {
	page := int(id.Number / indexPageLen)
	if page >= len(x.pages) {
		return 0, false
	}
	return uintptr(unsafe.Pointer(x.pages[page])) + uintptr(id.Number%indexPageLen)*unsafe.Sizeof(StripEntry{}), true
}

// RLock must be held for the methods that are named Locked.
func (x *StripIndex) RLock() { x.mu.RLock() }

// RUnlock undoes RLock.
func (x *StripIndex) RUnlock() { x.mu.RUnlock() }

// Add joins e to what is known of a strip.
func (x *StripIndex) Add(id head.StripID, e StripEntry) {
	x.mu.Lock()
	defer x.mu.Unlock()
	known := x.GetLocked(id)
	e.serial = id.Serial
	e.Absent |= known.Absent
	if e.Present == 0 || e.At == known.At {
		e.At = known.At
		e.Present |= known.Present
	}

	page := int(id.Number / indexPageLen)
	for len(x.pages) <= page {
		x.pages = append(x.pages, nil)
	}
	if x.pages[page] == nil {
		x.pages[page] = new([indexPageLen]StripEntry)
	}
	x.pages[page][id.Number%indexPageLen] = e
}

// forget frees x's memory.
func (x *StripIndex) forget() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.pages = nil
}

// ForgetOlderIndexes follows a change of a shard's files.
func ForgetOlderIndexes(files []*File) {
	for _, f := range files[:max(len(files)-IndexedFiles, 0)] {
		f.Strips.forget()
		if f.Remote() { // It may stay for a year.
			f.ForgetSources()
		}
	}
}
