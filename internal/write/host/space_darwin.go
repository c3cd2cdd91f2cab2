package host

import "syscall"

func blockBytes(disk *syscall.Statfs_t) int64 { return int64(disk.Bsize) }
