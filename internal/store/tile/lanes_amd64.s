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
