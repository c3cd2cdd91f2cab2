#include "go_asm.h"
#include "textflag.h"

// PAIR adds the product of the two words at some offset in the label to R13:R12, if the label goes on after them.
#define PAIR(offset) \
	MOVQ    offset(SI), AX; \
	MOVQ    offset+8(SI), DX; \
	ADDQ    secret_words+offset(R11), AX; \
	ADDQ    secret_words+offset+8(R11), DX; \
	CMPQ    BX, $(offset+16); \
	CMOVQLE R15, DX; \
	MULXQ   AX, AX, DX; \
	ADDQ    AX, R12; \
	ADCQ    DX, R13

// MIX is one round of the Feistel network. R14 has its multiplier.
#define MIX(from, to, round) \
	MOVQ  from, DX; \
	XORQ  secret_rounds+8*round(R11), DX; \
	MULXQ R14, AX, DX; \
	XORQ  AX, to; \
	XORQ  DX, to

// func walkAVX2(w *Walker, from, to int) (end int)
//
// Which labels have changed follows no pattern, so the first loop finds them all with no branch on that, and the second hashes them.
// DI is w, R10 the message, R9 the mask of changed labels, and X2 the sum.
TEXT ·walkAVX2(SB), NOSPLIT, $0-32
	MOVQ  w+0(FP), DI
	MOVQ  Walker_message(DI), R10
	MOVQ  from+8(FP), SI
	MOVQ  to+16(FP), R8
	XORL  CX, CX
	XORL  R9, R9
	MOVL  $1, R11
	VPXOR X2, X2, X2

	// SI is where a label's field starts, BX its size, CX its position and R11 the bit of that.
walk:
	CMPB    (R10)(SI*1), $const_labelTag
	JNE     walked
	MOVBLZX 1(R10)(SI*1), BX
	TESTB   $0x80, BL
	JNE     longLength
	ADDL    $2, BX

sized:
	LEAQ      (SI)(BX*1), R12
	CMPQ      R12, R8
	JGT       walked
	MOVL      Walker_starts(DI)(CX*4), R13
	MOVL      SI, Walker_starts(DI)(CX*4)
	VMOVDQU   (R10)(SI*1), Y0
	VMOVDQU   32(R10)(SI*1), Y1
	VPCMPEQB  (R10)(R13*1), Y0, Y0
	VPCMPEQB  32(R10)(R13*1), Y1, Y1
	VPMOVMSKB Y0, AX
	VPMOVMSKB Y1, DX
	SHLQ      $32, DX
	ORQ       DX, AX
	NOTQ      AX
	CMPQ      BX, $64
	JGT       longLabel
	BZHIQ     BX, AX, AX

	// AX is not zero if the label differs.
compared:
	NEGQ   AX
	SBBQ   AX, AX
	ANDQ   R11, AX
	ORQ    AX, R9
	LEAQ   (CX)(CX*1), DX
	VPADDQ Walker_terms(DI)(DX*8), X2, X2
	MOVQ   R12, SI
	INCL   CX
	ADDQ   R11, R11
	JNE    walk

walked:
	MOVQ  SI, end+24(FP)
	MOVQ  CX, Walker_Count(DI)
	DECQ  R11
	MOVQ  R11, Walker_Special(DI)
	MOVQ  Walker_seen(DI), AX
	ORQ   R11, Walker_seen(DI)
	ANDNQ R11, AX, AX
	ORQ   AX, R9
	MOVQ  R9, Walker_Changed(DI)
	ANDNQ Walker_notPlain(DI), R9, R8
	MOVQ  Walker_secret(DI), R11
	MOVQ  $0x9e3779b97f4a7c15, R14
	XORL  R15, R15
	TESTQ R9, R9
	JEQ   done

	// SI is a label, BX its length, CX its position and R8 the mask of those that are not plain. R13:R12 follows secret.sum.
hash:
	TZCNTQ  R9, CX
	MOVL    Walker_starts(DI)(CX*4), SI
	MOVBLZX 1(R10)(SI*1), BX
	LEAQ    2(R10)(SI*1), SI
	LEAL    -const_shortestHashed(BX), AX
	CMPL    AX, $(const_longestHashed-const_shortestHashed)
	JHI     unhashed

	MOVQ    BX, DX
	MULXQ   secret_length(R11), R12, R13
	MOVQ    BX, AX
	SUBQ    $16, AX
	CMOVQLT R15, AX
	MOVQ    (SI)(AX*1), AX
	MOVQ    -8(SI)(BX*1), DX
	ADDQ    secret_words+const_blockLen-16(R11), AX
	ADDQ    secret_words+const_blockLen-8(R11), DX
	MULXQ   AX, AX, DX
	ADDQ    AX, R12
	ADCQ    DX, R13
	PAIR(0)
	PAIR(16)
	CMPQ    BX, $48
	JGT     morePairs

summed:
	MIX(R12, R13, 0)
	MIX(R13, R12, 1)
	MIX(R12, R13, 2)
	VMOVQ   R12, X0
	VPINSRQ $1, R13, X0, X0

	// A plain label is its name's tag, length and bytes, and then its value's. DX is the name's length, and AX the value's.
	MOVBLZX 1(SI), DX
	LEAL    -4(BX), AX
	SUBL    DX, AX
	JLE     malformed
	CMPB    (SI), $const_nameTag
	JNE     malformed
	SHLL    $8, AX
	ORL     $const_valueTag, AX
	CMPW    2(SI)(DX*1), AX
	JNE     malformed
	TESTL   DX, DX
	JEQ     malformed
	ANDL    $31, DX
	MOVBLZX 2(SI), AX
	SHRXL   AX, Walker_names(DI)(DX*4), AX
	ANDL    $1, AX

	// AX is 1 if the label is special, and otherwise 0.
judged:
	SHLXQ       CX, AX, DX
	ORQ         DX, R8
	DECQ        AX
	VMOVQ       AX, X1
	VPUNPCKLQDQ X1, X1, X1
	VPAND       X0, X1, X1
	ADDL        CX, CX
	VPSUBQ      Walker_terms(DI)(CX*8), X2, X2
	VPADDQ      X1, X2, X2
	VMOVDQU     X0, Walker_keys(DI)(CX*8)
	VMOVDQU     X1, Walker_terms(DI)(CX*8)
	BLSRQ       R9, R9
	JNE         hash

done:
	MOVQ    R8, Walker_notPlain(DI)
	ANDQ    R8, Walker_Special(DI)
	VMOVDQU X2, Walker_Sum(DI)
	VZEROUPPER
	RET

longLength:
	MOVBLZX 2(R10)(SI*1), AX
	LEAL    -1(AX), DX
	CMPL    DX, $0x7f
	JCC     walked
	SHLL    $7, AX
	LEAL    (3-0x80)(AX)(BX*1), BX
	JMP     sized

	// This compares the rest from its end backwards. R14 is an offset in the field.
longLabel:
	MOVQ BX, R14
	ADDQ R10, SI
	ADDQ R10, R13

longStep:
	VMOVDQU   -32(SI)(R14*1), Y0
	VPCMPEQB  -32(R13)(R14*1), Y0, Y0
	VPMOVMSKB Y0, DX
	NOTL      DX
	ORQ       DX, AX
	SUBQ      $32, R14
	CMPQ      R14, $64
	JGT       longStep
	JMP       compared

morePairs:
	PAIR(32)
	PAIR(48)
	PAIR(64)
	PAIR(80)
	PAIR(96)
	JMP summed

unhashed:
malformed:
	MOVL $1, AX
	JMP  judged
