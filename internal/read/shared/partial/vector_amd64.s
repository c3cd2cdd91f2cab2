#include "textflag.h"

#define EQUAL $0
#define LESS $0x11
#define UNORDERED $3

// START puts rows in DI, v in SI, n in CX and Absent in Y15.
#define START \
	MOVQ         rows+0(FP), DI;          \
	MOVQ         v+8(FP), SI;             \
	MOVQ         n+16(FP), CX;            \
	MOVQ         $0x7ff0000000000002, AX; \
	VMOVQ        AX, X15;                 \
	VPBROADCASTQ X15, Y15

// NEXT goes on to the next four values, whose rows are SIZE bytes further.
#define NEXT(SIZE) \
	ADDQ SIZE, DI; \
	ADDQ $32, SI;  \
	SUBQ $4, CX;   \
	JNZ  loop;     \
	VZEROUPPER;    \
	RET

// func addSumVector(rows, v *float64, n int) (left int)
TEXT ·addSumVector(SB), NOSPLIT, $0-32
	START
	MOVQ  $0, left+24(FP)
	VPXOR Y14, Y14, Y14

loop:
	VMOVUPD   (DI), Y0
	VUNPCKHPD 32(DI), Y0, Y1  // errors of steps 0, 2, 1 and 3
	VUNPCKLPD 32(DI), Y0, Y0  // sums
	VPERMPD   $0xd8, (SI), Y2 // values, in that order
	VADDPD    Y2, Y0, Y3      // TwoSum, into Y3 and Y5
	VSUBPD    Y0, Y3, Y4
	VSUBPD    Y4, Y3, Y5
	VSUBPD    Y4, Y2, Y4
	VSUBPD    Y5, Y0, Y5
	VADDPD    Y4, Y5, Y5
	VADDPD    Y5, Y1, Y4
	VSUBPD    Y1, Y4, Y6      // isExact, into Y6. It fails for an Absent too.
	VSUBPD    Y5, Y4, Y7
	VCMPPD    EQUAL, Y5, Y6, Y6
	VCMPPD    EQUAL, Y1, Y7, Y7
	VANDPD    Y7, Y6, Y6
	VORPD     Y1, Y4, Y7      // Neither the old tail nor the new may show a loss.
	VPSLLQ    $56, Y7, Y7
	VPCMPEQQ  Y14, Y7, Y7
	VANDPD    Y7, Y6, Y6
	VMOVMSKPD Y6, AX
	CMPL      AX, $15
	JNE       absent

store:
	VUNPCKLPD Y4, Y3, Y0
	VUNPCKHPD Y4, Y3, Y1
	VMOVUPD   Y0, (DI)
	VMOVUPD   Y1, 32(DI)
	NEXT($64)

absent:
	VPCMPEQQ  Y15, Y0, Y5 // An empty row takes the value.
	VBLENDVPD Y5, Y2, Y3, Y3
	VANDNPD   Y4, Y5, Y4
	VORPD     Y5, Y6, Y6
	VPCMPEQQ  Y15, Y2, Y5 // An absent value leaves the row alone.
	VBLENDVPD Y5, Y0, Y3, Y3
	VBLENDVPD Y5, Y1, Y4, Y4
	VORPD     Y5, Y6, Y6
	VMOVMSKPD Y6, AX
	CMPL      AX, $15
	JEQ       store
	MOVQ      CX, left+24(FP)
	VZEROUPPER
	RET

// func addCountVector(rows, v *float64, n int)
TEXT ·addCountVector(SB), NOSPLIT, $0-24
	START
	MOVQ         $0x3ff0000000000000, AX
	VMOVQ        AX, X14
	VPBROADCASTQ X14, Y14 // 1

loop:
	VMOVUPD   (DI), Y0
	VPCMPEQQ  Y15, Y0, Y1
	VANDNPD   Y0, Y1, Y1
	VADDPD    Y14, Y1, Y1
	VPCMPEQQ  (SI), Y15, Y2
	VBLENDVPD Y2, Y0, Y1, Y1
	VMOVUPD   Y1, (DI)
	NEXT($32)

// TAKE stores the values in Y1 over the rows in Y0 where Y2 is set, and where a row is NaN and its value is not absent.
#define TAKE \
	VCMPPD    UNORDERED, Y0, Y0, Y3; \
	VPCMPEQQ  Y15, Y1, Y4;           \
	VANDNPD   Y3, Y4, Y3;            \
	VORPD     Y3, Y2, Y2;            \
	VBLENDVPD Y2, Y1, Y0, Y0;        \
	VMOVUPD   Y0, (DI)

// func addMinVector(rows, v *float64, n int)
TEXT ·addMinVector(SB), NOSPLIT, $0-24
	START

loop:
	VMOVUPD (DI), Y0
	VMOVUPD (SI), Y1
	VCMPPD  LESS, Y0, Y1, Y2
	TAKE
	NEXT($32)

// func addMaxVector(rows, v *float64, n int)
TEXT ·addMaxVector(SB), NOSPLIT, $0-24
	START

loop:
	VMOVUPD (DI), Y0
	VMOVUPD (SI), Y1
	VCMPPD  LESS, Y1, Y0, Y2
	TAKE
	NEXT($32)
