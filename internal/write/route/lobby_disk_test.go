package route

import (
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const roomChunks = 8

// fullLobby has no room left, and a disk that calls before ahead of each step.
type fullLobby struct {
	*lobby
	largest, other *arrival
}

func newFullLobby(t *testing.T, before func() error) fullLobby {
	l, dir := &lobby{room: roomChunks * chunkBytes, bodies: map[*arrival]bool{}}, t.TempDir()
	l.spool = spool{room: spoolBytes, logger: slog.New(slog.DiscardHandler), create: func() (spoolFile, error) {
		f, err := unnamedFile(dir)
		return faultyFile{f, before, new(atomic.Int32)}, err
	}}
	holding := func(chunks int) *arrival {
		a := &arrival{Watched: Watch(&sender{ended: make(chan struct{})}), lobby: l, patience: diskPatience}
		for range chunks {
			a.chunks = append(a.chunks, new(chunk))
		}
		a.got, l.bodies[a], l.used = a.held(), true, l.used+a.held()
		t.Cleanup(a.leave)
		return a
	}
	l.largest = holding(2 * roomChunks)
	return fullLobby{l, l.largest, holding(roomChunks)}
}

func (l fullLobby) errOf(a *arrival) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return a.err
}

func TestABodyWaitsForADiskThatMakesRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newFullLobby(t, func() error { time.Sleep(diskPatience / 4); return nil })
		require.NoError(t, l.other.keep(new(chunk)))
		require.NoError(t, l.errOf(l.largest))
		time.Sleep(time.Minute)
	})
}

func TestABodyWaitsOnlySoLongForADiskThatBeginsToHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, began := newFullLobby(t, func() error { time.Sleep(time.Hour); return syscall.EIO }), time.Now()
		require.ErrorIs(t, l.other.keep(new(chunk)), errCrowdedOut)
		require.Equal(t, diskPatience, time.Since(began))
		time.Sleep(2 * time.Hour)
	})
}

func TestTheLargestBodyGrowsAtNoOnesCost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newFullLobby(t, func() error { return syscall.ENOSPC })
		l.other.inAll = slowTime
		require.NoError(t, l.largest.keep(new(chunk)))
		synctest.Wait()
		require.NoError(t, l.errOf(l.other))
	})
}

func TestAStalledBodyGivesWayBeforeASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newFullLobby(t, func() error { return syscall.ENOSPC })
		l.largest.reading, l.other.inAll = time.Now().Add(-stallTime), time.Minute
		require.NoError(t, l.other.keep(new(chunk)))
		require.ErrorIs(t, l.errOf(l.largest), errStalled)
	})
}

func TestOnlyOneBodyWaitsToBeReadFromAHungDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, began := newFullLobby(t, func() error { time.Sleep(time.Hour); return syscall.EIO }), time.Now()
		file, err := l.spool.create()
		require.NoError(t, err)
		defer file.Close()
		for range 3 {
			_, err := l.spool.appendFile(nil, file, 1)
			require.ErrorContains(t, err, errSpoolHung.Error())
		}
		require.Less(t, time.Since(began), 2*diskPatience)
		time.Sleep(2 * time.Hour)
	})
}
