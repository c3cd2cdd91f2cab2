package tile

import (
	"unsafe"

	"golang.org/x/sys/cpu"

	"harborline.example/tidemark/internal/lane"
)

func init() { wide = cpu.X86.HasAVX512VBMI }

//go:noescape
func pickWide(out *lane.Row, rows []int32, start int32, from *group, s *scaling, data *byte, decimal lane.Mask) int

func (t *Tile) pickGroup(out []lane.Row, rows []int32, start int32, lanes lane.Mask, g *group) int {
	switch data := unsafe.SliceData(t.bits); {
	case !lane.Vector:
		return pickPortable(out, rows, start, lanes, g, &t.scaling, t.bits)
	case wide && lanes > lane.Below(lane.Count/2):
		return pickWide(&out[0], rows, start, g, &t.scaling, data, lanes&t.decimal)
	default:
		return pickVector(&out[0], rows, start, g, &t.scaling, data, lanes, lanes&t.decimal)
	}
}
