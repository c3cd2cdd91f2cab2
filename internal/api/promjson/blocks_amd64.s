#include "go_asm.h"
#include "textflag.h"

// This writes eight points at a time, one in each lane. It finds the same digits as shortest, but in floats: a power of ten up
// to 1e22 is exact, and so is the error of a product, which a fused multiply gives.
//
// Each point is laid out in one register, and a mask then picks the bytes that it needs:
//
//	0       8       16      24      32      40      48
//	_____[1800000015_____,"-000000012345678901234567"],

#define POINT SI
#define OUT DI
#define LAST_OUT R8 // at which a block still fits
#define LAST_POINT R9 // at which a whole block begins

#define SIZE Z16
#define SIGN Z17
#define DECIMALS Z18
#define SECONDS Z19
#define FRACTIONAL K1

#define BY_TEN_THOUSAND Z20
#define TEN_THOUSAND Z21
#define BY_HUNDRED Z22
#define HUNDRED Z23
#define BY_TEN Z24
#define TEN Z25
#define ZERO_CHARS Z26
#define DOTS Z27
#define OPENING Z28
#define CLOSING Z29

#define NUMBER(name, value) \
	DATA  name<>(SB)/8, value \
	GLOBL name<>(SB), RODATA|NOPTR, $8

NUMBER(half, $0.5)
NUMBER(one, $1.0)
NUMBER(nine, $9.0)
NUMBER(e1, $1.0e1)
NUMBER(e3, $1.0e3)
NUMBER(e8, $1.0e8)
NUMBER(e9, $1.0e9)
NUMBER(e10, $1.0e10)
NUMBER(byE1, $1.0e-1)
NUMBER(byE3, $1.0e-3)
NUMBER(byE6, $1.0e-6)
NUMBER(byE8, $1.0e-8)
NUMBER(twoTo53, $9007199254740992.0)
NUMBER(evenLanes, $0x0e0c0a0806040200)
NUMBER(oddLanes, $0x0f0d0b0907050301)

// The powers of ten are 1e0 to 1e7, and then 1e0, 1e8 and 1e16.
DATA  powers<>+0(SB)/8, $1.0
DATA  powers<>+8(SB)/8, $1.0e1
DATA  powers<>+16(SB)/8, $1.0e2
DATA  powers<>+24(SB)/8, $1.0e3
DATA  powers<>+32(SB)/8, $1.0e4
DATA  powers<>+40(SB)/8, $1.0e5
DATA  powers<>+48(SB)/8, $1.0e6
DATA  powers<>+56(SB)/8, $1.0e7
DATA  powers<>+64(SB)/8, $1.0
DATA  powers<>+72(SB)/8, $1.0e8
DATA  powers<>+80(SB)/8, $1.0e16
GLOBL powers<>(SB), RODATA|NOPTR, $128

#define SPLAT(word, z) \
	MOVQ         $word, AX \
	VPBROADCASTQ AX, z

#define ROUND $8
#define FLOOR $9
#define EQUAL $0
#define LESS $1
#define UNEQUAL $4
#define AT_LEAST $13

// DIVIDE divides whole floats n of up to 11 digits, rounding down. It leaves the remainder in n.
#define DIVIDE(n, divisor, inverse, quotient) \
	VADDPD.BCST       half<>(SB), n, quotient           \
	VMULPD.BCST       inverse<>(SB), quotient, quotient \
	VRNDSCALEPD       FLOOR, quotient, quotient         \
	VFNMADD231PD.BCST divisor<>(SB), quotient, n

