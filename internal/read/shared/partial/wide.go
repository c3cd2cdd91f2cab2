package partial

import "math"

// wide is the number hi+lo, where hi is the nearest float. It has twice a float's digits, so the order in which a
// result was put together does not reach those that are shown. lo is 0 if hi is not finite.
type wide struct{ hi, lo float64 }

// widen returns x+err. It ignores an err that is not finite, which an overflow of x leaves behind.
func widen(x, err float64) wide {
	if hi, lo := TwoSum(x, err); lo*0 == 0 {
		return wide{hi, lo}
	}
	return wide{hi: x}
}

func (a wide) plus(b wide) wide {
	sum, err := TwoSum(a.hi, b.hi)
	return widen(sum, err+(a.lo+b.lo))
}

func (a wide) times(b wide) wide {
	product := float64(a.hi * b.hi)
	return widen(product, math.FMA(a.hi, b.hi, -product)+(a.hi*b.lo+a.lo*b.hi))
}

func (a wide) over(n float64) wide {
	quotient := a.hi / n
	return widen(quotient, (math.FMA(-quotient, n, a.hi)+a.lo)/n)
}
