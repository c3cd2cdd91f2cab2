#include "go_asm.h"
#include "textflag.h"

#define LESS $0x11
#define AT_MOST $0x12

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
