#include "go_asm.h"
#include "textflag.h"

#define AT_LEAST $0x1d

DATA measures<>+0(SB)/8, $0x4330000000000000  // 2^52, whose low bits hold an integer
DATA measures<>+8(SB)/8, $0x3f50620000000000  // the two parts of 0.001, as in seconds
DATA measures<>+16(SB)/8, $0x3e7374bc6a7ef9db
DATA measures<>+24(SB)/8, $0x3fe0000000000000 // 0.5
DATA measures<>+32(SB)/8, $0x3ff199999999999a // 1.1
DATA measures<>+40(SB)/8, $0x3ff1000000000000 // 17/16
GLOBL measures<>(SB), RODATA|NOPTR, $48

// TIMES sets Y to the times at the four indexes in INDEXES. X is its lower half. Plain loads are quicker than a gather.
#define TIMES(INDEXES, X, Y) \
	VMOVQ       INDEXES, AX;             \
	VPEXTRQ     $1, INDEXES, BX;         \
	MOVL        AX, R10;                 \
	MOVL        BX, R11;                 \
	SHRQ        $32, AX;                 \
	SHRQ        $32, BX;                 \
	VMOVQ       (SI)(R10*8), X;          \
	VMOVQ       (SI)(R11*8), X5;         \
	VPINSRQ     $1, (SI)(AX*8), X, X;    \
	VPINSRQ     $1, (SI)(BX*8), X5, X5;  \
	VINSERTI128 $1, X5, Y, Y

// SECONDS turns milliseconds into seconds. They are below 2^52, and negative only in a window with too few samples.
#define SECONDS(Y) \
	VPOR   Y10, Y, Y;  \
	VSUBPD Y10, Y, Y;  \
	VMULPD Y12, Y, Y5; \
	VMULPD Y11, Y, Y;  \
	VADDPD Y5, Y, Y

// LIMIT is half of limitEdges. Y4 has 1.1 intervals, and Y6 half of one.
#define LIMIT(EDGE) \
	VCMPPD    AT_LEAST, Y4, EDGE, Y5; \
	VBLENDVPD Y5, Y6, EDGE, EDGE

// STORE_PAIRS stores two neighbouring fields of four windows.
#define STORE_PAIRS(A, B, FIELD) \
	VUNPCKLPD    B, A, Y5;                              \
	VUNPCKHPD    B, A, Y6;                              \
	VMOVUPD      X5, (FIELD)(DI);                       \
	VMOVUPD      X6, (FIELD+rowWindow__size)(DI);       \
	VEXTRACTF128 $1, Y5, (FIELD+2*rowWindow__size)(DI); \
	VEXTRACTF128 $1, Y6, (FIELD+3*rowWindow__size)(DI)

// func measureVector(windows *rowWindow, los, his *int32, n int, t *int64, last int, start, step, reach int64, per float64)
TEXT ·measureVector(SB), NOSPLIT, $0-80
	MOVQ         windows+0(FP), DI
	MOVQ         los+8(FP), R8
	MOVQ         his+16(FP), R9
	MOVQ         t+32(FP), SI
	MOVQ         last+40(FP), AX
	VMOVQ        AX, X7
	VPBROADCASTD X7, X7
	MOVQ         start+48(FP), AX
	MOVQ         step+56(FP), BX
	VMOVQ        AX, X8
	ADDQ         BX, AX
	VPINSRQ      $1, AX, X8, X8
	VPBROADCASTQ step+56(FP), Y9
	VPADDQ       Y9, Y9, Y9
	VPADDQ       X9, X8, X0
	VINSERTI128  $1, X0, Y8, Y8           // the starts of four windows
	VPADDQ       Y9, Y9, Y9
	VBROADCASTSD measures<>+0(SB), Y10
	VBROADCASTSD measures<>+8(SB), Y11
	VBROADCASTSD measures<>+16(SB), Y12
	VBROADCASTSD measures<>+24(SB), Y13
	VPBROADCASTQ reach+64(FP), Y14
	XORL         CX, CX

quad:
	// An index that is out of range belongs to an empty window, and becomes the last.
	VPCMPEQD  X4, X4, X4
	VPADDD    (R9)(CX*4), X4, X4
	VPMINUD   X4, X7, X4
	VPMINUD   (R8)(CX*4), X7, X3
	TIMES(X3, X0, Y0)
	TIMES(X4, X1, Y1)
	VPSUBD    X3, X4, X3
	VCVTDQ2PD X3, Y3             // gaps
	VPADDQ    Y14, Y8, Y2
	VPSUBQ    Y1, Y2, Y2
	VPSUBQ    Y0, Y1, Y1
	VPSUBQ    Y8, Y0, Y0
	SECONDS(Y0)
	SECONDS(Y1)
	SECONDS(Y2)

	// This is nearEdges.
	VMAXPD       Y0, Y2, Y4
	VMULPD       Y3, Y4, Y4
	VBROADCASTSD measures<>+40(SB), Y5
	VMULPD       Y1, Y5, Y5
	VCMPPD       AT_LEAST, Y5, Y4, Y4
	VTESTPD      Y4, Y4
	JZ           limited

	VDIVPD       Y3, Y1, Y6
	VBROADCASTSD measures<>+32(SB), Y4
	VMULPD       Y6, Y4, Y4
	VMULPD       Y13, Y6, Y6
	LIMIT(Y0)
	LIMIT(Y2)

limited:
	VMULPD Y13, Y3, Y3
	STORE_PAIRS(Y0, Y1, rowWindow_before)
	STORE_PAIRS(Y2, Y3, rowWindow_after)

	VADDPD       Y0, Y1, Y0
	VADDPD       Y2, Y0, Y0
	VDIVPD       Y1, Y0, Y0
	VBROADCASTSD per+72(FP), Y1
	VDIVPD       Y1, Y0, Y0
	VEXTRACTF128 $1, Y0, X1
	VMOVLPD      X0, rowWindow_factor(DI)
	VMOVHPD      X0, (rowWindow_factor+rowWindow__size)(DI)
	VMOVLPD      X1, (rowWindow_factor+2*rowWindow__size)(DI)
	VMOVHPD      X1, (rowWindow_factor+3*rowWindow__size)(DI)

	VPADDQ Y9, Y8, Y8
	ADDQ   $(4*rowWindow__size), DI
	ADDQ   $4, CX
	CMPQ   CX, n+24(FP)
	JLT    quad
	VZEROUPPER
	RET
