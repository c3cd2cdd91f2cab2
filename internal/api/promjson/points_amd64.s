#include "go_asm.h"
#include "textflag.h"

#define POINT SI
#define OUT DI
#define POWERS R8
#define WHOLE R9
#define DECIMALS R10
#define DIGITS R11
#define LAST_OUT R14 // at which a point still fits
#define END R15 // of the points

#define ZERO Y15
#define ZERO_CHARS Y14

DATA places<>+0(SB)/8, $0x0706050403020100
DATA places<>+8(SB)/8, $0x0f0e0d0c0b0a0908
DATA places<>+16(SB)/8, $0
DATA places<>+24(SB)/8, $0
GLOBL places<>(SB), RODATA|NOPTR, $32

#define SPLAT(word, x, y) \
	MOVQ         $word, AX \
	VMOVQ        AX, x     \
	VPBROADCASTQ x, y

// HALVES puts n/1e8 and n%1e8 in the two words of x. It overwrites n, AX and DX.
#define HALVES(n, x) \
	MOVQ    $0xabcc77118461cefd, DX \
	MULXQ   n, AX, DX               \
	SHRQ    $26, DX                 \
	VMOVQ   DX, x                   \
	IMUL3Q  $100000000, DX, DX      \
	SUBQ    DX, n                   \
	VPINSRQ $1, n, x, x

// SPELL is eightDigits for each word of Y0, and makes them characters. BX gets a bit for each that is not a zero.
#define SPELL \
	VPMULUDQ  Y13, Y0, Y1    \
	VPSRLQ    $45, Y1, Y1    \
	VPMULUDQ  Y12, Y1, Y2    \
	VPSUBD    Y2, Y0, Y0     \
	VPSLLQ    $32, Y0, Y0    \
	VPOR      Y1, Y0, Y0     \
	VPMULHUW  Y11, Y0, Y1    \
	VPSRLW    $3, Y1, Y1     \
	VPMULLW   Y10, Y1, Y2    \
	VPSUBW    Y2, Y0, Y0     \
	VPSLLD    $16, Y0, Y0    \
	VPOR      Y1, Y0, Y0     \
	VPMULHUW  Y9, Y0, Y1     \
	VPMULLW   Y8, Y1, Y2     \
	VPSUBW    Y2, Y0, Y0     \
	VPSLLW    $8, Y0, Y0     \
	VPOR      Y1, Y0, Y0     \
	VPCMPGTB  ZERO, Y0, Y1   \
	VPMOVMSKB Y1, BX         \
	VPOR      ZERO_CHARS, Y0, Y0

// PUT_WHOLE writes the low half of what SPELL has made, without leading zeros.
#define PUT_WHOLE \
	MOVL    BX, AX                \
	ORL     $0x8000, AX           \
	TZCNTL  AX, AX                \
	LEAQ    places<>(SB), DX      \
	VPSHUFB (DX)(AX*1), X0, X1    \
	VMOVDQU X1, (OUT)             \
	ADDQ    $16, OUT              \
	SUBQ    AX, OUT

// func pointsAVX2(out []byte, points []promql.FPoint, stamps *[1 << stampBits]stamp, powers *[23]uint64) (written, taken int)
TEXT ·pointsAVX2(SB), NOSPLIT, $0-80
	MOVQ out_base+0(FP), OUT
	MOVQ out_len+8(FP), LAST_OUT
	LEAQ -const_pointCapacity(OUT)(LAST_OUT*1), LAST_OUT
	MOVQ points_base+24(FP), POINT
	MOVQ points_len+32(FP), END
	SHLQ $4, END
	ADDQ POINT, END
	MOVQ powers+56(FP), POWERS

	// The multipliers that divide by 10,000, 100 and 10, each with its divisor.
	SPLAT(0xd1b71759, X13, Y13)
	SPLAT(10000, X12, Y12)
	SPLAT(0x0000147b0000147b, X11, Y11)
	SPLAT(0x0000006400000064, X10, Y10)
	SPLAT(0x199a199a199a199a, X9, Y9)
	SPLAT(0x000a000a000a000a, X8, Y8)
	SPLAT(0x3030303030303030, X14, ZERO_CHARS)
	VPXOR ZERO, ZERO, ZERO

