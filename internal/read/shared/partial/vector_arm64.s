#include "textflag.h"

// Go's assembler lacks these. Each takes the numbers of three registers of two floats, and sets D to N op M.
#define FADD2(M, N, D) WORD $(0x4e60d400 | (M<<16) | (N<<5) | D)
#define FSUB2(M, N, D) WORD $(0x4ee0d400 | (M<<16) | (N<<5) | D)
#define FCMEQ2(M, N, D) WORD $(0x4e60e400 | (M<<16) | (N<<5) | D)
#define FCMGT2(M, N, D) WORD $(0x6ee0e400 | (M<<16) | (N<<5) | D)

// START puts rows in R0, v in R1, n in R2 and Absent in V31.
#define START \
	MOVD rows+0(FP), R0;          \
	MOVD v+8(FP), R1;             \
	MOVD n+16(FP), R2;            \
	MOVD $0x7ff0000000000002, R3; \
	VDUP R3, V31.D2

#define NEXT \
	SUB  $2, R2;   \
	CBNZ R2, loop; \
	RET

// func addSumVector(rows, v *float64, n int) (left int)
TEXT ·addSumVector(SB), NOSPLIT, $0-32
	START
	MOVD ZR, left+24(FP)
	VEOR V30.B16, V30.B16, V30.B16

loop:
	VLD2   (R0), [V0.D2, V1.D2] // sums and errors
	VLD1.P 16(R1), [V2.D2]
	FADD2(2, 0, 3)              // TwoSum, into V3 and V5
	FSUB2(0, 3, 4)
	FSUB2(4, 3, 5)
	FSUB2(4, 2, 4)
	FSUB2(5, 0, 5)
	FADD2(4, 5, 5)
	FADD2(5, 1, 4)
	FSUB2(1, 4, 6)              // isExact, into V6
	FSUB2(5, 4, 7)
	FCMEQ2(5, 6, 6)
	FCMEQ2(1, 7, 7)
	VAND   V7.B16, V6.B16, V6.B16
	VORR   V1.B16, V4.B16, V7.B16 // Neither the old tail nor the new may show a loss.
	VSHL   $56, V7.D2, V7.D2
	VCMEQ  V30.D2, V7.D2, V7.D2
	VAND   V7.B16, V6.B16, V6.B16
	VCMEQ  V31.D2, V0.D2, V5.D2 // An empty row takes the value.
	VBIT   V5.B16, V2.B16, V3.B16
	VBIT   V5.B16, V30.B16, V4.B16
	VORR   V5.B16, V6.B16, V6.B16
	VCMEQ  V31.D2, V2.D2, V5.D2 // An absent value leaves the row alone.
	VBIT   V5.B16, V0.B16, V3.B16
	VBIT   V5.B16, V1.B16, V4.B16
	VORR   V5.B16, V6.B16, V6.B16
	VMOV   V6.D[0], R4
	VMOV   V6.D[1], R5
	AND    R5, R4
	CBZ    R4, stop
	VST2.P [V3.D2, V4.D2], 32(R0)
	NEXT

stop:
	MOVD R2, left+24(FP)
	RET

// func addCountVector(rows, v *float64, n int)
TEXT ·addCountVector(SB), NOSPLIT, $0-24
	START
	MOVD $0x3ff0000000000000, R3
	VDUP R3, V30.D2 // 1

loop:
	VLD1   (R0), [V0.D2]
	VLD1.P 16(R1), [V1.D2]
	FADD2(30, 0, 2)
	VCMEQ  V31.D2, V0.D2, V3.D2
	VBIT   V3.B16, V30.B16, V2.B16
	VCMEQ  V31.D2, V1.D2, V3.D2
	VBIT   V3.B16, V0.B16, V2.B16
	VST1.P [V2.D2], 16(R0)
	NEXT

// TAKE stores the values in V1 over the rows in V0 where V2 is set, and where a row is NaN and its value is not absent.
#define TAKE \
	FCMEQ2(0, 0, 3);               \
	VCMEQ  V31.D2, V1.D2, V4.D2;   \
	VORR   V4.B16, V3.B16, V3.B16; \
	VBIT   V2.B16, V1.B16, V0.B16; \
	VBIF   V3.B16, V1.B16, V0.B16; \
	VST1.P [V0.D2], 16(R0)

// func addMinVector(rows, v *float64, n int)
TEXT ·addMinVector(SB), NOSPLIT, $0-24
	START

loop:
	VLD1   (R0), [V0.D2]
	VLD1.P 16(R1), [V1.D2]
	FCMGT2(1, 0, 2)
	TAKE
	NEXT

// func addMaxVector(rows, v *float64, n int)
TEXT ·addMaxVector(SB), NOSPLIT, $0-24
	START

loop:
	VLD1   (R0), [V0.D2]
	VLD1.P 16(R1), [V1.D2]
	FCMGT2(0, 1, 2)
	TAKE
	NEXT
