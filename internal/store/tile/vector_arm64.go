package tile

import (
	"unsafe"

	"harborline.example/tidemark/internal/lane"
)

func (t *Tile) pickGroup(out []lane.Row, rows []int32, start int32, lanes lane.Mask, g *group) int {
	if !lane.Vector {
		return pickPortable(out, rows, start, lanes, g, &t.scaling, t.bits)
	}
	return pickVector(&out[0], rows, start, g, &t.scaling, unsafe.SliceData(t.bits), lanes, lanes&t.decimal)
}
