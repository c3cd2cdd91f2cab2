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
	joined, now := joinTimes{}, time.Now()
	works := func(uintptr) bool { return true }
	require.False(t, joined.joinIfDue(holed, now, works))
	require.True(t, joined.joinIfDue(full, now, works))
	require.False(t, joined.joinIfDue(full, now.Add(time.Hour), works), "it has been split again")
	require.True(t, joined.joinIfDue(full, now.Add(rejoinEvery), works))
	join(full)
	require.True(t, bytes.Equal(pattern[:hugePage], stretches[:hugePage]))
}
