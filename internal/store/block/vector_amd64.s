#include "go_asm.h"
#include "textflag.h"

// func unpackEightsVector(out *float64, n int, data unsafe.Pointer, layout *eightLayout, rise int32, base float64)
TEXT ·unpackEightsVector(SB), NOSPLIT, $0-48
	MOVQ         out+0(FP), DI
	MOVQ         n+8(FP), CX
	MOVQ         data+16(FP), SI
	MOVQ         layout+24(FP), R8
	MOVL         rise+32(FP), AX
	VBROADCASTSD base+40(FP), Y13
	VMOVDQU      eightLayout_bytes(R8), Y8
	VMOVDQU      eightLayout_shifts(R8), Y9
	VPBROADCASTD eightLayout_mask(R8), Y10
	MOVQ         eightLayout_half(R8), BX
	MOVQ         eightLayout_width(R8), DX
	VMOVD        AX, X12
	VPBROADCASTD X12, Y12
	VPMULLD      eightLayout_counts(R8), Y12, Y11 // how far the line has climbed, times 32
	VPSLLD       $3, Y12, Y12

eight:
	VMOVDQU      (SI), X0
	VINSERTI128  $1, (SI)(BX*1), Y0, Y0
	VPSHUFB      Y8, Y0, Y0
	VPSRLVD      Y9, Y0, Y0
	VPAND        Y10, Y0, Y0
	VPSRAD       $const_groupShift, Y11, Y1
	VPADDD       Y1, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VCVTDQ2PD    X0, Y0
	VCVTDQ2PD    X1, Y1
	VADDPD       Y13, Y0, Y0
	VADDPD       Y13, Y1, Y1
	VMOVUPD      Y0, (DI)
	VMOVUPD      Y1, 32(DI)
	VPADDD       Y12, Y11, Y11
	ADDQ         DX, SI
	ADDQ         $64, DI
	SUBQ         $8, CX
	JNZ          eight
	VZEROUPPER
	RET
