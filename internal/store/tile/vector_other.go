//go:build !amd64 && !arm64

package tile

import "harborline.example/tidemark/internal/lane"

func unpackTable(groups []group, column int, t *table, data []byte, pitch int) {
	unpackTablePortable(groups, column, t, data, pitch)
}

func (t *Tile) pickGroup(out []lane.Row, rows []int32, start int32, lanes lane.Mask, g *group) int {
	return pickPortable(out, rows, start, lanes, g, &t.scaling, t.bits)
}
