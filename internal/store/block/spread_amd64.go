package block

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

// PDEP is slow on some processors without AVX-512.
func init() { spreads = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ }

// spreadLine is unpackSparseLine for integers, or unpackLine if the bitmap is 0. It has no branch, since none could be foreseen.
//
//go:noescape
func spreadLine(out unsafe.Pointer, packed *byte, width uint, bitmap uint32, at, slope int64)
