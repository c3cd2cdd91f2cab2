#include "go_asm.h"
#include "textflag.h"

#define LESS $0x11
#define AT_MOST $0x12
#define NOT_AT_MOST $0x16
#define UNORDERED $3

// START puts the rows in DI and SI, the windows in R8, their number in CX, and the bytes of a row's lanes in DX.
#define START(SECOND) \
	MOVQ lasts+0(FP), DI;    \
	MOVQ SECOND, SI;         \
	MOVQ windows+16(FP), R8; \
	MOVQ n+24(FP), CX;       \
	MOVQ lanes+32(FP), DX;   \
	SHLQ $3, DX

// NEXT goes on to the next quad, whose offset is in BX, or else to the next step.
#define NEXT \
	ADDQ $32, BX;              \
	CMPQ BX, DX;               \
	JLT  quad;                 \
	ADDQ $128, DI;             \
	ADDQ $128, SI;             \
	ADDQ $rowWindow__size, R8; \
	DECQ CX;                   \
	JNZ  step;                 \
	VZEROUPPER;                \
	RET

// foldExtremesVector and addRowsVector go through the rows for one quad after another, with the state in DI and the quad's first row in SI.
#define START_FOLD \
	MOVQ s+0(FP), DI;    \
	MOVQ rows+8(FP), SI; \
	MOVQ n+16(FP), CX;   \
	MOVQ lanes+24(FP), DX; \
	SHLQ $7, CX

#define NEXT_ROW \
	ADDQ $128, BX; \
	CMPQ BX, CX;   \
	JLT  row

#define NEXT_QUAD \
	ADDQ $32, DI; \
	ADDQ $32, SI; \
	SUBQ $4, DX;  \
	JNZ  quad;    \
	VZEROUPPER;   \
	RET

// func extrapolateVector(lasts, firsts *float64, windows *rowWindow, n, lanes int, per float64, counter bool)
TEXT ·extrapolateVector(SB), NOSPLIT, $0-49
	START(firsts+8(FP))
	VBROADCASTSD per+40(FP), Y13
	VXORPD       Y12, Y12, Y12
	MOVBLZX      counter+48(FP), R9
	NEGL         R9                 // all ones for a counter

step:
	VBROADCASTSD rowWindow_factor(R8), Y10
	VBROADCASTSD rowWindow_halfGaps(R8), Y11
	XORQ         BX, BX

quad:
	VMOVUPD   (SI)(BX*1), Y0
	VMOVUPD   (DI)(BX*1), Y1
	VSUBPD    Y0, Y1, Y1       // the change
	VMULPD    Y11, Y0, Y2
	VCMPPD    LESS, Y1, Y2, Y2
	VMOVMSKPD Y2, AX
	TESTL     R9, AX
	JNZ       nearZero
	VMULPD    Y10, Y1, Y1

store:
	VMOVUPD Y1, (DI)(BX*1)
	NEXT

nearZero:
	VBROADCASTSD rowWindow_before(R8), Y3
	VBROADCASTSD rowWindow_between(R8), Y4
	VBROADCASTSD rowWindow_after(R8), Y5
	VDIVPD       Y1, Y0, Y6
	VMULPD       Y6, Y4, Y6                // the seconds since the counter was zero
	VCMPPD       LESS, Y3, Y6, Y7
	VCMPPD       LESS, Y1, Y12, Y8
	VANDPD       Y8, Y7, Y7
	VCMPPD       AT_MOST, Y0, Y12, Y8
	VANDPD       Y8, Y7, Y7
	VBLENDVPD    Y7, Y6, Y3, Y3
	VADDPD       Y3, Y4, Y3
	VADDPD       Y5, Y3, Y3
	VDIVPD       Y4, Y3, Y3
	VDIVPD       Y13, Y3, Y3
	VMULPD       Y3, Y1, Y1
	JMP          store

// func instantRatesVector(lasts, befores *float64, windows *rowWindow, n, lanes int)
TEXT ·instantRatesVector(SB), NOSPLIT, $0-40
	START(befores+8(FP))

