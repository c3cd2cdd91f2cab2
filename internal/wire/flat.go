package wire

import (
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
)

// LabelsOf returns the n labels whose names and values AppendLabels wrote as raw, which must be well formed.
func LabelsOf(raw string, n int) (ls labels.Labels) {
	if _, ok := shortStrings(raw); ok && labelsAreFlat {
		*(*string)(unsafe.Pointer(&ls)) = raw
		return ls
	}
	return buildLabels([]byte(raw), n)
}
