package consensus

import (
	"context"
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"harborline.example/tidemark/internal/pulse"
)

// reserveBytes is how far the log's file can grow after another program has filled the disk.
const reserveBytes = 64 << 20

// keepReserve has the file at path own reserveBytes of the disk beyond its end, until ctx ends. So the group keeps its leader
// on full disks, and failovers and commands go on. Unlike a spare file that is deleted in need, the blocks are never free
// for the other program to take.
func keepReserve(ctx context.Context, path string) {
	reservedAt := int64(-1) // the file's size then
	for {
		info, err := os.Stat(path)
		// A failure is tried again. If the disk is full, guardedDisk says so once the reserve is used up.
		if err == nil && info.Size() != reservedAt && reserve(path, info.Size()) == nil {
			reservedAt = info.Size()
		}
		if !pulse.Sleep(ctx, retestEvery) {
			return
		}
	}
}

// reserve allocates a file's holes and reserveBytes more, unless that would take most of what is free.
func reserve(path string, size int64) error {
	var disk unix.Statfs_t
	if err := unix.Statfs(path, &disk); err != nil {
		return err
	}
	if disk.Bavail*uint64(disk.Frsize) < 2*reserveBytes {
		return unix.ENOSPC
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	err = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, size+reserveBytes)
	return errors.Join(err, f.Close())
}
