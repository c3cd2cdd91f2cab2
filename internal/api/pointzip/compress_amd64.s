#include "go_asm.h"
#include "textflag.h"

// This follows Zipper.compress step by step, and its labels are named after that code.

#define TEXT_BASE SI
#define OUT DI // at the bitWriter's byte
#define AT R8
#define BACK R9
#define PENDING R10
#define NBITS R11
#define ZIPPER R12
#define BOOK R13
#define LENGTH R14 // of a match
#define RUN R15 // of digits

#define DIGIT_BITS Y15
#define DIGIT_LENGTHS Y14
#define POWERS Y13
#define PLACES Y12
#define DOTS Y11
#define LAST_DIGIT Y10
#define BYTE_ONES Y9
#define WORD_ONES Y8
#define ZERO Y7
#define QUOTES Y6

#define FORESEEN 64(SP)

DATA places<>+0(SB)/8, $0x0706050403020100
DATA places<>+8(SB)/8, $0x0f0e0d0c0b0a0908
DATA places<>+16(SB)/8, $0x1716151413121110
DATA places<>+24(SB)/8, $0x1f1e1d1c1b1a1918
GLOBL places<>(SB), RODATA|NOPTR, $32

DATA spread<>(SB)/8, $0x9e3779b97f4a7c15
GLOBL spread<>(SB), RODATA|NOPTR, $8

#define SPLAT(word, x, y) \
	MOVQ         $word, AX \
	VMOVQ        AX, x     \
	VPBROADCASTQ x, y

// PUT writes CX bits of AX.
#define PUT \
	SHLXQ NBITS, AX, AX        \
	ORQ   AX, PENDING          \
	ADDL  CX, NBITS            \
	MOVQ  PENDING, (OUT)       \
	MOVL  NBITS, CX            \
	ANDL  $56, CX              \
	SHRXQ CX, PENDING, PENDING \
	SHRL  $3, CX               \
	ADDQ  CX, OUT              \
	ANDL  $7, NBITS

// PUT_DIGITS writes the nth eight digits that CODE_DIGITS has left on the stack.
#define PUT_DIGITS(n) \
	MOVQ (8*n)(SP), AX    \
	MOVL (32+8*n)(SP), CX \
	PUT

// CODE_DIGITS codes the first RUN characters of Y0. It joins neighbours three times, which leaves the bits of eight
// digits in each word at 0(SP), and their number in each word at 32(SP).
#define CODE_DIGITS \
	VMOVD        RUN, X1                \
	VPBROADCASTB X1, Y1                 \
	VPCMPGTB     PLACES, Y1, Y1         \
	VPSHUFB      Y0, DIGIT_LENGTHS, Y2  \
	VPSHUFB      Y0, DIGIT_BITS, Y0     \
	VPAND        Y1, Y2, Y2             \
	VPAND        Y1, Y0, Y0             \
	VPSHUFB      Y2, POWERS, Y1         \
	VPSLLW       $8, Y1, Y1             \
	VPOR         WORD_ONES, Y1, Y1      \
	VPMADDUBSW   Y0, Y1, Y0             \
	VPMADDUBSW   BYTE_ONES, Y2, Y3      \
	VPSRLD       $16, Y0, Y1            \
	VPBLENDW     $0xaa, ZERO, Y0, Y0    \
	VPBLENDW     $0xaa, ZERO, Y3, Y4    \
	VPSLLVD      Y4, Y1, Y1             \
	VPOR         Y1, Y0, Y0             \
	VPMADDWD     WORD_ONES, Y3, Y3      \
	VPSRLQ       $32, Y0, Y1            \
	VPBLENDD     $0xaa, ZERO, Y0, Y0    \
	VPBLENDD     $0xaa, ZERO, Y3, Y3    \
	VPSLLVQ      Y3, Y1, Y1             \
	VPOR         Y1, Y0, Y0             \
	VPSADBW      ZERO, Y2, Y2           \
	VMOVDQU      Y0, (SP)               \
	VMOVDQU      Y2, 32(SP)

// GUESS enters the place DX in two tables, by the word AX and by that with the word BX. It leaves the distances to the
// places that they had in BACK and LENGTH, and overwrites CX.
#define GUESS(long, short) \
	MOVQ    AX, CX                         \
	IMULQ   spread<>(SB), CX               \
	LEAQ    (CX)(BX*1), BACK               \
	IMULQ   spread<>(SB), BACK             \
	SHRQ    $(64-const_tableBits), BACK    \
	SHRQ    $(64-const_tableBits), CX      \
	MOVWLZX long(ZIPPER)(BACK*2), LENGTH   \
	MOVW    DX, long(ZIPPER)(BACK*2)       \
	MOVL    DX, BACK                       \
	SUBL    LENGTH, BACK                   \
	MOVWLZX BACK, BACK                     \
	MOVWLZX short(ZIPPER)(CX*2), LENGTH    \
	MOVW    DX, short(ZIPPER)(CX*2)        \
	NEGL    LENGTH                         \
	ADDL    DX, LENGTH                     \
	MOVWLZX LENGTH, LENGTH

