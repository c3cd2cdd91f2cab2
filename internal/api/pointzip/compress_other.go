//go:build !amd64

package pointzip

func (z *Zipper) compressFast(out, text []byte, at, until int) int {
	return z.compress(out, text, at, until, nil)
}
