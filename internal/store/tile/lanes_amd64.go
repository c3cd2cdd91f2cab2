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

//go:noescape
func decodeFieldsVector(t *Tile, s slope, scales *float64, lanes, want lane.Mask)

func (t *Tile) decodeFields(lanes, want lane.Mask) {
	switch {
	case !lane.Vector:
		t.decodeFieldsPortable(lanes, want)
	case wide:
		decodeFieldsWide(t, slopeOf(t.Rows), &scales[0], lanes)
	default:
		decodeFieldsVector(t, slopeOf(t.Rows), &scales[0], lanes, want)
	}
}
