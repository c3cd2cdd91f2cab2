#include "textflag.h"

// func transposeQuad(dst, src *float64, n int)
TEXT ·transposeQuad(SB), NOSPLIT, $0-24
	MOVD dst+0(FP), R0
	MOVD src+8(FP), R4
	MOVD n+16(FP), R5
	ADD  R5<<3, R0, R1
	ADD  R5<<3, R1, R2
	ADD  R5<<3, R2, R3
	MOVD $128, R6

block:
	VLD1.P (R4)(R6), [V0.D2, V1.D2]
	VLD1.P (R4)(R6), [V2.D2, V3.D2]
	VZIP1  V2.D2, V0.D2, V4.D2
	VZIP2  V2.D2, V0.D2, V5.D2
	VZIP1  V3.D2, V1.D2, V6.D2
	VZIP2  V3.D2, V1.D2, V7.D2
	VST1.P [V4.D2], 16(R0)
	VST1.P [V5.D2], 16(R1)
	VST1.P [V6.D2], 16(R2)
	VST1.P [V7.D2], 16(R3)
	SUB    $2, R5
	CMP    $2, R5
	BGE    block
	CBZ    R5, done

	// The last block overlaps the one before.
	SUB  $8, R0
	SUB  $8, R1
	SUB  $8, R2
	SUB  $8, R3
	SUB  $128, R4
	MOVD $2, R5
	B    block

done:
	RET

// func notAtLeastVector(a, b *Row) Mask
TEXT ·notAtLeastVector(SB), NOSPLIT, $0-18
	MOVD a+0(FP), R0
	MOVD b+8(FP), R1
	MOVD $1, R2
	MOVD $2, R3
	VMOV R2, V2.D[0] // the bits of the next two lanes
	VMOV R3, V2.D[1]
	VEOR V3.B16, V3.B16, V3.B16
	MOVD $8, R4

pair:
	VLD1.P 16(R0), [V0.D2]
	VLD1.P 16(R1), [V1.D2]
	WORD   $0x6e61e400            // FCMGE V1.D2, V0.D2, V0.D2
	VAND   V2.B16, V0.B16, V0.B16
	VORR   V0.B16, V3.B16, V3.B16
	VSHL   $2, V2.D2, V2.D2
	SUB    $1, R4
	CBNZ   R4, pair
	VADDP  V3.D2, V3.D2, V3.D2
	FMOVD  F3, R0
	MVN    R0, R0
	MOVH   R0, ret+16(FP)
	RET
