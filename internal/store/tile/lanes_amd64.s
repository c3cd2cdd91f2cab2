#include "textflag.h"
#include "go_asm.h"

#define SPLAT(VALUE, Z) \
	MOVQ         VALUE, AX; \
	VPBROADCASTQ AX, Z

// SIGNED is signed for eight lanes of a field. Z0 has their heads.
#define SIGNED(FIELD, SIZE, OUT) \
	VPSRLQ    $(SIZE-3), Z0, Z4;              \
	VPTESTMQ  Z16, Z4, K2;                    \
	VPANDQ    Z16, Z4, Z4;                    \
	VPSUBQ    Z4, Z17, Z4;                    \
	VPANDQ    Z18, Z4, Z4;                    \
	VMOVDQU64 (Tile_fields+FIELD)(DI)(CX*8), OUT; \
	VPSLLVQ   Z4, OUT, OUT;                   \
	VPSRAVQ.Z Z4, OUT, K2, OUT

// LANES_WITH sets eight lanes of a mask in the tile to those whose heads have one of some bits. BX is its byte.
#define LANES_WITH(BITS, MASK) \
	VPTESTMQ BITS, Z0, K2; \
	KMOVB    K2, MASK(DI)(BX*1)

// func decodeFieldsWide(t *Tile, s slope, scales *float64, lanes lane.Mask)
TEXT ·decodeFieldsWide(SB), NOSPLIT, $0-26
	MOVQ         t+0(FP), DI
	MOVWLZX      lanes+24(FP), DX
	SPLAT($(15*8), Z16)
	VPXORQ       Z17, Z17, Z17
	SPLAT($63, Z18)
	SPLAT($const_risesFlag, Z19)
	SPLAT($const_formPacked, Z20)
	SPLAT($const_placesMask, Z21)
	SPLAT($const_widthMask, Z22)
	SPLAT($1, Z23)
	VPBROADCASTQ s+8(FP), Z24
	MOVQ         scales+16(FP), SI
	XORL         BX, BX
	XORL         CX, CX

eight:
	KMOVB       DX, K1
	VMOVDQU64.Z (Tile_fields+fields_heads)(DI)(CX*8), K1, Z0
	VPSRLQ      $const_headWidths, Z0, Z1
	VPMOVQD     Z1, Y2
	VMOVDQU     Y2, (Tile_tables+tables_widths)(DI)(CX*4)
	VPANDQ      Z22, Z1, Z1
	VPMOVQD     Z1, Y2
	VMOVDQU     Y2, (Tile_tables+tables_center)(DI)(CX*4)
	LANES_WITH(Z19, Tile_Rises)
	LANES_WITH(Z20, Tile_packed)
	LANES_WITH(Z21, Tile_decimal)
	KORTESTB    K1, K1
	JZ          next
	KMOVB       K2, K3
	VPANDQ      Z21, Z0, Z1
	VPMOVQB     Z1, X2
	VMOVQ       X2, Tile_places(DI)(CX*1)
	VMOVUPD     (SI), Z5
	VPERMT2PD   64(SI), Z1, Z5
	VMOVUPD     Z5, (Tile_scaling+scaling_scale)(DI)(CX*8)

	SIGNED(fields_firsts, const_headFirstSize, Z1)
	SIGNED(fields_changes, const_headChangeSize, Z2)
	SIGNED(fields_factors, const_headFactorSize, Z3)
	VPADDQ    Z23, Z3, Z3
	VPMULLQ   Z24, Z2, Z4
	VPSRAQ    $const_slopeShift, Z4, Z4
	VPMOVQD   Z4, Y4
	VMOVDQU   Y4, (Tile_tables+tables_rise)(DI)(CX*4)
	VPMULLQ   Z3, Z2, Z2
	VPADDQ    Z1, Z2, Z2
	VCVTQQ2PD Z1, Z1
	VCVTQQ2PD Z2, Z2
	VCVTQQ2PD Z3, Z3
	VMOVUPD   Z1, (Tile_scaling+scaling_first)(DI)(CX*8)
	VMOVUPD   Z3, (Tile_scaling+scaling_factor)(DI)(CX*8)
	KORTESTB  K3, K3
	JZ        scaled
	VDIVPD    Z5, Z1, Z1
	VDIVPD    Z5, Z2, Z2