// SPELL is eightDigits for whole floats. It overwrites Z14 and Z15.
#define SPELL(z) \
	VCVTTPD2QQ z, z                    \
	VPMULUDQ   BY_TEN_THOUSAND, z, Z14 \
	VPSRLQ     $45, Z14, Z14           \
	VPMULUDQ   TEN_THOUSAND, Z14, Z15  \
	VPSUBD     Z15, z, z               \
	VPSLLQ     $32, z, z               \
	VPORQ      Z14, z, z               \
	VPMULHUW   BY_HUNDRED, z, Z14      \
	VPSRLW     $3, Z14, Z14            \
	VPMULLW    HUNDRED, Z14, Z15       \
	VPSUBW     Z15, z, z               \
	VPSLLD     $16, z, z               \
	VPORQ      Z14, z, z               \
	VPMULHUW   BY_TEN, z, Z14          \
	VPMULLW    TEN, Z14, Z15           \
	VPSUBW     Z15, z, z               \
	VPSLLW     $8, z, z                \
	VPORQ      Z14, z, z

// ZEROS counts the zero bytes at the top of high and then of low, and leaves that in high. It overwrites low and K2.
#define ZEROS(high, low) \
	VPTESTNMQ high, high, K2      \
	VPLZCNTQ  high, high          \
	VPLZCNTQ  low, low            \
	VPADDQ    low, high, K2, high \
	VPSRLQ    $3, high, high

// The stack has three parts of 16 bytes for each point, those of the even points first. Then it has a word for each point.
#define TIMES 0
#define HEADS 128
#define TAILS 256
#define NOT_DOT 384
#define KEPT 448
#define LENGTH 512

// STORE_PAIRS puts two words of each point side by side on the stack. It overwrites Z14.
#define STORE_PAIRS(first, second, at) \
	VPUNPCKLQDQ second, first, Z14 \
	VMOVDQU64   Z14, at(SP)        \
	VPUNPCKHQDQ second, first, Z14 \
	VMOVDQU64   Z14, (at+64)(SP)

// PUT writes the nth point, whose parts are at an offset.
#define PUT(n, offset) \
	VINSERTI32X4  $0, (TIMES+offset)(SP), CLOSING, Z0 \
	VINSERTI32X4  $1, (HEADS+offset)(SP), Z0, Z0      \
	VINSERTI32X4  $2, (TAILS+offset)(SP), Z0, Z0      \
	KMOVQ         (NOT_DOT+8*n)(SP), K2               \
	KMOVQ         (KEPT+8*n)(SP), K3                  \
	VMOVDQA64     DOTS, Z1                            \
	VPEXPANDB     Z0, K2, Z1                          \
	VPCOMPRESSB   Z1, K3, Z1                          \
	VMOVDQU64     Z1, (OUT)                           \
	ADDQ          (LENGTH+8*n)(SP), OUT

// func blocksAVX512(out []byte, points []promql.FPoint) (written, taken int)
TEXT ·blocksAVX512(SB), 0, $576-64
	MOVQ out_base+0(FP), OUT
	MOVQ out_len+8(FP), LAST_OUT
	LEAQ -(64*const_blockPoints)(OUT)(LAST_OUT*1), LAST_OUT
	MOVQ points_base+24(FP), POINT
	MOVQ points_len+32(FP), LAST_POINT
	SHLQ $4, LAST_POINT
	LEAQ -(16*const_blockPoints)(POINT)(LAST_POINT*1), LAST_POINT

	SPLAT(0xd1b71759, BY_TEN_THOUSAND)
	SPLAT(10000, TEN_THOUSAND)
	SPLAT(0x0000147b0000147b, BY_HUNDRED)
	SPLAT(0x0000006400000064, HUNDRED)
	SPLAT(0x199a199a199a199a, BY_TEN)
	SPLAT(0x000a000a000a000a, TEN)
	SPLAT(0x3030303030303030, ZERO_CHARS)
	SPLAT(0x2e2e2e2e2e2e2e2e, DOTS)
	SPLAT(0x2d222c0000000000, OPENING)
	SPLAT(0x00000000002c5d22, CLOSING)

