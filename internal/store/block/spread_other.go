//go:build !amd64

package block

import "unsafe"

func spreadLine(unsafe.Pointer, *byte, uint, uint32, int64, int64) {
	panic("block: no vector code for this processor")
}
