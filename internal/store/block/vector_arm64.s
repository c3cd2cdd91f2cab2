#include "go_asm.h"
#include "textflag.h"

// Go's assembler lacks these. They take the numbers of registers, with the result last.
#define THREE(OP, M, N, D) WORD $(OP | (M<<16) | (N<<5) | D)
#define USHL_4S(M, N, D) THREE(0x6ea04400, M, N, D)
#define MUL_4S(M, N, D) THREE(0x4ea09c00, M, N, D)
#define FADD_2D(M, N, D) THREE(0x4e60d400, M, N, D)
#define SSHR_4S(BY, N, D) THREE(0x4f000400, (64-BY), N, D)
#define SXTL_2D(N, D) THREE(0x0f20a400, 0, N, D)
#define SXTL2_2D(N, D) THREE(0x4f20a400, 0, N, D)
#define SCVTF_2D(N, D) THREE(0x4e61d800, 0, N, D)

// FOUR unpacks four numbers from the bytes in V0. BYTES and SHIFTS are their part of the layout.
#define FOUR(BYTES, SHIFTS) \
	VTBL   BYTES, [V0.B16], V0.B16; \
	USHL_4S(SHIFTS, 0, 0);          \
	VAND   V22.B16, V0.B16, V0.B16; \
	SSHR_4S(const_groupShift, 20, 1); \
	VADD   V1.S4, V0.S4, V0.S4;     \
	VADD   V23.S4, V20.S4, V20.S4;  \
	SXTL2_2D(0, 1);                 \
	SXTL_2D(0, 0);                  \
	SCVTF_2D(0, 0);                 \
	SCVTF_2D(1, 1);                 \
	FADD_2D(24, 0, 0);              \
	FADD_2D(24, 1, 1);              \
	VST1.P [V0.D2, V1.D2], 32(R0)

// func unpackEightsVector(out *float64, n int, data unsafe.Pointer, layout *eightLayout, rise int32, base float64)
TEXT ·unpackEightsVector(SB), NOSPLIT, $0-48
	MOVD   out+0(FP), R0
	MOVD   n+8(FP), R1
	MOVD   data+16(FP), R2
	MOVD   layout+24(FP), R3
	MOVD   eightLayout_half(R3), R4
	MOVD   eightLayout_width(R3), R5
	MOVWU  eightLayout_mask(R3), R6
	VDUP   R6, V22.S4
	MOVW   rise+32(FP), R6
	VDUP   R6, V23.S4
	MOVD   base+40(FP), R6
	VDUP   R6, V24.D2
	VLD1.P 64(R3), [V16.B16, V17.B16, V18.B16, V19.B16] // bytes and shifts
	VLD1   (R3), [V20.B16]                              // counts
	VEOR   V0.B16, V0.B16, V0.B16
	VSUB   V18.S4, V0.S4, V18.S4                        // A shift to the right is negative.
	VSUB   V19.S4, V0.S4, V19.S4
	MUL_4S(23, 20, 20)                                  // how far the line has climbed, times 32
	VSHL   $2, V23.S4, V23.S4

eight:
	VLD1 (R2), [V0.B16]
	FOUR(V16.B16, 18)
	ADD  R4, R2, R6
	VLD1 (R6), [V0.B16]
	FOUR(V17.B16, 19)
	ADD  R5, R2
	SUB  $8, R1
	CBNZ R1, eight
	RET