next:
	CMPQ POINT, END
	JAE  done
	CMPQ OUT, LAST_OUT
	JGT  done

	// CX is the stamp, and DX its length.
	MOVQ    (POINT), AX
	MOVQ    $0x9e3779b97f4a7c15, CX
	IMULQ   AX, CX
	SHRQ    $(64-const_stampBits), CX
	IMUL3Q  $stamp__size, CX, CX
	ADDQ    stamps+48(FP), CX
	CMPQ    AX, stamp_t(CX)
	JNE     done
	MOVBLZX stamp_n(CX), DX
	TESTL   DX, DX
	JEQ     done

	// BX is the float without its sign. It must be 0, or from 1e-6 to under 2^53.
	MOVQ  8(POINT), R12
	MOVQ  R12, BX
	BTRQ  $63, BX
	MOVQ  $0x4340000000000000, AX
	CMPQ  BX, AX
	JAE   done
	LEAQ  -1(BX), R13
	MOVQ  $(0x3eb0c6f7a0b5ed8d-1), AX
	CMPQ  R13, AX
	JCS   done

	VMOVDQU stamp_text(CX), X0
	MOVQ    (stamp_text+16)(CX), AX
	VMOVDQU X0, (OUT)
	MOVQ    AX, 16(OUT)
	ADDQ    DX, OUT
	MOVB    $'-', (OUT)
	SHRQ    $63, R12
	ADDQ    R12, OUT

	VMOVQ       BX, X0
	VCVTTSD2SIQ X0, WHOLE
	VCVTSI2SDQ  WHOLE, X15, X1
	VUCOMISD    X0, X1
	JNE         shortest
	HALVES(WHOLE, X0)
	SPELL
	PUT_WHOLE
	JMP         close

	// As in shortest, CX is point, R12 halfSpacing, BX fraction, and DIGITS at first whole.
shortest:
	MOVQ   BX, AX
	SHRQ   $52, AX
	MOVL   $1075, CX
	SUBL   AX, CX
	IMUL3L $78913, CX, DECIMALS
	SHRL   $18, DECIMALS
	SUBL   DECIMALS, CX
	INCL   DECIMALS
	MOVQ   (POWERS)(DECIMALS*8), R12
	SHLQ   $11, BX
	BTSQ   $63, BX
	SHRQ   $10, BX
	MOVQ   BX, DX
	MULXQ  R12, DIGITS, AX
	BZHIQ  CX, DIGITS, BX
	SHRQ   CX, AX, DIGITS

	// DX is tens, and R13 past.
	MOVQ  $0xcccccccccccccccd, DX
	MULXQ DIGITS, AX, DX
	SHRQ  $3, DX
	LEAQ  (DX)(DX*4), DX
	ADDQ  DX, DX
	MOVQ  DIGITS, R13
	SUBQ  DX, R13
	SHLXQ CX, R13, R13
	ORQ   BX, R13

	MOVL    $1, AX
	SHLXQ   CX, AX, AX
	SHRQ    $1, AX
	BTL     $0, DIGITS
	ADCQ    AX, BX
	DECQ    BX
	SHRXQ   CX, BX, BX
	ADDQ    BX, DIGITS
	CMPQ    R13, R12
	CMOVQCS DX, DIGITS
	MOVL    $10, AX
	ADDQ    AX, DX
	SHLXQ   CX, AX, AX
	SUBQ    R13, AX
	CMPQ    AX, R12
	CMOVQCS DX, DIGITS

	CMPL DECIMALS, $16
	JHI  small

	// DIGITS becomes the 16 that follow the point.
	SHLXQ DECIMALS, R12, R12
	IMULQ WHOLE, R12
	SUBQ  R12, DIGITS
	MOVL  $16, CX
	SUBL  DECIMALS, CX
	IMULQ (POWERS)(CX*8), DIGITS
	SHLXQ CX, DIGITS, DIGITS
	HALVES(WHOLE, X0)
	HALVES(DIGITS, X1)
	VINSERTI128 $1, X1, Y0, Y0
	SPELL
	PUT_WHOLE
	MOVB $'.', (OUT)
	INCQ OUT
	VEXTRACTI128 $1, Y0, (OUT)
	SHRL $16, BX

trim:
	LEAL 1(BX)(BX*1), BX
	BSRL BX, BX
	ADDQ BX, OUT

close:
	MOVL $0x2c5d22, (OUT) // "],
	ADDQ $3, OUT
	ADDQ $16, POINT
	JMP  next

	// It is under a half: some zeros, one digit, and 16 more.
small:
	MOVQ    $0x3030303030302e30, AX // 0.000000
	MOVQ    AX, (OUT)
	LEAQ    -14(OUT)(DECIMALS*1), OUT
	MOVQ    $0x39a5652fb1137857, DX
	MULXQ   DIGITS, AX, DX
	SHRQ    $51, DX
	LEAL    '0'(DX), AX
	MOVB    AX, -1(OUT)
	MOVQ    $10000000000000000, AX
	IMULQ   AX, DX
	SUBQ    DX, DIGITS
	HALVES(DIGITS, X0)
	SPELL
	VMOVDQU X0, (OUT)
	JMP     trim

done:
	VZEROUPPER
	SUBQ out_base+0(FP), OUT
	MOVQ OUT, written+64(FP)
	SUBQ points_base+24(FP), POINT
	SHRQ $4, POINT
	MOVQ POINT, taken+72(FP)
	RET