scaled:
	// The other lanes have their ends already.
	VMOVUPD Z1, K1, Tile_First(DI)(CX*8)
	VMOVUPD Z2, K1, Tile_Last(DI)(CX*8)

next:
	SHRL $8, DX
	INCL BX
	ADDL $8, CX
	CMPL CX, $16
	JLT  eight
	VZEROUPPER
	RET

// AVX2 takes four lanes at a time. It has no arithmetic shift, product or conversion of 64 bits, so these macros make them.

// Shifting the lanes' mask by these puts each lane's bit in its sign.
DATA toSigns<>+0(SB)/8, $63
DATA toSigns<>+8(SB)/8, $62
DATA toSigns<>+16(SB)/8, $61
DATA toSigns<>+24(SB)/8, $60
GLOBL toSigns<>(SB), RODATA|NOPTR, $32

#define SPLAT4(VALUE, Y) \
	MOVQ         VALUE, AX; \
	VMOVQ        AX, X7;    \
	VPBROADCASTQ X7, Y

// SIGNED4 is SIGNED for four lanes, whose heads are in Y0. It uses Y4 and Y5.
#define SIGNED4(FIELD, SIZE, OUT) \
	VPSRLQ   $SIZE, Y0, Y4;                      \
	VPSLLQ   $60, Y4, Y5;                        \
	VPCMPEQQ Y15, Y5, Y5;                        \
	VPSUBQ   Y4, Y15, Y4;                        \
	VPSLLQ   $61, Y4, Y4;                        \
	VPSRLQ   $58, Y4, Y4;                        \
	VPANDN   (Tile_fields+FIELD)(DI)(CX*8), Y5, OUT; \
	VPSLLVQ  Y4, OUT, OUT;                       \
	VPSRLVQ  Y4, OUT, OUT;                       \
	VPSRLVQ  Y4, Y14, Y4;                        \
	VPXOR    Y4, OUT, OUT;                       \
	VPSUBQ   Y4, OUT, OUT

// TIMES4 sets Y4 to the products of A and B. It uses Y5.
#define TIMES4(A, B) \
	VPSRLQ   $32, A, Y4;  \
	VPSRLQ   $32, B, Y5;  \
	VPMULUDQ B, Y4, Y4;   \
	VPMULUDQ A, Y5, Y5;   \
	VPADDQ   Y5, Y4, Y4;  \
	VPSLLQ   $32, Y4, Y4; \
	VPMULUDQ A, B, Y5;    \
	VPADDQ   Y5, Y4, Y4

// FLOAT4 converts integers. Each half becomes a float exactly, so only their sum rounds. It uses Y5.
#define FLOAT4(Y) \
	VPSRLQ   $32, Y, Y5;       \
	VPXOR    Y12, Y5, Y5;      \
	VSUBPD   Y11, Y5, Y5;      \
	VPBLENDD $0xaa, Y13, Y, Y; \
	VADDPD   Y5, Y, Y

// NARROW4 sets X4 to the low halves of Y4's numbers.
#define NARROW4 \
	VPSHUFD $8, Y4, Y4; \
	VPERMQ  $8, Y4, Y4

// NOTE4 adds to MASK the lanes whose signs are set in Y4.
#define NOTE4(MASK) \
	VMOVMSKPD Y4, BX; \
	SHLL      CX, BX; \
	ORL       BX, MASK

// STORE4 stores Y in a row of the tile, in the lanes whose signs are set in Y6.
#define STORE4(Y, ROW) \
	VMOVUPD   ROW(DI)(CX*8), Y5; \
	VBLENDVPD Y6, Y, Y5, Y5;     \
	VMOVUPD   Y5, ROW(DI)(CX*8)

