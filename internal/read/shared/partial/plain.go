package partial

import (
	"math"
	"slices"
)

// The rows of a leaf with PlainSums have no loss: all of the second float is the rounding error. Release 0.4.0 adds,
// sends and stores them so. This file can go with feature level 1.

func addPlainSum(rows, v []float64) {
	for i, x := range v {
		plainSumInto(rows[i*sumWidth:], x, 0)
	}
}

func mergePlainSum(rows, src []float64) {
	for i, from := range pairsOf(src) {
		plainSumInto(rows[i*sumWidth:], from[0], from[1])
	}
}

func mergePlainAvgIntoSum(rows, src []float64) {
	for i := range len(src) / avgWidth {
		if from := src[i*avgWidth:]; !IsAbsent(from[0]) {
			scale := scaleOf(from[2])
			plainSumInto(rows[i*sumWidth:], from[0]*scale, from[1]*scale)
		}
	}
}

func plainSumInto(row []float64, x, err float64) {
	switch {
	case IsAbsent(x):
	case IsAbsent(row[0]):
		row[0], row[1] = x, err
	default:
		sum, shed := TwoSum(row[0], x)
		row[0], row[1] = sum, err+(row[1]+shed)
	}
}

func plainSumValue(row []float64) float64 { return Settle(row[0], row[1]) }

func addPlainAvg(rows, v []float64) {
	for i, x := range v {
		plainAvgInto(rows[i*avgWidth:], x, 0, 1)
	}
}

func mergePlainAvg(rows, src []float64) {
	for i := 0; i < len(src); i += avgWidth {
		plainAvgInto(rows[i:], src[i], src[i+1], src[i+2])
	}
}

func plainAvgInto(row []float64, x, err, n float64) {
	if IsAbsent(x) {
		return
	}
	if IsAbsent(row[0]) {
		row[0], row[1], row[2] = x, err, n
		return
	}
	if n < 0 || row[2] < 0 || math.IsInf(row[0]+x, 0) {
		if row[2] > 0 {
			row[0], row[1], row[2] = row[0]/overflowScale, row[1]/overflowScale, -row[2]
		}
		if n > 0 {
			x, err, n = x/overflowScale, err/overflowScale, -n
		}
	}
	sum, shed := TwoSum(row[0], x)
	row[0], row[1], row[2] = sum, row[1]+err+shed, row[2]+n
}

func plainAvgValue(row []float64) float64 {
	return Mean(row[0], row[1], math.Abs(row[2])) * scaleOf(row[2])
}

// withRecordOfLoss returns a copy of plain sums in which the digits that make room for the record count as lost.
// What they had lost before is not known.
func (src source) withRecordOfLoss() *cells {
	rows := slices.Clone(src.rows.v)
	for row := range slices.Chunk(rows, rowWidth(src.leaf.Op)) {
		if IsAbsent(row[0]) {
			continue
		}
		normalizePlain(row)
		if errorOf(row[1]) != row[1] {
			row[1] = withLoss(row[1], lossBelow(row[1]))
		}
	}
	return &cells{rows: span[float64]{src.rows.lo, rows}, objects: src.objects, notes: src.notes}
}

func normalizePlain(row []float64) {
	sum := widen(row[0], row[1])
	row[0], row[1] = sum.hi, sum.lo
}
