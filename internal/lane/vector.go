package lane

import (
	"runtime"

	"golang.org/x/sys/cpu"
)

// Vector says whether this processor can run the assembly, which needs AVX2, FMA and BMI2, or arm64's NEON. Without it
// the portable twins run, and give the same bits. Only tests may change it.
var Vector = runtime.GOARCH == "arm64" || (runtime.GOARCH == "amd64" && cpu.X86.HasAVX2 && cpu.X86.HasFMA && cpu.X86.HasBMI2)
