//go:build amd64 || arm64

package tile

import (
	"unsafe"

	"harborline.example/tidemark/internal/lane"
)

// The assembly may fill more lanes than it is asked for, and may read overrun bytes from the start of any row.

//go:noescape
func unpackTableVector(out *ints, groups int, t *table, data *byte, pitch int)

//go:noescape
func pickVector(out *lane.Row, rows []int32, start int32, from *group, s *scaling, data *byte, lanes, decimal lane.Mask) int

func unpackTable(groups []group, column int, t *table, data []byte, pitch int) {
	if !lane.Vector {
		unpackTablePortable(groups, column, t, data, pitch)
		return
	}
	unpackTableVector(&groups[0].columns[column], len(groups), t, unsafe.SliceData(data), pitch)
}
