package node

import (
	"github.com/prometheus/procfs"
)

// maxMappings returns how many mappings the kernel allows a process, or 0 if it names no limit.
func maxMappings() int64 {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	limit, err := fs.SysctlInts("vm.max_map_count")
	if err != nil || len(limit) != 1 {
		return 0
	}
	return int64(limit[0])
}
