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

// foldExtremesVector and addRowsVector go through the rows for two lanes after another, with the state in R0 and the lanes' first row in R1.
#define START_FOLD \
	MOVD s+0(FP), R0;      \
	MOVD rows+8(FP), R1;   \
	MOVD n+16(FP), R2;     \
	MOVD lanes+24(FP), R3; \
	MOVD $128, R4

#define NEXT_PAIR \
	ADD  $16, R0;  \
	ADD  $16, R1;  \
	SUB  $2, R3;   \
	CBNZ R3, pair; \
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

// func foldExtremesVector(s, rows *float64, n, lanes int, greatest bool)
TEXT ·foldExtremesVector(SB), NOSPLIT, $0-33
	START_FOLD
	MOVBU greatest+32(FP), R6
	LSL   $63, R6
	VDUP  R6, V10.D2          // The greatest is the least with its sign flipped.

pair:
	VLD1 (R0), [V0.D2]
	VEOR V10.B16, V0.B16, V0.B16
	MOVD R1, R5
	MOVD R2, R6

row:
	VLD1.P (R5)(R4), [V1.D2]
	VEOR   V10.B16, V1.B16, V1.B16
	FCMGT2(1, 0, 2)
	FCMGE2(0, 0, 3)                // not NaN
	VBIT   V2.B16, V1.B16, V0.B16
	VBIF   V3.B16, V1.B16, V0.B16
	SUB    $1, R6
	CBNZ   R6, row
	VEOR   V10.B16, V0.B16, V0.B16
	VST1   [V0.D2], (R0)
	NEXT_PAIR

// func addRowsVector(s, rows *float64, n, lanes int)
TEXT ·addRowsVector(SB), NOSPLIT, $0-32
	START_FOLD

pair:
	ADD  $rowSums_b, R0, R7
	VLD1 (R0), [V0.D2]
	VLD1 (R7), [V1.D2]
	MOVD R1, R5
	MOVD R2, R6

row:
	VLD1.P (R5)(R4), [V2.D2]
	FADD2(2, 0, 3)           // TwoSum, into V3 and V4
	FSUB2(0, 3, 4)
	FSUB2(4, 3, 5)
	FSUB2(4, 2, 4)
	FSUB2(5, 0, 5)
	FADD2(4, 5, 4)
	FADD2(4, 1, 1)
	VMOV   V3.B16, V0.B16
	SUB    $1, R6
	CBNZ   R6, row
	VST1   [V0.D2], (R0)
	VST1   [V1.D2], (R7)
	NEXT_PAIR

// func applyVector(rows *float64, n, lanes int, op vectorOp, a, b float64)
TEXT ·applyVector(SB), NOSPLIT, $0-48
	MOVD rows+0(FP), R0
	MOVD n+8(FP), R1
	MOVD lanes+16(FP), R2
	MOVD op+24(FP), R3
	MOVD a+32(FP), R6
	VDUP R6, V10.D2
	MOVD b+40(FP), R6
	VDUP R6, V11.D2
	MOVD $0x7ff0000000000002, R6
	VDUP R6, V12.D2              // Absent

step:
	MOVD R0, R4
	MOVD R2, R5

pair:
	VLD1  (R4), [V0.D2]
	VCMEQ V12.D2, V0.D2, V2.D2
	CMP   $const_opOver, R3
	BLT   times
	BEQ   over
	CMP   $const_opPlus, R3
	BEQ   plus
	FCMGE2(10, 0, 3)
	FCMGE2(0, 11, 4)
	VAND  V4.B16, V3.B16, V3.B16
	VBIF  V3.B16, V12.B16, V0.B16
	B     store

times:
	FMUL2(10, 0, 0)
	B store

over:
	FDIV2(10, 0, 0)
	B store

plus:
	FADD2(10, 0, 0)

store:
	VBIT   V2.B16, V12.B16, V0.B16
	VST1.P [V0.D2], 16(R4)
	SUB    $2, R5
	CBNZ   R5, pair
	ADD    $128, R0
	SUB    $1, R1
	CBNZ   R1, step
	RET