// IF_BEYOND jumps unless a distance is from 1 to the window's size, and at most DX. It overwrites CX.
#define IF_BEYOND(distance, label) \
	LEAL -1(distance), CX  \
	CMPL CX, $const_window \
	JAE  label             \
	CMPQ distance, DX      \
	JGT  label

// FORESEE finds the second quotation mark after the one at AT, where the next point is likely to end.
#define FORESEE \
	VPCMPEQB  1(TEXT_BASE)(AT*1), QUOTES, Y1  \
	VPCMPEQB  16(TEXT_BASE)(AT*1), QUOTES, Y2 \
	VPMOVMSKB Y1, BX                          \
	VPMOVMSKB Y2, CX                          \
	SHLQ      $15, CX                         \
	ORQ       CX, BX                          \
	BLSRQ     BX, BX                          \
	TZCNTQ    BX, BX                          \
	LEAQ      1(AT)(BX*1), BX                 \
	MOVQ      BX, FORESEEN

// GO_ON jumps to next. If AT is as foreseen, it takes that copy of the same number. The processor then starts on the next
// point without waiting for the look-ups of this one, from which AT was computed.
#define GO_ON \
	CMPQ AT, FORESEEN \
	JNE  next         \
	MOVQ FORESEEN, AT \
	JMP  next

// func compressAVX2(z *Zipper, out, text []byte, at, until int) int
TEXT ·compressAVX2(SB), NOSPLIT, $72-80
	MOVQ z+0(FP), ZIPPER
	MOVQ Zipper_book(ZIPPER), BOOK
	MOVQ out_base+8(FP), OUT
	ADDQ (Zipper_w+bitWriter_at)(ZIPPER), OUT
	MOVQ (Zipper_w+bitWriter_pending)(ZIPPER), PENDING
	MOVQ (Zipper_w+bitWriter_n)(ZIPPER), NBITS
	MOVQ text_base+32(FP), TEXT_BASE
	MOVQ at+56(FP), AT

	VBROADCASTI128 book_digitBits(BOOK), DIGIT_BITS
	VBROADCASTI128 book_digitLengths(BOOK), DIGIT_LENGTHS
	VMOVDQU        places<>(SB), PLACES
	VPXOR          ZERO, ZERO, ZERO
	SPLAT(0x8040201008040201, X13, POWERS)
	SPLAT(0x2e2e2e2e2e2e2e2e, X11, DOTS)
	SPLAT(0x0b0b0b0b0b0b0b0b, X10, LAST_DIGIT)
	SPLAT(0x0101010101010101, X9, BYTE_ONES)
	SPLAT(0x0001000100010001, X8, WORD_ONES)
	SPLAT(0x2222222222222222, X6, QUOTES)
	MOVQ $0, FORESEEN

next:
	CMPQ    AT, until+64(FP)
	JGE     done
	MOVQ    (TEXT_BASE)(AT*1), AX
	VMOVDQU (TEXT_BASE)(AT*1), Y0
	CMPB    AX, $'"'
	JEQ     find

	VPSUBB    DOTS, Y0, Y1
	VPMINUB   LAST_DIGIT, Y1, Y2
	VPCMPEQB  Y1, Y2, Y1
	VPMOVMSKB Y1, RUN
	NOTL      RUN
	ORL       $(1<<24), RUN
	TZCNTL    RUN, RUN
	JEQ       literal
	CMPL      RUN, $8
	JAE       findEnding
	CODE_DIGITS
	PUT_DIGITS(0)
	ADDQ      RUN, AT
	GO_ON

findEnding:
	MOVL Zipper_unmatched(ZIPPER), DX
	INCL DX
	MOVL DX, Zipper_unmatched(ZIPPER)
	ANDL $(const_searchCycle-1), DX
	CMPL DX, $const_searchedValues
	JAE  noEnding
	LEAQ (AT)(RUN*1), DX
	CMPB (TEXT_BASE)(DX*1), $'"'
	JNE  noEnding
	CMPQ DX, $24
	JLT  noEnding
	MOVQ -8(TEXT_BASE)(DX*1), AX
	MOVQ -16(TEXT_BASE)(DX*1), BX
	GUESS(Zipper_longEnd, Zipper_shortEnd)
	SUBQ $24, DX
	IF_BEYOND(LENGTH, noEnding)
	LEAQ (TEXT_BASE)(DX*1), BX // the 24 bytes before the end
	MOVQ BX, CX
	SUBQ LENGTH, CX
	CMPQ AX, 16(CX)
	JNE  noEnding
	MOVL $0, Zipper_unmatched(ZIPPER)

	// The far guess wins if it fits. One that is out of reach becomes the near one.
	LEAL    -1(BACK), CX
	CMPL    CX, $const_window
	CMOVQCC LENGTH, BACK
	CMPQ    BACK, DX
	CMOVQGT LENGTH, BACK
	MOVQ    BX, CX
	SUBQ    BACK, CX
	CMPQ    AX, 16(CX)
	CMOVQNE LENGTH, BACK

	MOVQ      BX, CX
	SUBQ      BACK, CX
	VMOVDQU   (BX), X1
	VPCMPEQB  (CX), X1, X1
	VPMOVMSKB X1, AX
	XORL      $0xffff, AX
	LEAL      1(AX)(AX*1), AX
	BSRL      AX, AX           // how many of the 24 bytes lie up to the last that differs
	MOVL      $24, LENGTH
	SUBL      AX, LENGTH
	CMPL      LENGTH, RUN
	CMOVLHI   RUN, LENGTH
	SUBL      LENGTH, RUN
	JEQ       match
	CODE_DIGITS
	PUT_DIGITS(0)
	PUT_DIGITS(1)
	ADDQ      RUN, AT
	JMP       match

