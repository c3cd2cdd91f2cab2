#include "go_asm.h"
#include "textflag.h"

// Go's assembler lacks these. Each takes the numbers of three registers of two floats, and sets D to N op M.
#define FADD2(M, N, D) WORD $(0x4e60d400 | (M<<16) | (N<<5) | D)
#define FSUB2(M, N, D) WORD $(0x4ee0d400 | (M<<16) | (N<<5) | D)
#define FMUL2(M, N, D) WORD $(0x6e60dc00 | (M<<16) | (N<<5) | D)
#define FDIV2(M, N, D) WORD $(0x6e60fc00 | (M<<16) | (N<<5) | D)
#define FCMGE2(M, N, D) WORD $(0x6e60e400 | (M<<16) | (N<<5) | D)
#define FCMGT2(M, N, D) WORD $(0x6ee0e400 | (M<<16) | (N<<5) | D)

// START puts the rows in R0 and R1, the windows in R2, their number in R3, and the bytes of a row's lanes in R4.
#define START(SECOND) \
	MOVD lasts+0(FP), R0;    \
	MOVD SECOND, R1;         \
	MOVD windows+16(FP), R2; \
	MOVD n+24(FP), R3;       \
	MOVD lanes+32(FP), R4;   \
	LSL  $3, R4

// FIELD fills a register with a field of the step's window.
#define FIELD(OFFSET, V) \
	MOVD OFFSET(R2), R6; \
	VDUP R6, V

// NEXT goes on to the next two lanes, whose offset is in R5, or else to the next step.
#define NEXT \
	ADD  $16, R5;              \
	CMP  R4, R5;               \
	BLT  pair;                 \
	ADD  $128, R0;             \
	ADD  $128, R1;             \
	ADD  $rowWindow__size, R2; \
	SUB  $1, R3;               \
	CBNZ R3, step;             \
	RET

// func extrapolateVector(lasts, firsts *float64, windows *rowWindow, n, lanes int, per float64, counter bool)
TEXT ·extrapolateVector(SB), NOSPLIT, $0-49
	START(firsts+8(FP))
	MOVD  per+40(FP), R6
	VDUP  R6, V13.D2
	VEOR  V12.B16, V12.B16, V12.B16
	MOVBU counter+48(FP), R9
	NEG   R9, R9                    // all ones for a counter

step:
	FIELD(rowWindow_factor, V10.D2)
	FIELD(rowWindow_halfGaps, V11.D2)
	MOVD ZR, R5

pair:
	ADD    R5, R0, R7
	ADD    R5, R1, R8
	VLD1   (R8), [V0.D2]
	VLD1   (R7), [V1.D2]
	FSUB2(0, 1, 1)             // the change
	FMUL2(11, 0, 2)
	FCMGT2(2, 1, 2)
	VADDP  V2.D2, V2.D2, V2.D2
	FMOVD  F2, R6
	TST    R9, R6
	BNE    nearZero
	FMUL2(10, 1, 1)

store:
	VST1 [V1.D2], (R7)
	NEXT

nearZero:
	FIELD(rowWindow_before, V3.D2)
	FIELD(rowWindow_between, V4.D2)
	FIELD(rowWindow_after, V5.D2)
	FDIV2(1, 0, 6)
	FMUL2(6, 4, 6)              // the seconds since the counter was zero
	FCMGT2(6, 3, 7)
	FCMGT2(12, 1, 8)
	VAND V8.B16, V7.B16, V7.B16
	FCMGE2(12, 0, 8)
	VAND V8.B16, V7.B16, V7.B16
	VBIT V7.B16, V6.B16, V3.B16
	FADD2(3, 4, 3)
	FADD2(5, 3, 3)
	FDIV2(4, 3, 3)
	FDIV2(13, 3, 3)
	FMUL2(3, 1, 1)
	B    store

// func instantRatesVector(lasts, befores *float64, windows *rowWindow, n, lanes int)
TEXT ·instantRatesVector(SB), NOSPLIT, $0-40
	START(befores+8(FP))
	VEOR V12.B16, V12.B16, V12.B16

step:
	FIELD(rowWindow_between, V10.D2)
	MOVD ZR, R5

pair:
	ADD  R5, R0, R7
	ADD  R5, R1, R8
	VLD1 (R8), [V0.D2]
	VLD1 (R7), [V1.D2]
	FCMGT2(1, 0, 2)
	VBIT V2.B16, V12.B16, V0.B16 // A counter that was reset began at zero.
	FSUB2(0, 1, 1)
	FDIV2(10, 1, 1)
	VST1 [V1.D2], (R7)
	NEXT
