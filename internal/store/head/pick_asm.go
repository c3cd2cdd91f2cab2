//go:build amd64 || arm64

package head

import "unsafe"

// pickQuad fills the wanted lanes of one quad in each row from dst on. It returns false at a row that is not below limit.
//
//go:noescape
func pickQuad(dst *float64, rows []int32, base int32, limit uint32, data unsafe.Pointer, stride int, q *quad) bool
