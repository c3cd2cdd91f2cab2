package partial

import "harborline.example/tidemark/internal/read/leaf"

// overlap lists the n times that two grids share. The kth is step dst+k*dstStride of the
// destination, and step src+k*srcStride of the source. Both strides are at least 1.
type overlap struct {
	dst, dstStride int
	src, srcStride int
	n              int
}

func (o overlap) dstAt(k int) int { return o.dst + k*o.dstStride }
func (o overlap) srcAt(k int) int { return o.src + k*o.srcStride }

// dstRange and srcRange return the smallest half-open ranges that hold the steps. n must not be 0.
func (o overlap) dstRange() (lo, hi int) { return o.dst, o.dstAt(o.n-1) + 1 }
func (o overlap) srcRange() (lo, hi int) { return o.src, o.srcAt(o.n-1) + 1 }

func identity(n int) overlap { return overlap{dstStride: 1, srcStride: 1, n: n} }

func align(dst, src leaf.Grid) overlap {
	if dst == src {
		return identity(dst.N)
	}
	none := identity(0)
	if dst.N == 0 || src.N == 0 {
		return none
	}
	dstStep, srcStep := stepOf(dst), stepOf(src)
	if dstStep < srcStep {
		o := align(src, dst)
		return overlap{dst: o.src, dstStride: o.srcStride, src: o.dst, srcStride: o.dstStride, n: o.n}
	}
	// dst is the coarser grid. Its phase against src repeats after dstStride steps.
	common := gcd(dstStep, srcStep)
	dstStride, srcStride := srcStep/common, dstStep/common
	first := max(0, ceilDiv(src.Start-dst.Start, dstStep))
	for d := first; d < min(int64(dst.N), first+dstStride); d++ {
		offset := dst.Start + d*dstStep - src.Start
		s := offset / srcStep
		if s >= int64(src.N) {
			break
		}
		if s*srcStep == offset {
			n := min((int64(dst.N)-1-d)/dstStride, (int64(src.N)-1-s)/srcStride) + 1
			if n == 1 {
				dstStride, srcStride = 1, 1
			}
			return overlap{dst: int(d), dstStride: int(dstStride), src: int(s), srcStride: int(srcStride), n: int(n)}
		}
	}
	return none
}

// clip keeps the times whose source step is in [lo, hi).
func (o overlap) clip(lo, hi int) overlap {
	first, end := lo-o.src, hi-o.src
	if o.srcStride > 1 {
		first, end = ceilDiv(first, o.srcStride), ceilDiv(end, o.srcStride)
	}
	first, end = max(first, 0), min(end, o.n)
	o.dst, o.src, o.n = o.dstAt(first), o.srcAt(first), max(0, end-first)
	return o
}

// stepRange returns the steps of g with times in [from, to], as a half-open range.
func stepRange(g leaf.Grid, from, to int64) (lo, hi int) {
	lo = g.Search(from)
	return lo, lo + g.Within(from, to).N
}

// stepOf gives an instant, whose step means nothing, a step that can be divided by.
func stepOf(g leaf.Grid) int64 {
	if g.N <= 1 {
		return 1
	}
	return g.Step
}

func ceilDiv[T int | int64](a, b T) T {
	if a > 0 {
		return (a-1)/b + 1
	}
	return a / b
}

func gcd(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}
