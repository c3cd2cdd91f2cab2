#include "textflag.h"

// EIGHT does the eight places of the bitmap's lowest byte. It deposits their numbers in a byte each, and adds the line in Z0.
// CX is the bit at which the numbers start.
#define EIGHT(OFFSET) \
	MOVBLZX   DX, AX;         \
	SHRL      $8, DX;         \
	PDEPQ     R9, AX, BX;     \
	IMULQ     R10, BX;        \
	MOVQ      CX, R11;        \
	SHRQ      $3, R11;        \
	MOVL      CX, R12;        \
	ANDL      $7, R12;        \
	SHRXQ     R12, (SI)(R11*1), R11; \
	PDEPQ     BX, R11, R11;   \
	POPCNTL   AX, AX;         \
	IMULL     R8, AX;         \
	ADDQ      AX, CX;         \
	VMOVQ     R11, X2;        \
	VPMOVZXBQ X2, Z2;         \
	VPADDQ    Z0, Z2, Z2;     \
	VMOVDQU64 Z2, OFFSET(DI); \
	VPADDQ    Z1, Z0, Z0

// func spreadLine(out unsafe.Pointer, packed *byte, width uint, bitmap uint32, at, slope int64)
TEXT ·spreadLine(SB), NOSPLIT, $0-48
	MOVQ         out+0(FP), DI
	MOVQ         packed+8(FP), SI
	MOVQ         width+16(FP), R8
	MOVL         bitmap+24(FP), DX
	MOVL         $-1, AX
	TESTL        DX, DX
	CMOVLEQ      AX, DX
	MOVQ         $0x0101010101010101, R9
	MOVQ         $-1, R10
	BZHIQ        R8, R10, R10            // the mask of one number
	MOVQ         $0x0706050403020100, AX
	VMOVQ        AX, X0
	VPMOVZXBQ    X0, Z0
	VPBROADCASTQ slope+40(FP), Z1
	VPMULLQ      Z1, Z0, Z0
	VPADDQ.BCST  at+32(FP), Z0, Z0
	VPSLLQ       $3, Z1, Z1
	XORL         CX, CX
	EIGHT(0)
	EIGHT(64)
	EIGHT(128)
	EIGHT(192)
	VZEROUPPER
	RET
