#include "go_asm.h"
#include "textflag.h"

// In both functions DI is the windows, BX the first lane of a quad, DX the number of windows and CX the samples left.

DATA moments<>+0(SB)/8, $0x3ff0000000000000  // 1
DATA moments<>+8(SB)/8, $0x4338000000000000  // 1.5 * 2^52, whose low bits hold an integer of either sign
DATA moments<>+16(SB)/8, $0x3f50620000000000 // the two parts of 0.001, as in seconds
DATA moments<>+24(SB)/8, $0x3e7374bc6a7ef9db
GLOBL moments<>(SB), RODATA|NOPTR, $32

// STARTS sets R8 to R11 to the first indexes of a quad's windows.
#define STARTS \
	MOVL (abreast_los+0)(DI)(BX*4), R8;  \
	MOVL (abreast_los+4)(DI)(BX*4), R9;  \
	MOVL (abreast_los+8)(DI)(BX*4), R10; \
	MOVL (abreast_los+12)(DI)(BX*4), R11

// LOAD sets Y to the words at those indexes from BASE.
#define LOAD(BASE, Y) \
	VBROADCASTSD (BASE)(R8*8), Y;   \
	VBROADCASTSD (BASE)(R9*8), Y4;  \
	VBROADCASTSD (BASE)(R10*8), Y5; \
	VBROADCASTSD (BASE)(R11*8), Y6; \
	VBLENDPD     $2, Y4, Y, Y;      \
	VBLENDPD     $8, Y6, Y5, Y5;    \
	VBLENDPD     $12, Y5, Y, Y

#define SUM(I) (abreast_sums+I*rowSums__size+rowSums_a)(DI)(BX*8)
#define SHED(I) (abreast_sums+I*rowSums__size+rowSums_b)(DI)(BX*8)

// PLUS is pair.plus for sums[I]. It leaves the new pair in Y5 and Y4.
#define PLUS(Y, I) \
	VMOVUPD SUM(I), Y4;      \
	VADDPD  Y, Y4, Y5;       \
	VSUBPD  Y4, Y5, Y6;      \
	VSUBPD  Y6, Y5, Y7;      \
	VSUBPD  Y7, Y4, Y4;      \
	VSUBPD  Y6, Y, Y6;       \
	VADDPD  Y6, Y4, Y4;      \
	VADDPD  SHED(I), Y4, Y4; \
	VMOVUPD Y5, SUM(I);      \
	VMOVUPD Y4, SHED(I)

// func spreadsVector(w *abreast, v *float64, n int)
TEXT ·spreadsVector(SB), NOSPLIT, $0-24
	MOVQ         w+0(FP), DI
	MOVQ         v+8(FP), SI
	MOVQ         n+16(FP), CX
	MOVQ         abreast_n(DI), DX
	VBROADCASTSD moments<>+0(SB), Y8
	VMOVAPD      Y8, Y9              // the number of the sample

sample:
	XORQ BX, BX

quad:
	STARTS
	LOAD(SI, Y0)
	VMOVUPD SUM(0), Y1
	VADDPD  SHED(0), Y1, Y1
	VSUBPD  Y1, Y0, Y1      // the gap
	VDIVPD  Y9, Y1, Y2
	PLUS(Y2, 0)
	VADDPD  Y4, Y5, Y2
	VSUBPD  Y2, Y0, Y2
	VMULPD  Y2, Y1, Y2
	PLUS(Y2, 1)
	ADDQ    $4, BX
	CMPQ    BX, DX
	JLT     quad

	VADDPD Y8, Y9, Y9
	ADDQ   $8, SI
	DECQ   CX
	JNZ    sample
	VZEROUPPER
	RET

// func linesVector(w *abreast, t *int64, v *float64, n int)
TEXT ·linesVector(SB), NOSPLIT, $0-32
	MOVQ         w+0(FP), DI
	MOVQ         t+8(FP), AX
	MOVQ         v+16(FP), SI
	MOVQ         n+24(FP), CX
	MOVQ         abreast_n(DI), DX
	VBROADCASTSD moments<>+8(SB), Y8
	VBROADCASTSD moments<>+16(SB), Y9
	VBROADCASTSD moments<>+24(SB), Y10

sample:
	XORQ BX, BX

quad:
	STARTS
	LOAD(AX, Y0)
	LOAD(SI, Y1)

	// A time is a few durations from its origin at most, which is far below 2^51 ms.
	VPSUBQ abreast_origins(DI)(BX*8), Y0, Y0
	VPADDQ Y8, Y0, Y0
	VSUBPD Y8, Y0, Y0
	VMULPD Y10, Y0, Y2
	VMULPD Y9, Y0, Y0
	VADDPD Y2, Y0, Y0

	VMULPD Y1, Y0, Y2
	VMULPD Y0, Y0, Y3
	PLUS(Y0, 0)
	PLUS(Y1, 1)
	PLUS(Y2, 2)
	PLUS(Y3, 3)
	ADDQ   $4, BX
	CMPQ   BX, DX
	JLT    quad

	ADDQ $8, AX
	ADDQ $8, SI
	DECQ CX
	JNZ  sample
	VZEROUPPER
	RET
