#include "textflag.h"
#include "go_asm.h"

// Instructions that the assembler lacks. The arguments are the numbers of vector registers: sources first, as in Go.
#define THREE(OP, M, N, D) WORD $(OP | (M<<16) | (N<<5) | D)
#define FSUB_2D(M, N, D) THREE(0x4ee0d400, M, N, D)
#define FDIV_2D(M, N, D) THREE(0x6e60fc00, M, N, D)

#define LOAD(FIELD, A, B) \
	ADD  $FIELD, R7, R11; \
	VLD1 (R11), [A.B16, B.B16]

// func pickQuad(dst *float64, rows []int32, base int32, limit uint32, data unsafe.Pointer, stride int, q *quad) bool
TEXT ·pickQuad(SB), NOSPLIT, $0-65
	MOVD  dst+0(FP), R0
	MOVD  rows_base+8(FP), R1
	MOVD  rows_len+16(FP), R2
	MOVW  base+32(FP), R3
	MOVWU limit+36(FP), R4
	MOVD  data+40(FP), R5
	MOVD  stride+48(FP), R6
	MOVD  q+56(FP), R7

	MOVD  quad_offsets(R7), R8
	MOVD  quad_offsets+8(R7), R9
	ADD   R5, R8
	ADD   R5, R9
	MOVBU quad_decimal(R7), R10
	LOAD(quad_shuffle, V16, V17)
	LOAD(quad_add, V18, V19)
	LOAD(quad_divide, V20, V21)
	LOAD(quad_raw, V22, V23)
	LOAD(quad_wanted, V24, V25)
	MOVD  $0x4338000000000000, R11 // wholeBias
	VDUP  R11, V26.D2

row:
	MOVW.P 4(R1), R11
	SUBW   R3, R11
	CMPW   R4, R11
	BHS    done
	MUL    R6, R11
	ADD    R11, R8, R12
	ADD    R11, R9, R13
	VLD1   (R12), [V0.B16]
	VLD1   (R13), [V1.B16]
	VTBL   V16.B16, [V0.B16], V0.B16
	VTBL   V17.B16, [V1.B16], V1.B16
	VADD   V18.D2, V0.D2, V0.D2
	VADD   V19.D2, V1.D2, V1.D2
	FSUB_2D(26, 0, 2)
	FSUB_2D(26, 1, 3)
	CBZ    R10, blend
	FDIV_2D(20, 2, 2)
	FDIV_2D(21, 3, 3)

blend:
	VBIT V22.B16, V0.B16, V2.B16
	VBIT V23.B16, V1.B16, V3.B16
	VLD1 (R0), [V4.B16, V5.B16]
	VBIT V24.B16, V2.B16, V4.B16
	VBIT V25.B16, V3.B16, V5.B16
	VST1 [V4.B16, V5.B16], (R0)
	ADD  $128, R0
	SUBS $1, R2
	BNE  row

done:
	CMP  $0, R2
	CSET EQ, R11
	MOVB R11, ret+64(FP)
	RET
