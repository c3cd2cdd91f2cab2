package block

import "unsafe"

func init() { spreads = !hasSlowPDEP(processorSignature()) }

// processorSignature returns the model and family, as CPUID's first leaf gives them.
func processorSignature() uint32

// hasSlowPDEP reports whether a processor is of the families 0x15 to 0x18: AMD's and Hygon's before Zen 3.
func hasSlowPDEP(signature uint32) bool {
	family := signature>>8&0xf + signature>>20&0xff
	return 0x15 <= family && family <= 0x18
}

// spreadLine is unpackSparseLine for integers, or unpackLine if the bitmap is 0. It has no branch, since none could be foreseen.
//
//go:noescape
func spreadLine(out unsafe.Pointer, packed *byte, width uint, bitmap uint32, at, slope int64)
