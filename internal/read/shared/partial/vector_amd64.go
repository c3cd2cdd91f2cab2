package partial

import "golang.org/x/sys/cpu"

// hasAVX512 is read by the assembly. It leaves out the first processors with those instructions, which they slowed down.
var hasAVX512 = cpu.X86.HasAVX512VBMI