next:
	CMPQ POINT, LAST_POINT
	JGT  done
	CMPQ OUT, LAST_OUT
	JGT  done

	// Z0 gets the times, and Z1 the values.
	VMOVDQU64 (POINT), Z2
	VPMOVZXBQ evenLanes<>(SB), Z0
	VPMOVZXBQ oddLanes<>(SB), Z1
	VPERMI2Q  64(POINT), Z2, Z0
	VPERMI2Q  64(POINT), Z2, Z1
	VPSRLQ    $63, Z1, SIGN
	VPSLLQ    $1, Z1, SIZE
	VPSRLQ    $1, SIZE, SIZE

	// A value must be 0, or from 1e-6 to under 2^53. A time must be whole seconds of ten digits.
	VPTESTNMQ   SIZE, SIZE, K2
	VCMPPD.BCST AT_LEAST, byE6<>(SB), SIZE, K3
	KORB        K2, K3, K2
	VCMPPD.BCST LESS, twoTo53<>(SB), SIZE, K2, K2
	VCVTQQ2PD   Z0, Z0
	VMULPD.BCST byE3<>(SB), Z0, SECONDS
	VRNDSCALEPD ROUND, SECONDS, SECONDS
	VMULPD.BCST e3<>(SB), SECONDS, Z1
	VCMPPD      EQUAL, Z1, Z0, K2, K2
	VCMPPD.BCST AT_LEAST, e9<>(SB), SECONDS, K2, K2
	VCMPPD.BCST LESS, e10<>(SB), SECONDS, K2, K2
	KORTESTB    K2, K2
	JCC         done

	// DECIMALS is 0 for a whole value. Z0 gets that power of ten, and Z1 halfSpacing.
	VRNDSCALEPD FLOOR, SIZE, Z0
	VCMPPD      UNEQUAL, Z0, SIZE, FRACTIONAL
	VPSRLQ      $52, SIZE, Z1
	SPLAT(1075, Z2)
	VPSUBQ      Z1, Z2, DECIMALS
	SPLAT(78913, Z2)
	VPMULUDQ    Z2, DECIMALS, DECIMALS
	VPSRLQ      $18, DECIMALS, DECIMALS
	SPLAT(1, Z13)
	VPADDQ.Z    Z13, DECIMALS, FRACTIONAL, DECIMALS
	VPSRLQ      $3, DECIMALS, Z2
	VPERMPD     powers<>(SB), DECIMALS, Z0
	VPERMPD     powers<>+64(SB), Z2, Z2
	VMULPD      Z2, Z0, Z0
	SPLAT(53, Z2)
	VPSUBQ      Z2, Z1, Z1
	VPSLLQ.Z    $52, Z1, FRACTIONAL, Z1
	VMULPD      Z0, Z1, Z1

	// The scaled value is exactly Z4 * 1e8 + Z5 + Z2. Only Z2 has a fraction, and it is at most 8 in size.
	VMULPD            SIZE, Z0, Z5
	VMOVAPD           Z5, Z2
	VFMSUB231PD       SIZE, Z0, Z2
	VMULPD.BCST       byE8<>(SB), Z5, Z4
	VRNDSCALEPD       FLOOR, Z4, Z4
	VFNMADD231PD.BCST e8<>(SB), Z4, Z5

	// Z5 gets the nearest whole number, and Z7 the tens below. The value is Z6 ones and the fraction Z2 past those.
	VRNDSCALEPD FLOOR, Z2, Z6
	VRNDSCALEPD ROUND, Z2, Z3
	VSUBPD      Z6, Z2, Z2
	VADDPD      Z5, Z6, Z6
	VADDPD      Z3, Z5, Z5
	DIVIDE(Z6, e1, byE1, Z7)
	VMULPD.BCST e1<>(SB), Z7, Z7

	// A multiple of ten within halfSpacing wins. The ones go to that side of each comparison, where nothing that matters is rounded.
	VSUBPD       Z6, Z1, Z3
	VCMPPD       LESS, Z3, Z2, K2
	VMOVAPD      Z7, K2, Z5
	VSUBPD.BCST  nine<>(SB), Z6, Z6
	VADDPD       Z6, Z1, Z3
	VBROADCASTSD one<>(SB), Z6
	VSUBPD       Z2, Z6, Z2
	VCMPPD       LESS, Z3, Z2, K2
	VADDPD.BCST  e1<>(SB), Z7, K2, Z5

	// The value's digits are Z3, Z4 and Z5, and the time's are Z2 and SECONDS.
	DIVIDE(Z5, e8, byE8, Z3)
	VADDPD     Z3, Z4, Z4
	DIVIDE(Z4, e8, byE8, Z3)
	VCVTTPD2QQ Z3, Z3
	VPSLLQ     $56, Z3, Z3
	DIVIDE(SECONDS, e8, byE8, Z2)
	SPELL(Z4)
	SPELL(Z5)
	SPELL(Z2)
	SPELL(SECONDS)

	// Z8 gets the place of the dot, and Z6 that of the first digit to keep.
	SPLAT(48, Z12)
	VPSUBQ          DECIMALS, Z12, Z8
	VBROADCASTI32X4 reversed<>(SB), Z7
	VPSHUFB         Z7, Z4, Z6
	VPSHUFB         Z7, Z5, Z7
	ZEROS(Z6, Z7)
	SPLAT(32, Z7)
	VPADDQ          Z7, Z6, Z6
	VPTESTMQ        Z3, Z3, K2
	VPSUBQ          Z13, Z7, K2, Z6
	VPSUBQ          Z13, Z8, Z7
	VPMINUQ         Z7, Z6, Z6

	// Z12 gets the place after the last digit to keep, once the dot has moved it. A whole value ends before its dot.
	VMOVDQA64 Z5, Z7
	VMOVDQA64 Z4, Z9
	ZEROS(Z7, Z9)
	VPSUBQ    Z13, Z7, Z7
	VPSUBQ    Z7, Z12, FRACTIONAL, Z12

	VPSLLVQ    Z8, Z13, Z8
	VPTERNLOGQ $0x55, Z8, Z8, Z8
	VMOVDQU64  Z8, NOT_DOT(SP)
	VPSLLVQ    Z12, Z13, Z8
	VPSLLVQ    Z6, Z13, Z9
	VPSUBQ     Z9, Z8, Z8
	VPSLLQ     $23, SIGN, Z9
	SPLAT(0x000e00000060ffe0, Z7) // the 16 bytes that every point has
	VPTERNLOGQ $0xfe, Z7, Z9, Z8
	VMOVDQU64  Z8, KEPT(SP)
	VPOPCNTQ   Z8, Z8
	VMOVDQU64  Z8, LENGTH(SP)

	SPLAT(0x30305b0000000000, Z7)
	VPORQ Z7, Z2, Z2
	VPORQ ZERO_CHARS, SECONDS, SECONDS
	VPORQ ZERO_CHARS, Z3, Z3
	VPORQ ZERO_CHARS, Z4, Z4
	VPORQ ZERO_CHARS, Z5, Z5
	STORE_PAIRS(Z2, SECONDS, TIMES)
	STORE_PAIRS(OPENING, Z3, HEADS)
	STORE_PAIRS(Z4, Z5, TAILS)

	PUT(0, 0)
	PUT(1, 64)
	PUT(2, 16)
	PUT(3, 80)
	PUT(4, 32)
	PUT(5, 96)
	PUT(6, 48)
	PUT(7, 112)
	ADDQ $(16*const_blockPoints), POINT
	JMP  next

done:
	VZEROUPPER
	SUBQ out_base+0(FP), OUT
	MOVQ OUT, written+48(FP)
	SUBQ points_base+24(FP), POINT
	SHRQ $4, POINT
	MOVQ POINT, taken+56(FP)
	RET

// This reverses the bytes of each word.
DATA  reversed<>+0(SB)/8, $0x0001020304050607
DATA  reversed<>+8(SB)/8, $0x08090a0b0c0d0e0f
GLOBL reversed<>(SB), RODATA|NOPTR, $16
