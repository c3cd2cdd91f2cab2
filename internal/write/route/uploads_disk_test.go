package route

import (
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/memory"
)

const capacityChunks = 8

// fullUploadQueue has no room left, and a disk that calls before ahead of each step.
type fullUploadQueue struct {
	*uploadQueue
	largest, other *arrival
}

func newFullUploadQueue(t *testing.T, before func() error) fullUploadQueue {
	l, dir := &uploadQueue{pool: memory.New(0).Pool("", memory.Limits{}), capacity: capacityChunks * chunkBytes, bodies: map[*arrival]bool{}}, t.TempDir()
	l.spool = spool{capacity: spoolBytes, logger: slog.New(slog.DiscardHandler), create: func() (spoolFile, error) {
		f, err := unnamedFile(dir)
		return faultyFile{f, before, new(atomic.Int32)}, err
	}}
	holding := func(chunks int) *arrival {
		a := &arrival{Watched: Watch(&sender{ended: make(chan struct{})}), uploadQueue: l, timeout: diskTimeout}
		for range chunks {
			a.chunks = append(a.chunks, new(chunk))
		}
		a.got, l.bodies[a], l.used = a.held(), true, l.used+a.held()
		t.Cleanup(a.leave)
		return a
	}
	l.largest = holding(2 * capacityChunks)
	return fullUploadQueue{l, l.largest, holding(capacityChunks)}
}

func (l fullUploadQueue) errOf(a *arrival) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return a.err
}

func TestABodyWaitsForADiskThatMakesRoom(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newFullUploadQueue(t, func() error { time.Sleep(diskTimeout / 4); return nil })
		require.NoError(t, l.other.keep(new(chunk)))
		require.NoError(t, l.errOf(l.largest))
		time.Sleep(time.Minute)
	})
}

func TestABodyWaitsOnlySoLongForADiskThatBeginsToHang(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l, began := newFullUploadQueue(t, func() error { time.Sleep(time.Hour); return syscall.EIO }), time.Now()
		require.ErrorIs(t, l.other.keep(new(chunk)), errCrowdedOut)
		require.Equal(t, diskTimeout, time.Since(began))
		time.Sleep(2 * time.Hour)
	})
}

func TestTheLargestBodyGrowsAtNoOnesCost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newFullUploadQueue(t, func() error { return syscall.ENOSPC })
		l.other.inAll = slowTime
		require.NoError(t, l.largest.keep(new(chunk)))
		synctest.Wait()
		require.NoError(t, l.errOf(l.other))
	})
}

func TestAStalledBodyGivesWayBeforeASlowOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newFullUploadQueue(t, func() error { return syscall.ENOSPC })
		l.largest.reading, l.other.inAll = time.Now().Add(-stallTime), time.Minute
		require.NoError(t, l.other.keep(new(chunk)))
		require.ErrorIs(t, l.errOf(l.largest), errStalled)
	})
}

func TestOnlyOneBodyWaitsToBeReadFromAHungDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l, began := newFullUploadQueue(t, func() error { time.Sleep(time.Hour); return syscall.EIO }), time.Now()
		file, err := l.spool.create()
		require.NoError(t, err)
		defer file.Close()
		for range 3 {
			_, err := l.spool.appendFile(nil, file, 1)
			require.ErrorContains(t, err, errSpoolHung.Error())
		}
		require.Less(t, time.Since(began), 2*diskTimeout)
		time.Sleep(2 * time.Hour)
	})
}