noEnding:
	CODE_DIGITS
	PUT_DIGITS(0)
	PUT_DIGITS(1)
	PUT_DIGITS(2)
	ADDQ RUN, AT
	GO_ON

find:
	FORESEE
	MOVQ 8(TEXT_BASE)(AT*1), BX
	MOVQ AT, DX
	GUESS(Zipper_long, Zipper_short)
	IF_BEYOND(BACK, findNear)
	LEAQ (TEXT_BASE)(AT*1), RUN
	SUBQ BACK, RUN
	CMPQ AX, (RUN)
	JNE  findNear
	CMPQ BX, 8(RUN)
	JEQ  matchLength

findNear:
	MOVQ LENGTH, BACK
	IF_BEYOND(BACK, literal)
	LEAQ (TEXT_BASE)(AT*1), RUN
	SUBQ BACK, RUN
	CMPQ AX, (RUN)
	JNE  literal

	// RUN points at the earlier bytes, and Y0 has those from AT on.
matchLength:
	VPCMPEQB  (RUN), Y0, Y1
	VPMOVMSKB Y1, LENGTH
	NOTL      LENGTH
	TZCNTL    LENGTH, LENGTH
	JCC       match
	MOVQ      text_len+40(FP), BX
	SUBQ      AT, BX
	SUBQ      $8, BX
	LEAQ      (TEXT_BASE)(AT*1), DX

longer:
	CMPQ   LENGTH, BX
	JGE    longest
	MOVQ   (DX)(LENGTH*1), AX
	XORQ   (RUN)(LENGTH*1), AX
	TZCNTQ AX, AX
	SHRL   $3, AX
	ADDL   AX, LENGTH
	CMPL   AX, $8
	JNE    longest
	CMPL   LENGTH, $const_maxMatch
	JLT    longer

longest:
	MOVL    $const_maxMatch, AX
	CMPL    LENGTH, AX
	CMOVLHI AX, LENGTH

match:
	LEAL    -1(BACK), AX
	MOVL    AX, DX
	ORL     $3, DX
	BSRL    DX, DX
	DECL    DX                                          // the extra bits
	SHRXL   DX, AX, BX
	LEAL    (BX)(DX*2), BX                              // the distance's symbol
	BZHIL   DX, AX, AX
	MOVBLZX (book_distances+code_n)(BOOK)(BX*4), CX
	MOVWLZX (book_distances+code_bits)(BOOK)(BX*4), BX
	SHLXQ   CX, AX, AX
	ORQ     BX, AX
	ADDL    DX, CX
	MOVL    book_lengths(BOOK)(LENGTH*4), DX
	SHLXQ   DX, AX, AX
	MOVBLZX DX, BX
	ADDL    BX, CX
	SHRL    $8, DX
	ORQ     DX, AX
	PUT
	ADDQ    LENGTH, AT
	CMPL    LENGTH, $const_maxMatch
	JEQ     again
	GO_ON

again:
	CMPQ    AT, until+64(FP)
	JGE     done
	LEAQ    (TEXT_BASE)(AT*1), RUN
	MOVQ    (RUN), AX
	VMOVDQU (RUN), Y0
	SUBQ    BACK, RUN
	CMPQ    AX, (RUN)
	JEQ     matchLength
	JMP     next

literal:
	MOVBLZX AX, BX
	MOVWLZX (book_symbols+code_bits)(BOOK)(BX*4), AX
	MOVBLZX (book_symbols+code_n)(BOOK)(BX*4), CX
	PUT
	INCQ    AT
	JMP     next

done:
	VZEROUPPER
	SUBQ out_base+8(FP), OUT
	MOVQ OUT, (Zipper_w+bitWriter_at)(ZIPPER)
	MOVQ PENDING, (Zipper_w+bitWriter_pending)(ZIPPER)
	MOVQ NBITS, (Zipper_w+bitWriter_n)(ZIPPER)
	MOVQ AT, ret+72(FP)
	RET