// func decodeFieldsVector(t *Tile, s slope, scales *float64, lanes, want lane.Mask)
TEXT ·decodeFieldsVector(SB), NOSPLIT, $0-28
	MOVQ         t+0(FP), DI
	MOVQ         scales+16(FP), SI
	MOVWLZX      lanes+24(FP), DX
	MOVWLZX      want+26(FP), R8
	ANDL         DX, R8
	VPXOR        Y15, Y15, Y15
	SPLAT4($(1<<63), Y14)
	SPLAT4($0x4330000000000000, Y13) // 2^52
	SPLAT4($0x4530000080000000, Y12) // 2^84 + 2^63
	SPLAT4($0x4530000080100000, Y11) // the sum of those
	SPLAT4($0x3ff0000000000000, Y10) // 1.0
	SPLAT4($1, Y9)
	VPBROADCASTQ s+8(FP), Y8
	XORL         R9, R9              // the lanes that rise
	XORL         R10, R10            // that are packed
	XORL         R11, R11            // that have places
	XORL         CX, CX

four:
	SPLAT4(DX, Y6)
	VPSLLVQ   toSigns<>(SB), Y6, Y6
	VBLENDVPD Y6, (Tile_fields+fields_heads)(DI)(CX*8), Y15, Y0
	VPSRLQ    $const_headWidths, Y0, Y4
	NARROW4
	VMOVDQU   X4, (Tile_tables+tables_widths)(DI)(CX*4)
	VPSLLD    $(32-const_widthBits), X4, X4
	VPSRLD    $(32-const_widthBits), X4, X4
	VMOVDQU   X4, (Tile_tables+tables_center)(DI)(CX*4)
	VPSLLQ    $57, Y0, Y4 // risesFlag
	NOTE4(R9)
	VPSLLQ    $59, Y0, Y4 // formPacked
	NOTE4(R10)
	VPSLLQ    $60, Y0, Y1
	VPSRLQ    $60, Y1, Y1 // the places
	VPCMPGTQ  Y15, Y1, Y4
	NOTE4(R11)
	TESTL     $15, R8
	JZ        nextFour
	VMOVUPD   Y10, Y7
	TESTL     BX, BX
	JZ        gathered
	VGATHERQPD Y4, (SI)(Y1*8), Y7

gathered:
	VMOVUPD   Y7, (Tile_scaling+scaling_scale)(DI)(CX*8)
	VMOVDQU   Y1, Y4
	NARROW4
	VPACKUSDW X4, X4, X4
	VPACKUSWB X4, X4, X4
	VMOVD     X4, Tile_places(DI)(CX*1)

	SIGNED4(fields_firsts, const_headFirstSize, Y1)
	SIGNED4(fields_changes, const_headChangeSize, Y2)
	SIGNED4(fields_factors, const_headFactorSize, Y3)
	VPADDQ  Y9, Y3, Y3
	TIMES4(Y2, Y8)
	VPSRLQ  $const_slopeShift, Y4, Y4
	NARROW4
	VMOVDQU X4, (Tile_tables+tables_rise)(DI)(CX*4)
	TIMES4(Y2, Y3)
	VPADDQ  Y1, Y4, Y2
	FLOAT4(Y1)
	FLOAT4(Y2)
	FLOAT4(Y3)
	VMOVUPD Y1, (Tile_scaling+scaling_first)(DI)(CX*8)
	VMOVUPD Y3, (Tile_scaling+scaling_factor)(DI)(CX*8)
	TESTL   BX, BX
	JZ      divided
	VDIVPD  Y7, Y1, Y1
	VDIVPD  Y7, Y2, Y2

divided:
	STORE4(Y1, Tile_First)
	STORE4(Y2, Tile_Last)

nextFour:
	SHRL $4, DX
	SHRL $4, R8
	ADDL $4, CX
	CMPL CX, $16
	JLT  four
	MOVW R9, Tile_Rises(DI)
	MOVW R10, Tile_packed(DI)
	MOVW R11, Tile_decimal(DI)
	VZEROUPPER
	RET
