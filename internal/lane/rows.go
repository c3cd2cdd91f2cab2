package lane

// Transpose turns rows into columns: lane l of row i goes to dst[l*len(rows)+i]. dst must have room for all 16 lanes.
func Transpose(dst []float64, rows []Row, m Mask) {
	n := len(rows)
	dst = dst[:Count*n]
	if Vector && n >= QuadLen {
		for l := range m.Quads().All {
			transposeQuad(&dst[l*n], &rows[0][l], n)
		}
		return
	}
	for l := range m.All {
		column := dst[l*n:][:n]
		for i := range column {
			column[i] = rows[i][l]
		}
	}
}

// Copy copies the lanes of m from each row of src to the same row of dst, and leaves the other lanes alone.
func Copy(dst, src []Row, m Mask) {
	dst = dst[:len(src)]
	for l := range m.All {
		for i := range src {
			dst[i][l] = src[i][l]
		}
	}
}

// NotAtLeast returns the lanes in which a is below b, or either is NaN.
func NotAtLeast(a, b *Row) (m Mask) {
	if Vector {
		return notAtLeastVector(a, b)
	}
	for l := range Count {
		if !(a[l] >= b[l]) {
			m |= Only(l)
		}
	}
	return m
}
