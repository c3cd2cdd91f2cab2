#include "textflag.h"
#include "go_asm.h"

// func pickQuad(dst *float64, rows []int32, base int32, limit uint32, data unsafe.Pointer, stride int, q *quad) bool
TEXT ·pickQuad(SB), NOSPLIT, $0-65
	MOVQ dst+0(FP), DI
	MOVQ rows_base+8(FP), SI
	MOVQ rows_len+16(FP), CX
	MOVL base+32(FP), R8
	MOVL limit+36(FP), R9
	MOVQ data+40(FP), R10
	MOVQ stride+48(FP), R12
	MOVQ q+56(FP), BX

	MOVQ         R10, R11
	ADDQ         quad_offsets(BX), R10
	ADDQ         quad_offsets+8(BX), R11
	MOVBLZX      quad_decimal(BX), DX
	VMOVDQU      quad_shuffle(BX), Y8
	VMOVDQU      quad_add(BX), Y9
	VMOVDQU      quad_divide(BX), Y10
	VMOVDQU      quad_raw(BX), Y11
	VMOVDQU      quad_wanted(BX), Y12
	MOVQ         $0x4338000000000000, AX // wholeBias
	VMOVQ        AX, X13
	VPBROADCASTQ X13, Y13

row:
	MOVL        (SI), AX
	SUBL        R8, AX
	CMPL        AX, R9
	JAE         done
	IMULQ       R12, AX
	VMOVDQU     (R10)(AX*1), X0
	VINSERTI128 $1, (R11)(AX*1), Y0, Y0
	VPSHUFB     Y8, Y0, Y0
	VPADDQ      Y9, Y0, Y0
	VSUBPD      Y13, Y0, Y1
	TESTL       DX, DX
	JZ          blend
	VDIVPD      Y10, Y1, Y1

blend:
	VBLENDVPD Y11, Y0, Y1, Y1
	VMOVUPD   (DI), Y2
	VBLENDVPD Y12, Y1, Y2, Y2
	VMOVUPD   Y2, (DI)
	ADDQ      $128, DI
	ADDQ      $4, SI
	DECQ      CX
	JNZ       row

done:
	VZEROUPPER
	TESTQ CX, CX
	SETEQ ret+64(FP)
	RET
