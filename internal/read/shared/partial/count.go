package partial

func addCount(rows, v []float64) {
	if n := vectorLen(len(v)); n > 0 {
		addCountVector(&rows[:n][0], &v[0], n)
		rows, v = rows[n:], v[n:]
	}
	for i, x := range v {
		if !IsAbsent(x) {
			countInto(&rows[i], 1)
		}
	}
}

func mergeCount(rows, src []float64) {
	for i, n := range src {
		if !IsAbsent(n) {
			countInto(&rows[i], n)
		}
	}
}

func countInto(count *float64, n float64) {
	if !IsAbsent(*count) {
		n += *count
	}
	*count = n
}

// addGroup takes values, or rows of any width.
func addGroup(rows, src []float64) {
	w := len(src) / len(rows)
	for i := range rows {
		if !IsAbsent(src[i*w]) {
			rows[i] = 1
		}
	}
}
