#include "go_asm.h"
#include "textflag.h"

// func loopAVX2(dst, src []byte, d, s int, tags *[256]tagInfo) (nextD, nextS int)
//
// DI is dst, R8 is d, and R9 the last d at which a move fits. SI points at an element, and R10 at the last that may be read.
TEXT ·loopAVX2(SB), NOSPLIT, $0-88
	MOVQ dst_base+0(FP), DI
	MOVQ d+48(FP), R8
	MOVQ dst_len+8(FP), R9
	SUBQ $const_reach, R9
	MOVQ src_base+24(FP), SI
	MOVQ src_len+32(FP), R10
	LEAQ -(const_reach+2)(SI)(R10*1), R10
	ADDQ s+56(FP), SI
	MOVQ tags+64(FP), R11
	MOVQ $const_reach, R15
	MOVL $0x04020100, R14
	CMPQ SI, R10
	JGT  done
	MOVBQZX (SI), AX

loop:
	CMPQ R8, R9
	JGT  done

	// BX is the length, and DX the offset.
	MOVWLZX tagInfo_length(R11)(AX*8), BX
	MOVWLZX tagInfo_high(R11)(AX*8), CX
	MOVL    1(SI), DX
	ANDL    tagInfo_mask(R11)(AX*8), DX
	ORL     CX, DX

	// R12 is the source of a copy, and CX the bytes after its tag: 1, 2 or 4, and 0 for a literal.
	MOVQ  R8, R12
	SUBQ  DX, R12
	JLT   done
	ADDQ  DI, R12
	LEAQ  1(SI), R13
	LEAL  (AX*8), CX
	SHRXL CX, R14, CX
	SHRL  $2, AX
	INCL  AX
	ANDL  $7, CX

	// A literal has its own source and size, and counts as far away.
	CMOVQEQ R13, R12
	CMOVQEQ AX, CX
	CMOVQEQ R15, DX
	CMPQ    BX, DX
	JGT     done

	MOVBQZX (R13)(CX*1), AX
	LEAQ    (R13)(CX*1), SI
	VMOVDQU (R12), Y0
	VMOVDQU 32(R12), Y1
	VMOVDQU Y0, (DI)(R8*1)
	VMOVDQU Y1, 32(DI)(R8*1)
	ADDQ    BX, R8
	CMPQ    SI, R10
	JLE     loop

done:
	VZEROUPPER
	SUBQ src_base+24(FP), SI
	MOVQ R8, nextD+72(FP)
	MOVQ SI, nextS+80(FP)
	RET
