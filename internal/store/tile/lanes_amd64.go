package tile

import (
	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
)

// scales is a constant, by decimal places.
var scales = func() (all [placesMask + 1]float64) {
	for places := range all {
		all[places] = block.Scale(byte(places))
	}
	return all
}()

//go:noescape
func decodeFieldsWide(t *Tile, s slope, scales *float64, lanes lane.Mask)

func (t *Tile) decodeFields(lanes, want lane.Mask) {
	if lane.Vector && wide {
		decodeFieldsWide(t, slopeOf(t.Rows), &scales[0], lanes)
		return
	}
	t.decodeFieldsPortable(lanes, want)
}
