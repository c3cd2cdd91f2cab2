//go:build !amd64

package tile

import "harborline.example/tidemark/internal/lane"

func (t *Tile) decodeFields(lanes, want lane.Mask) { t.decodeFieldsPortable(lanes, want) }
