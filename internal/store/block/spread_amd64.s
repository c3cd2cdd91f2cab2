#include "textflag.h"

// EIGHT does the eight places of the bitmap's lowest byte. It deposits their numbers in a byte each, and adds the line, of which Y0 has the next four places.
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
	FOUR(OFFSET);             \
	VPSRLQ    $32, X2, X2;    \
	FOUR(OFFSET+32)

#define FOUR(OFFSET) \
	VPMOVZXBQ X2, Y3;           \
	VPADDQ    Y0, Y3, Y3;       \
	VMOVDQU   Y3, (OFFSET)(DI); \
	VPADDQ    Y1, Y0, Y0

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
	VPBROADCASTQ slope+40(FP), Y1
	VPBROADCASTQ at+32(FP), Y0
	VPADDQ       Y1, Y0, Y3
	VPBLENDD     $0xcc, Y3, Y0, Y0       // Places 1 and 3 gain one slope,
	VPADDQ       Y1, Y1, Y1
	VPADDQ       Y1, Y0, Y3
	VPBLENDD     $0xf0, Y3, Y0, Y0       // and places 2 and 3 two.
	VPADDQ       Y1, Y1, Y1
	XORL         CX, CX
	EIGHT(0)
	EIGHT(64)
	EIGHT(128)
	EIGHT(192)
	VZEROUPPER
	RET

// func processorSignature() uint32
TEXT ·processorSignature(SB), NOSPLIT, $0-4
	MOVL $1, AX
	CPUID
	MOVL AX, ret+0(FP)
	RET
