package pointzip

import "harborline.example/tidemark/internal/lane"

// compressFast is compress with no sample, bit for bit.
func (z *Zipper) compressFast(out, text []byte, at, until int) int {
	if !lane.Vector {
		return z.compress(out, text, at, until, nil)
	}
	return compressAVX2(z, out, text, at, until)
}

// compressAVX2 checks no bounds. Append leaves room in out, and lookAhead bytes of text after until.
//
//go:noescape
func compressAVX2(z *Zipper, out, text []byte, at, until int) int
