package process

import (
	"bytes"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyFullStretchesAreJoined(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, 3*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(memory)) }()
	stretches := memory[-uintptr(unsafe.Pointer(&memory[0]))%hugePage:]
	full := uintptr(unsafe.Pointer(&stretches[0]))
	holed := full + hugePage
	pattern := bytes.Repeat([]byte("tide"), hugePage/2)
	copy(stretches, pattern)
	require.NoError(t, unix.Madvise(stretches[hugePage:][:hugePage/4], unix.MADV_DONTNEED))

	require.Subset(t, anonymousStretches(), []uintptr{full, holed})
	require.True(t, isFull(full))
	require.False(t, isFull(holed))
	join(full)
	require.True(t, bytes.Equal(pattern[:hugePage], stretches[:hugePage]))
}

func TestAStretchThatKeepsSplittingIsJoinedLessAndLessOften(t *testing.T) {
	const splitting, other = 0, hugePage
	joined := backoffs{}
	var minutes []int
	for minute := range 100 {
		now := time.Unix(int64(60*minute), 0)
		require.True(t, joined.isDue(other, now))
		if joined.isDue(splitting, now) {
			joined.note(splitting, now)
			minutes = append(minutes, minute)
		}
	}
	require.Equal(t, []int{0, 2, 6, 14, 30, 60, 90}, minutes)
}
