#include "textflag.h"
#include "go_asm.h"

// Four lanes of a row lie within 16 bytes. A table look-up moves each lane's four bytes into place, and a shift and a mask cut its
// number out. The loops take four lanes at a time through all the rows.

// Instructions that the assembler lacks. The arguments are the numbers of vector registers: sources first, as in Go.
#define THREE(OP, M, N, D) WORD $(OP | (M<<16) | (N<<5) | D)
#define USHL_4S(M, N, D) THREE(0x6ea04400, M, N, D)
#define MUL_4S(M, N, D) THREE(0x4ea09c00, M, N, D)
#define FMUL_2D(M, N, D) THREE(0x6e60dc00, M, N, D)
#define FADD_2D(M, N, D) THREE(0x4e60d400, M, N, D)
#define FDIV_2D(M, N, D) THREE(0x6e60fc00, M, N, D)
#define SSHR_4S(BY, N, D) THREE(0x4f000400, (64-BY), N, D)
#define SXTL_2D(N, D) THREE(0x0f20a400, 0, N, D)
#define SXTL2_2D(N, D) THREE(0x4f20a400, 0, N, D)
#define SCVTF_2D(N, D) THREE(0x4e61d800, 0, N, D)

#define CONSTANT(X, V) \
	MOVW $X, R11; \
	VDUP R11, V.S4

#define CONSTANTS \
	CONSTANT(0, V26);          \
	CONSTANT(7, V27);          \
	CONSTANT(1, V28);          \
	CONSTANT(0x01010101, V29); \
	CONSTANT(0x03020100, V30); \
	CONSTANT(const_widthMask, V31)

// LAYOUT finds where four lanes lie in a row, from their widths in V5. R6 is the bit at which the first starts, and moves on past
// the last. R7 gets the address of their bytes in the row at R4. V0 gets the look-up, V1 the shifts (negative) and V2 the masks.
#define LAYOUT \
	VAND V31.B16, V5.B16, V5.B16;      \
	VEXT $12, V5.B16, V26.B16, V6.B16; \
	VADD V5.S4, V6.S4, V6.S4;          \
	VEXT $8, V6.B16, V26.B16, V7.B16;  \
	VADD V7.S4, V6.S4, V6.S4;          \
	ADD  R6>>3, R4, R7;                \
	AND  $7, R6, R11;                  \
	VDUP R11, V7.S4;                   \
	VMOV V6.S[3], R11;                 \
	ADD  R11, R6;                      \
	VSUB V5.S4, V6.S4, V6.S4;          \
	VADD V7.S4, V6.S4, V6.S4;          \
	VAND V27.B16, V6.B16, V1.B16;      \
	VSUB V1.S4, V26.S4, V1.S4;         \
	VUSHR $3, V6.S4, V6.S4;            \
	MUL_4S(29, 6, 6);                  \
	VADD V30.S4, V6.S4, V0.S4;         \
	USHL_4S(5, 28, 2);                 \
	VSUB V28.S4, V2.S4, V2.S4

// NUMBERS sets V5 to the four lanes' numbers in the row at bit R12.
#define NUMBERS \
	ADD  R12>>3, R7, R11;          \
	VLD1 (R11), [V5.B16];          \
	AND  $7, R12, R11;             \
	VDUP R11, V6.S4;               \
	VSUB V6.S4, V1.S4, V6.S4;      \
	VTBL V0.B16, [V5.B16], V5.B16; \
	USHL_4S(6, 5, 5);              \
	VAND V2.B16, V5.B16, V5.B16

// func unpackTableVector(out *ints, groups int, t *table, data *byte, pitch int)
TEXT ·unpackTableVector(SB), NOSPLIT, $0-40
	MOVD out+0(FP), R0
	MOVD t+16(FP), R10
	MOVD table_widths(R10), R5
	MOVD table_add(R10), R13
	MOVD table_step(R10), R14
	MOVD table_shift(R10), R11
	NEG  R11, R11
	VDUP R11, V16.S4
	MOVD data+24(FP), R4
	MOVD pitch+32(FP), R3
	CONSTANTS
	MOVD $0, R6
	MOVD $4, R8 // quads left

