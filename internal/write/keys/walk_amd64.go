package keys

import "harborline.example/tidemark/internal/lane"

// overread is more than walkAVX2 reads past the end of a series.
const overread = 320

// canWalkFast takes how many bytes of the message follow the series.
func canWalkFast(following int) bool { return lane.Vector && following >= overread }

func walkFast(w *Walker, from, to int) (end int) { return walkAVX2(w, from, to) }

//go:noescape
func walkAVX2(w *Walker, from, to int) (end int)
