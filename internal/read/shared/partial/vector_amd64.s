#include "textflag.h"

#define LESS $0x11
#define NOT_EQUAL $4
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

// func addSumVector(rows, v *float64, n int)
TEXT ·addSumVector(SB), NOSPLIT, $0-24
	START
	CMPQ         CX, $8
	JLT          loop
	CMPB         ·hasAVX512(SB), $0
	JEQ          loop
	VPBROADCASTQ AX, Z15
	MOVQ         $0x0703060205010400, AX
	VMOVQ        AX, X14
	VPMOVZXBQ    X14, Z14                // the order of the steps once rows are unpacked

eight:
	VMOVUPD   (DI), Z0
	VUNPCKHPD 64(DI), Z0, Z1  // errors
	VUNPCKLPD 64(DI), Z0, Z0  // sums
	VPERMPD   (SI), Z14, Z2   // values
	VPCMPQ    NOT_EQUAL, Z15, Z0, K1
	VPCMPQ    NOT_EQUAL, Z15, Z2, K2
	VMOVAPD   Z2, Z3          // An empty row takes the value.
	VADDPD    Z2, Z0, K1, Z3  // TwoSum, into Z3 and Z4
	VSUBPD    Z0, Z3, Z4
	VSUBPD    Z4, Z3, Z5
	VSUBPD    Z4, Z2, Z4
	VSUBPD    Z5, Z0, Z5
	VADDPD    Z4, Z5, Z4
	VADDPD.Z  Z4, Z1, K1, Z4
	VMOVAPD   Z3, K2, Z0      // An absent value leaves the row alone.
	VMOVAPD   Z4, K2, Z1
	VUNPCKLPD Z1, Z0, Z3
	VUNPCKHPD Z1, Z0, Z4
	VMOVUPD   Z3, (DI)
	VMOVUPD   Z4, 64(DI)
	SUBQ      $-128, DI
	ADDQ      $64, SI
	SUBQ      $8, CX
	CMPQ      CX, $8
	JGE       eight
	TESTQ     CX, CX
	JNZ       loop
	VZEROUPPER
	RET

loop:
	VMOVUPD   (DI), Y0
	VUNPCKHPD 32(DI), Y0, Y1  // errors of steps 0, 2, 1 and 3
	VUNPCKLPD 32(DI), Y0, Y0  // sums
	VPERMPD   $0xd8, (SI), Y2 // values, in that order
	VADDPD    Y2, Y0, Y3      // TwoSum, into Y3 and Y4
	VSUBPD    Y0, Y3, Y4
	VSUBPD    Y4, Y3, Y5
	VSUBPD    Y4, Y2, Y4
	VSUBPD    Y5, Y0, Y5
	VADDPD    Y4, Y5, Y4
	VADDPD    Y4, Y1, Y4
	VCMPPD    UNORDERED, Y3, Y3, Y5
	VMOVMSKPD Y5, AX
	TESTL     AX, AX
	JNZ       absent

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
	VPCMPEQQ  Y15, Y2, Y5 // An absent value leaves the row alone.
	VBLENDVPD Y5, Y0, Y3, Y3
	VBLENDVPD Y5, Y1, Y4, Y4
	JMP       store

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
