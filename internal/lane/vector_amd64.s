#include "textflag.h"

// func transposeQuad(dst, src *float64, n int)
TEXT ·transposeQuad(SB), NOSPLIT, $0-24
	MOVQ dst+0(FP), DI
	MOVQ src+8(FP), SI
	MOVQ n+16(FP), CX
	MOVQ CX, R8
	SHLQ $3, R8         // bytes of a column
	LEAQ (R8)(R8*2), R9

block:
	VMOVUPD     (SI), X0
	VMOVUPD     128(SI), X1
	VMOVUPD     16(SI), X2
	VMOVUPD     144(SI), X3
	VINSERTF128 $1, 256(SI), Y0, Y0
	VINSERTF128 $1, 384(SI), Y1, Y1
	VINSERTF128 $1, 272(SI), Y2, Y2
	VINSERTF128 $1, 400(SI), Y3, Y3
	VUNPCKLPD   Y1, Y0, Y4
	VUNPCKHPD   Y1, Y0, Y5
	VUNPCKLPD   Y3, Y2, Y6
	VUNPCKHPD   Y3, Y2, Y7
	VMOVUPD     Y4, (DI)
	VMOVUPD     Y5, (DI)(R8*1)
	VMOVUPD     Y6, (DI)(R8*2)
	VMOVUPD     Y7, (DI)(R9*1)
	ADDQ        $512, SI
	ADDQ        $32, DI
	SUBQ        $4, CX
	CMPQ        CX, $4
	JGE         block
	TESTQ       CX, CX
	JZ          done

	// The last block overlaps the one before.
	SUBQ $4, CX
	LEAQ (DI)(CX*8), DI
	SHLQ $7, CX
	ADDQ CX, SI
	MOVQ $4, CX
	JMP  block

done:
	VZEROUPPER
	RET

// QUAD shifts the mask in AX, and adds the quad at an offset.
#define QUAD(AT) \
	VMOVUPD   AT(SI), Y0;            \
	VCMPPD    $0x19, AT(DI), Y0, Y0; \
	VMOVMSKPD Y0, BX;                \
	SHLL      $4, AX;                \
	ORL       BX, AX

// func notAtLeastVector(a, b *Row) Mask
TEXT ·notAtLeastVector(SB), NOSPLIT, $0-18
	MOVQ a+0(FP), SI
	MOVQ b+8(FP), DI
	XORL AX, AX
	QUAD(96)
	QUAD(64)
	QUAD(32)
	QUAD(0)
	MOVW AX, ret+16(FP)
	VZEROUPPER
	RET