step:
	VBROADCASTSD rowWindow_between(R8), Y10
	XORQ         BX, BX

quad:
	VMOVUPD (SI)(BX*1), Y0
	VMOVUPD (DI)(BX*1), Y1
	VCMPPD  LESS, Y0, Y1, Y2
	VANDNPD Y0, Y2, Y0       // A counter that was reset began at zero.
	VSUBPD  Y0, Y1, Y1
	VDIVPD  Y10, Y1, Y1
	VMOVUPD Y1, (DI)(BX*1)
	NEXT

// func foldExtremesVector(s, rows *float64, n, lanes int, greatest bool)
TEXT ·foldExtremesVector(SB), NOSPLIT, $0-33
	START_FOLD
	MOVBQZX      greatest+32(FP), AX
	SHLQ         $63, AX
	VMOVQ        AX, X10
	VPBROADCASTQ X10, Y10 // The greatest is the least with its sign flipped.

quad:
	VXORPD (DI), Y10, Y0
	XORQ   BX, BX

row:
	VXORPD    (SI)(BX*1), Y10, Y1
	VCMPPD    UNORDERED, Y0, Y0, Y2
	VMINPD    Y0, Y1, Y0            // Y0 unless Y1 is less
	VBLENDVPD Y2, Y1, Y0, Y0
	NEXT_ROW
	VXORPD    Y0, Y10, Y0
	VMOVUPD   Y0, (DI)
	NEXT_QUAD

// func addRowsVector(s, rows *float64, n, lanes int)
TEXT ·addRowsVector(SB), NOSPLIT, $0-32
	START_FOLD

quad:
	VMOVUPD (DI), Y0
	VMOVUPD rowSums_b(DI), Y1
	XORQ    BX, BX

row:
	VMOVUPD (SI)(BX*1), Y2
	VADDPD  Y2, Y0, Y3        // TwoSum, into Y3 and Y4
	VSUBPD  Y0, Y3, Y4
	VSUBPD  Y4, Y3, Y5
	VSUBPD  Y4, Y2, Y4
	VSUBPD  Y5, Y0, Y5
	VADDPD  Y4, Y5, Y4
	VADDPD  Y4, Y1, Y1
	VMOVAPD Y3, Y0
	NEXT_ROW
	VMOVUPD Y0, (DI)
	VMOVUPD Y1, rowSums_b(DI)
	NEXT_QUAD

// func applyVector(rows *float64, n, lanes int, op vectorOp, a, b float64)
TEXT ·applyVector(SB), NOSPLIT, $0-48
	MOVQ         rows+0(FP), DI
	MOVQ         n+8(FP), CX
	MOVQ         lanes+16(FP), DX
	MOVQ         op+24(FP), R8
	VBROADCASTSD a+32(FP), Y10
	VBROADCASTSD b+40(FP), Y11
	MOVQ         $0x7ff0000000000002, AX
	VMOVQ        AX, X12
	VPBROADCASTQ X12, Y12                // Absent

step:
	XORQ BX, BX

quad:
	VMOVUPD  (DI)(BX*8), Y0
	VPCMPEQQ Y12, Y0, Y2    // the lanes that end up absent
	CMPQ     R8, $const_opOver
	JLT      times
	JEQ      over
	CMPQ     R8, $const_opPlus
	JEQ      plus
	VCMPPD   NOT_AT_MOST, Y0, Y10, Y2
	VCMPPD   NOT_AT_MOST, Y11, Y0, Y3
	VORPD    Y3, Y2, Y2
	JMP      store

times:
	VMULPD Y10, Y0, Y0
	JMP    store

over:
	VDIVPD Y10, Y0, Y0
	JMP    store

plus:
	VADDPD Y10, Y0, Y0

store:
	VBLENDVPD Y2, Y12, Y0, Y0
	VMOVUPD   Y0, (DI)(BX*8)
	ADDQ      $4, BX
	CMPQ      BX, DX
	JLT       quad
	ADDQ      $128, DI
	DECQ      CX
	JNZ       step
	VZEROUPPER
	RET
