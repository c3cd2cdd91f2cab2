package process

import (
	"bytes"
	"testing"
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
