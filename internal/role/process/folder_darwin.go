package process

import (
	"time"

	"golang.org/x/sys/unix"
)

// madeAt returns when a file's inode last changed, since a copy can keep its time of birth here.
func madeAt(path string) (time.Time, error) {
	var info unix.Stat_t
	err := unix.Stat(path, &info)
	return time.Unix(info.Ctim.Unix()), err
}
