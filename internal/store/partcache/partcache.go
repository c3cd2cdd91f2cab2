// Package partcache keeps the parts of remote files on the local disk, within a budget.
//
// Parts are appended to a few large files, the slabs, and read through a mapping. When the budget is used up the oldest slab
// goes. Slabs have no name in the file system, so a crash leaves nothing behind, and a start finds the cache empty.
package partcache

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// These are shares of the budget: that of a slab, unless its first part is larger, and that which is kept for slabs that have gone
// and are still mapped.
const slabShare, departingShare = 16, 8

// Key names a part of a file.
type Key struct {
	File  uint64
	Start uint32
}

// Cache is safe for concurrent use.
type Cache struct {
	dir    func() string
	spare  func() int64
	budget int64
	onDisk *atomic.Int64 // the bytes of all slabs that are mapped

	writing  sync.Mutex
	slabs    []*slab   // the oldest first
	file     *os.File  // of the newest
	inUse    int64     // their bytes
	failedAt time.Time // when a collection last freed too little
	closed   bool

	mu    sync.RWMutex
	parts map[Key]place
}

type slab struct {
	data []byte
	used int64
	keys []Key
}

type place struct {
	slab     *slab
	from, to int64
}

// New returns an empty cache. dir gives its folder, and spare the bytes of the disk that it may still take.
func New(budget int64, dir func() string, spare func() int64) *Cache {
	return &Cache{dir: dir, spare: spare, budget: budget, onDisk: new(atomic.Int64), parts: map[Key]place{}}
}

// Get returns a part's bytes, or nil. They last while pin is reachable.
func (c *Cache) Get(k Key) (data []byte, pin any) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	p, ok := c.parts[k]
	if !ok {
		return nil, nil
	}
	return p.slab.data[p.from:p.to:p.to], p.slab
}

// Bytes returns the most that the slabs now take on the disk.
func (c *Cache) Bytes() int64 { return c.onDisk.Load() }

// Put adds a part, unless it takes over half the budget or the disk has no room to spare.
func (c *Cache) Put(k Key, data []byte) error {
	size := int64(len(data))
	if size > c.budget/2 {
		return nil
	}
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.closed {
		return nil
	}
	if c.file == nil || c.newest().used+size > int64(len(c.newest().data)) {
		if err := c.beginSlab(max(size, c.budget/slabShare)); err != nil || c.file == nil {
			return err
		}
	}
	s := c.newest()
	if _, err := c.file.WriteAt(data, s.used); err != nil {
		return err
	}
	s.keys = append(s.keys, k)
	s.used += size
	c.mu.Lock()
	defer c.mu.Unlock()
	c.parts[k] = place{s, s.used - size, s.used}
	return nil
}

func (c *Cache) newest() *slab { return c.slabs[len(c.slabs)-1] }

// makeRoom reports whether a slab of some size fits.
func (c *Cache) makeRoom(size int64) bool {
	for len(c.slabs) > 0 && c.inUse+size > c.budget-c.budget/departingShare {
		c.dropOldest()
	}
	if len(c.slabs) > 0 && c.spare() < size {
		c.dropOldest()
	}
	fits := func() bool { return c.onDisk.Load()+size <= c.budget && c.spare() >= size }
	if !fits() && c.onDisk.Load() > c.inUse && time.Since(c.failedAt) > time.Second {
		runtime.GC() // The slabs that have gone are unmapped soon after it.
		for tries := 0; tries < 10 && !fits(); tries++ {
			time.Sleep(time.Millisecond)
		}
		if !fits() {
			c.failedAt = time.Now()
		}
	}
	return fits()
}

// beginSlab leaves file nil if there is no room.
func (c *Cache) beginSlab(size int64) error {
	c.endSlab()
	if !c.makeRoom(size) {
		return nil
	}
	file, err := os.CreateTemp(c.dir(), "slab")
	if err != nil {
		return err
	}
	s := new(slab)
	if err = errors.Join(os.Remove(file.Name()), file.Truncate(size)); err == nil {
		s.data, err = unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_READ, unix.MAP_SHARED)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	onDisk := c.onDisk // The cleanup must not keep the cache, and through it the slab, alive.
	onDisk.Add(size)
	c.inUse += size
	runtime.AddCleanup(s, func(data []byte) {
		_ = unix.Munmap(data) // fails only for what is not mapped
		onDisk.Add(-size)
	}, s.data)
	c.file = file
	c.slabs = append(c.slabs, s)
	return nil
}

func (c *Cache) endSlab() {
	if c.file != nil {
		_ = c.file.Close() // Readers check what they get.
		c.file = nil
	}
}

func (c *Cache) dropOldest() {
	s := c.slabs[0]
	c.inUse -= int64(len(s.data))
	c.slabs[0] = nil
	c.slabs = c.slabs[1:]
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, k := range s.keys {
		if c.parts[k].slab == s {
			delete(c.parts, k)
		}
	}
}

// Clear drops every part. The disk is free after the next garbage collection.
func (c *Cache) Clear() {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.endSlab()
	for len(c.slabs) > 0 {
		c.dropOldest()
	}
}

// Close is Clear for good. A download that ends later does not touch the folder.
func (c *Cache) Close() {
	c.writing.Lock()
	c.closed = true
	c.writing.Unlock()
	c.Clear()
}