quad:
	VLD1 (R5), [V5.S4]
	USHL_4S(16, 5, 5)
	LAYOUT
	VLD1.P 16(R13), [V3.S4]
	VLD1.P 16(R14), [V4.S4]
	VUSHR $1, V2.S4, V5.S4 // The bias is the top bit of the mask.
	VEOR V2.B16, V5.B16, V5.B16
	VSUB V5.S4, V3.S4, V3.S4
	MOVD groups+8(FP), R1
	MOVD R0, R9
	MOVD $0, R12

group:
	NUMBERS
	VADD V3.S4, V5.S4, V5.S4
	VST1 [V5.S4], (R9)
	VADD V4.S4, V3.S4, V3.S4
	ADD  R3, R12
	ADD  $group__size, R9
	SUB  $1, R1
	CBNZ R1, group

	ADD  $16, R0
	ADD  $16, R5
	SUB  $1, R8
	CBNZ R8, quad
	RET

// func pickVector(out *lane.Row, rows []int32, start int32, from *group, s *scaling, data *byte, lanes, decimal lane.Mask) int
TEXT ·pickVector(SB), NOSPLIT, $0-80
	MOVD  out+0(FP), R0
	MOVD  rows_base+8(FP), R1
	MOVD  rows_len+16(FP), R2
	MOVW  start+32(FP), R13
	MOVD  from+40(FP), R5
	MOVD  s+48(FP), R14
	MOVD  data+56(FP), R4
	MOVHU lanes+64(FP), R8
	MOVHU decimal+66(FP), R15
	MOVD  group_at(R5), R11
	ADD   R11, R4
	MOVD  group_pitch(R5), R3
	CONSTANTS
	MOVD  $0, R6

quad:
	VLD1 (R5), [V5.S4]
	LAYOUT
	TST  $15, R8
	BEQ  next
	ADD  $(const_baseTable*64), R5, R11
	VLD1 (R11), [V3.S4]
	ADD  $(const_riseTable*64), R5, R11
	VLD1 (R11), [V4.S4]
	ADD  $scaling_factor, R14, R11
	VLD1 (R11), [V16.D2, V17.D2]
	ADD  $scaling_first, R14, R11
	VLD1 (R11), [V18.D2, V19.D2]
	ADD  $scaling_scale, R14, R11
	VLD1 (R11), [V20.D2, V21.D2]
	MOVD R0, R9
	MOVD $0, R10 // rows done

row:
	MOVW (R1)(R10<<2), R12
	SUB  R13, R12
	CMP  $const_groupLen, R12
	BHS  next
	VDUP R12, V7.S4
	MUL  R3, R12
	NUMBERS
	MUL_4S(4, 7, 7)
	SSHR_4S(const_groupShift, 7, 7)
	VADD V3.S4, V7.S4, V7.S4
	VADD V7.S4, V5.S4, V5.S4
	SXTL_2D(5, 6)
	SXTL2_2D(5, 7)
	SCVTF_2D(6, 6)
	SCVTF_2D(7, 7)
	FMUL_2D(16, 6, 6)
	FMUL_2D(17, 7, 7)
	FADD_2D(18, 6, 6)
	FADD_2D(19, 7, 7)
	TST  $15, R15
	BEQ  store
	FDIV_2D(20, 6, 6)
	FDIV_2D(21, 7, 7)

store:
	VST1 [V6.D2, V7.D2], (R9)
	ADD  $128, R9
	ADD  $1, R10
	CMP  R2, R10
	BLT  row

next:
	ADD  $32, R0
	ADD  $16, R5
	ADD  $32, R14
	LSR  $4, R15
	LSR  $4, R8
	CBNZ R8, quad
	MOVD R10, ret+72(FP)
	RET
