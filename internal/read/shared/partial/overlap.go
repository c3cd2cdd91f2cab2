package partial

import "harborline.example/tidemark/internal/plan/leaf"

// overlap lists the n times that two grids share. The kth is step dst+k*stride.dst of the destination, and step
// src+k*stride.src of the source. For example, a destination at 0, 30 and 60 s and a source at 15, 30, 45 and 60 s share 30
// and 60 s: dst and src are 1, n is 2, and the strides are 1 and 2. It is small enough to live in registers.
type overlap struct {
	dst, src, n int
	stride      strides
}

// strides are at least 1.
type strides struct{ dst, src int32 }

// run is n consecutive steps of both grids.
func run(dst, src, n int) overlap { return overlap{dst, src, n, strides{1, 1}} }

func (o overlap) isRun() bool { return o.stride == strides{1, 1} }

func (o overlap) dstAt(k int) int { return o.dst + k*int(o.stride.dst) }
func (o overlap) srcAt(k int) int { return o.src + k*int(o.stride.src) }

// dstRange and srcRange return the smallest half-open ranges that hold the steps. n must not be 0.
func (o overlap) dstRange() (lo, hi int) { return o.dst, o.dstAt(o.n-1) + 1 }
func (o overlap) srcRange() (lo, hi int) { return o.src, o.srcAt(o.n-1) + 1 }

// flipped swaps the two grids.
func (o overlap) flipped() overlap {
	return overlap{o.src, o.dst, o.n, strides{o.stride.src, o.stride.dst}}
}

func identity(n int) overlap { return run(0, 0, n) }

// align returns the times that two grids share.
func align(dst, src leaf.Grid) overlap {
	if dst == src {
		return identity(dst.N)
	}
	none := identity(0)
	if dst.N == 0 || src.N == 0 {
		return none
	}
	dstStep := stepOf(dst)
	srcStep := stepOf(src)
	if dstStep == srcStep || dst.N == 1 || src.N == 1 {
		step := max(dstStep, srcStep)
		ahead := (dst.Start - src.Start) / step
		d, s := max(0, -ahead), max(0, ahead)
		if n := min(int64(dst.N)-d, int64(src.N)-s); n > 0 && ahead*step == dst.Start-src.Start {
			return run(int(d), int(s), int(n))
		}
		return none
	}
	if dstStep < srcStep {
		return align(src, dst).flipped()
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
			return overlap{int(d), int(s), int(n), strides{int32(dstStride), int32(srcStride)}}
		}
	}
	return none
}

// clip keeps the times whose source step is in [lo, hi).
func (o overlap) clip(lo, hi int) overlap {
	first, end := lo-o.src, hi-o.src
	if o.stride.src > 1 {
		first, end = ceilDiv(first, int(o.stride.src)), ceilDiv(end, int(o.stride.src))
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
