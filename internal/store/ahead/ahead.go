package ahead

import "unsafe"

//go:noescape
func Fetch(lines []unsafe.Pointer)
