package store

import (
	"sync"
	"unsafe"

	"harborline.example/tidemark/internal/lane"
)

// indexedFiles is how many of a shard's newest files have a stripIndex. Dashboards and rules read those again and again.
const indexedFiles = 6

// stripIndex remembers where reads have found live strips in one file, so that later reads need neither a search nor the
// series' keys. It never goes out of date: a file does not change, and a lane of a strip never names another series.
type stripIndex struct {
	mu    sync.RWMutex
	pages []*[indexPageLen]stripEntry // by strip number; nil until one of the page's strips is read
}

const indexPageLen = 128

// stripEntry tells of some lanes of one strip. The zero value tells of none.
type stripEntry struct {
	serial uint32
	at     uint32 // the offset of the strip that has the present lanes, each in its own lane, or of the record of just one
	// The file has no sample of the absent lanes.
	present, absent lane.Mask
}

// settles reports whether e tells where all of the lanes are, so that a read needs no search, and only the first lane's key.
func (e *stripEntry) settles(lanes lane.Mask) bool {
	if lanes&^(e.present|e.absent) != 0 {
		return false
	}
	return lanes&e.present == 0 || e.present.Has(lanes.First())
}

// getLocked returns the zero value for a strip that is not known.
func (x *stripIndex) getLocked(id StripID) stripEntry {
	if page := int(id.Number / indexPageLen); page < len(x.pages) && x.pages[page] != nil {
		if e := x.pages[page][id.Number%indexPageLen]; e.serial == id.Serial {
			return e
		}
	}
	return stripEntry{}
}

func (x *stripIndex) prefetchLocked(views []stripView) {
	var room [viewStrips]uintptr
	lines := room[:0]
	for i := range views {
		number := views[i].id.Number
		if page := int(number / indexPageLen); page < len(x.pages) {
			lines = append(lines, uintptr(unsafe.Pointer(x.pages[page]))+uintptr(number%indexPageLen)*unsafe.Sizeof(stripEntry{}))
		}
	}
	lane.Prefetch(lines)
}

// add joins e to what is known of a strip.
func (x *stripIndex) add(id StripID, e stripEntry) {
	x.mu.Lock()
	defer x.mu.Unlock()
	known := x.getLocked(id)
	e.serial = id.Serial
	e.absent |= known.absent
	if e.present == 0 || e.at == known.at {
		e.at = known.at
		e.present |= known.present
	}

	page := int(id.Number / indexPageLen)
	for len(x.pages) <= page {
		x.pages = append(x.pages, nil)
	}
	if x.pages[page] == nil {
		x.pages[page] = new([indexPageLen]stripEntry)
	}
	x.pages[page][id.Number%indexPageLen] = e
}

// forget frees x's memory.
func (x *stripIndex) forget() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.pages = nil
}

// forgetOlderIndexes follows a change of a shard's files.
func forgetOlderIndexes(files []*file) {
	for _, f := range files[:max(len(files)-indexedFiles, 0)] {
		f.strips.forget()
		if f.Remote() { // It may stay for a year.
			f.ForgetSources()
		}
	}
}

// recall fills r.entries from the files' indexes, for the strips of the view that need files.
func (r *StripReader) recall() {
	for k, f := range r.inRange {
		entries := r.entries[k][:len(r.views)]
		clear(entries)
		if k < r.firstIndexed {
			continue
		}
		f.strips.mu.RLock()
		f.strips.prefetchLocked(r.views)
		for _, u := range r.unsought {
			if id := r.views[u.view].id; id != (StripID{}) {
				entries[u.view] = f.strips.getLocked(id)
			}
		}
		f.strips.mu.RUnlock()
	}
}

// recalls reports whether every file's index settles some lanes of a view.
func (r *StripReader) recalls(view int, lanes lane.Mask) bool {
	for k := range r.inRange {
		if !r.entries[k][view].settles(lanes) {
			return false
		}
	}
	return true
}
