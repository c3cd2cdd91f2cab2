package process

import (
	"time"

	"golang.org/x/sys/unix"
)

// madeAt returns when a file's inode was made, or if the file system does not say, when it last changed. No program that copies
// files can keep either, and the first outlasts a new owner, mode or link.
func madeAt(path string) (time.Time, error) {
	var x unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &x) == nil && x.Mask&unix.STATX_BTIME != 0 && x.Btime.Sec != 0 {
		return time.Unix(x.Btime.Sec, int64(x.Btime.Nsec)), nil
	}
	var info unix.Stat_t
	err := unix.Stat(path, &info)
	return time.Unix(info.Ctim.Unix()), err
}
