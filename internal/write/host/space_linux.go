package host

import "syscall"

// blockBytes is the unit of the counts. Bsize is only the best size for a transfer.
func blockBytes(disk *syscall.Statfs_t) int64 { return disk.Frsize }
