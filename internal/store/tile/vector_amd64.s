#include "textflag.h"
#include "go_asm.h"

// Four lanes of a row lie within 16 bytes. A byte shuffle moves each lane's four bytes into place, and two shifts and a mask
// cut its number out: one shift for the lane's offset in the row, and one for the row's in a byte.

DATA constants<>+0(SB)/4, $7
DATA constants<>+4(SB)/4, $1
DATA constants<>+8(SB)/4, $0x01010101
DATA constants<>+12(SB)/4, $0x03020100
DATA constants<>+16(SB)/4, $const_widthMask
GLOBL constants<>(SB), RODATA|NOPTR, $20

// LAYOUT finds where eight lanes lie in a row. BX is the bit at which the first starts, and moves on past the last.
// LOW and HIGH get the address of each four's bytes in the row at DX. It uses AX, CX and Y12 to Y15.
#define LAYOUT(WIDTHS, LOW, HIGH, SHUFFLE, SHIFT, MASK) \
	VPBROADCASTD constants<>+16(SB), Y12; \
	VPAND        WIDTHS, Y12, Y12;        \
	VPSLLDQ      $4, Y12, Y13;            \
	VPADDD       Y12, Y13, Y13;           \
	VPSLLDQ      $8, Y13, Y14;            \
	VPADDD       Y14, Y13, Y13;           \
	VPEXTRD      $3, X13, AX;             \
	VEXTRACTI128 $1, Y13, X14;            \
	VPEXTRD      $3, X14, CX;             \
	ADDL         BX, AX;                  \
	VMOVD        BX, X14;                 \
	VMOVD        AX, X15;                 \
	MOVL         BX, LOW;                 \
	MOVL         AX, HIGH;                \
	LEAL         (AX)(CX*1), BX;          \
	SHRL         $3, LOW;                 \
	SHRL         $3, HIGH;                \
	ADDQ         DX, LOW;                 \
	ADDQ         DX, HIGH;                \
	VINSERTI128  $1, X15, Y14, Y14;       \
	VPSHUFD      $0, Y14, Y14;            \
	VPBROADCASTD constants<>+0(SB), Y15;  \
	VPAND        Y15, Y14, Y14;           \
	VPSUBD       Y12, Y13, Y13;           \
	VPADDD       Y14, Y13, Y13;           \
	VPAND        Y15, Y13, SHIFT;         \
	VPSRLD       $3, Y13, Y13;            \
	VPBROADCASTD constants<>+8(SB), Y15;  \
	VPMULLD      Y15, Y13, Y13;           \
	VPBROADCASTD constants<>+12(SB), Y15; \
	VPADDD       Y15, Y13, SHUFFLE;       \
	VPBROADCASTD constants<>+4(SB), Y15;  \
	VPSLLVD      Y12, Y15, Y13;           \
	VPSUBD       Y15, Y13, MASK

// NUMBERS sets Y12 to eight lanes' numbers in the row at byte AX, and at the bit of that byte in Y11.
#define NUMBERS(LOW, HIGH, SHUFFLE, SHIFT, MASK) \
	VMOVDQU     (LOW)(AX*1), X12;            \
	VINSERTI128 $1, (HIGH)(AX*1), Y12, Y12;  \
	VPSHUFB     SHUFFLE, Y12, Y12;           \
	VPSRLVD     SHIFT, Y12, Y12;             \
	VPSRLVD     Y11, Y12, Y12;               \
	VPAND       MASK, Y12, Y12

// SPLIT turns the bit in AX into a byte in AX and a bit in Y11. R14 is the address of counting.
#define SPLIT \
	MOVL         AX, BX; \
	SHRL         $3, AX; \
	ANDL         $7, BX; \
	VPBROADCASTD (R14)(BX*4), Y11

// UNBIASED sets OUT to eight numbers less the top bit of their masks.
#define UNBIASED(FROM, MASK, OUT) \
	VPSRLD  $1, MASK, Y12;  \
	VPXOR   MASK, Y12, Y12; \
	VMOVDQU FROM, OUT;      \
	VPSUBD  Y12, OUT, OUT

// func unpackTableVector(out *ints, groups int, t *table, data *byte, pitch int)
TEXT ·unpackTableVector(SB), NOSPLIT, $0-40
	MOVQ    out+0(FP), DI
	MOVQ    t+16(FP), SI
	MOVQ    data+24(FP), DX
	LEAQ    ·counting(SB), R14
	MOVQ    table_widths(SI), AX
	VMOVQ   table_shift(SI), X11
	VMOVDQU (AX), Y3
	VMOVDQU 32(AX), Y8
	VPSRLD  X11, Y3, Y3
	VPSRLD  X11, Y8, Y8
	XORL    BX, BX
	LAYOUT(Y3, R8, R9, Y0, Y1, Y2)
	LAYOUT(Y8, R10, R11, Y5, Y6, Y7)
	MOVQ    table_add(SI), AX
	UNBIASED((AX), Y2, Y3)
	UNBIASED(32(AX), Y7, Y8)
	MOVQ    table_step(SI), SI
	MOVQ    groups+8(FP), CX
	XORL    DX, DX

group:
	MOVL    DX, AX
	SPLIT
	NUMBERS(R8, R9, Y0, Y1, Y2)
	VPADDD  Y3, Y12, Y12
	VMOVDQU Y12, (DI)
	NUMBERS(R10, R11, Y5, Y6, Y7)
	VPADDD  Y8, Y12, Y12
	VMOVDQU Y12, 32(DI)
	VPADDD  (SI), Y3, Y3
	VPADDD  32(SI), Y8, Y8
	ADDQ    pitch+32(FP), DX
	ADDQ    $group__size, DI
	DECQ    CX
	JNZ     group
	VZEROUPPER
	RET

// NEXT_ROW leaves the loop unless row CX of the list at SI is in the group. It sets Y10 to the row's number there, and does SPLIT.
#define NEXT_ROW \
	MOVL         (SI)(CX*4), AX;   \
	SUBL         R12, AX;          \
	CMPL         AX, $const_groupLen; \
	JAE          done;             \
	VPBROADCASTD (R14)(AX*4), Y10; \
	IMULL        R13, AX;          \
	SPLIT

// UNSCALED adds their lines to the numbers in Y12, and sets Y12 and Y13 to the values of eight lanes but for the division.
// AT is their offset in a row, and DX points to the scaling.
#define UNSCALED(BASE, RISE, AT) \
	VPMULLD      Y10, RISE, Y13;                      \
	VPSRAD       $const_groupShift, Y13, Y13;         \
	VPADDD       BASE, Y13, Y13;                      \
	VPADDD       Y13, Y12, Y12;                       \
	VEXTRACTI128 $1, Y12, X13;                        \
	VCVTDQ2PD    X12, Y12;                            \
	VCVTDQ2PD    X13, Y13;                            \
	VMULPD       (scaling_factor+AT)(DX), Y12, Y12;    \
	VMULPD       (scaling_factor+AT+32)(DX), Y13, Y13; \
	VADDPD       (scaling_first+AT)(DX), Y12, Y12;     \
	VADDPD       (scaling_first+AT+32)(DX), Y13, Y13

#define DIVIDE(AT) \
	VDIVPD (scaling_scale+AT)(DX), Y12, Y12; \
	VDIVPD (scaling_scale+AT+32)(DX), Y13, Y13

#define STORE(AT) \
	VMOVUPD Y12, AT(DI); \
	VMOVUPD Y13, (AT+32)(DI)

#define LOW_HALF NUMBERS(R8, R9, Y0, Y1, Y2); UNSCALED(Y3, Y4, 0)
#define HIGH_HALF NUMBERS(R10, R11, Y5, Y6, Y7); UNSCALED(Y8, Y9, 64)

#define REPEAT(LABEL) \
	SUBQ $-128, DI; \
	INCQ CX;        \
	CMPQ CX, R15;   \
	JL   LABEL;     \
	JMP  done

// func pickVector(out *lane.Row, rows []int32, start int32, from *group, s *scaling, data *byte, lanes, decimal lane.Mask) int
TEXT ·pickVector(SB), NOSPLIT, $0-80
	MOVQ    from+40(FP), SI
	MOVQ    data+56(FP), DX
	ADDQ    group_at(SI), DX
	MOVQ    group_pitch(SI), R13
	LEAQ    ·counting(SB), R14
	XORL    BX, BX
	LAYOUT((const_widthTable*64)(SI), R8, R9, Y0, Y1, Y2)
	VMOVDQU (const_baseTable*64)(SI), Y3
	VMOVDQU (const_riseTable*64)(SI), Y4
	MOVWLZX lanes+64(FP), DI
	CMPL    DI, $0x100
	JB      ready
	LAYOUT((const_widthTable*64+32)(SI), R10, R11, Y5, Y6, Y7)
	VMOVDQU (const_baseTable*64+32)(SI), Y8
	VMOVDQU (const_riseTable*64+32)(SI), Y9

ready:
	MOVL    DI, AX
	MOVWLZX decimal+66(FP), BX
	MOVQ    out+0(FP), DI
	MOVQ    rows_base+8(FP), SI
	MOVQ    rows_len+16(FP), R15
	MOVL    start+32(FP), R12
	MOVQ    s+48(FP), DX
	XORL    CX, CX
	CMPL    AX, $0x100
	JB      low
	TESTL   BX, BX
	JNZ     bothDecimal

bothWhole:
	NEXT_ROW
	LOW_HALF
	STORE(0)
	HIGH_HALF
	STORE(64)
	REPEAT(bothWhole)

bothDecimal:
	NEXT_ROW
	LOW_HALF
	DIVIDE(0)
	STORE(0)
	HIGH_HALF
	DIVIDE(64)
	STORE(64)
	REPEAT(bothDecimal)

low:
	TESTL BX, BX
	JNZ   lowDecimal

lowWhole:
	NEXT_ROW
	LOW_HALF
	STORE(0)
	REPEAT(lowWhole)

lowDecimal:
	NEXT_ROW
	LOW_HALF
	DIVIDE(0)
	STORE(0)
	REPEAT(lowDecimal)

done:
	MOVQ CX, ret+72(FP)
	VZEROUPPER
	RET

// With AVX-512 one permutation of bytes does for the whole row.

// WIDE_VALUES sets Z12 and Z13 to the values of a row, but for the division.
#define WIDE_VALUES \
	MOVL           (SI)(CX*4), AX;         \
	SUBL           R12, AX;                \
	CMPL           AX, $const_groupLen;    \
	JAE            done;                   \
	VPMULLD.BCST   (R14)(AX*4), Z4, Z13;   \
	IMULL          R13, AX;                \
	MOVL           AX, BX;                 \
	SHRL           $3, AX;                 \
	ANDL           $7, BX;                 \
	VPERMB         (DX)(AX*1), Z0, Z12;    \
	VPADDD.BCST    (R14)(BX*4), Z1, Z11;   \
	VPSRLVD        Z11, Z12, Z12;          \
	VPANDD         Z2, Z12, Z12;           \
	VPSRAD         $const_groupShift, Z13, Z13; \
	VPADDD         Z3, Z13, Z13;           \
	VPADDD         Z13, Z12, Z12;          \
	VEXTRACTI64X4  $1, Z12, Y13;           \
	VCVTDQ2PD      Y12, Z12;               \
	VCVTDQ2PD      Y13, Z13;               \
	VFMADD213PD    Z7, Z5, Z12;            \
	VFMADD213PD    Z8, Z6, Z13

#define WIDE_STORE \
	VMOVUPD Z12, (DI); \
	VMOVUPD Z13, 64(DI)

// func pickWide(out *lane.Row, rows []int32, start int32, from *group, s *scaling, data *byte, decimal lane.Mask) int
TEXT ·pickWide(SB), NOSPLIT, $0-80
	MOVQ         from+40(FP), SI
	MOVQ         data+56(FP), DX
	ADDQ         group_at(SI), DX
	MOVQ         group_pitch(SI), R13
	LEAQ         ·counting(SB), R14
	VPBROADCASTD constants<>+16(SB), Z2
	VPANDD       (const_widthTable*64)(SI), Z2, Z2
	VPXORD       Z14, Z14, Z14
	VALIGND      $15, Z14, Z2, Z1 // the running sum of the widths before each lane
	VALIGND      $15, Z14, Z1, Z0
	VPADDD       Z0, Z1, Z1
	VALIGND      $14, Z14, Z1, Z0
	VPADDD       Z0, Z1, Z1
	VALIGND      $12, Z14, Z1, Z0
	VPADDD       Z0, Z1, Z1
	VALIGND      $8, Z14, Z1, Z0
	VPADDD       Z0, Z1, Z1
	VPSRLD       $3, Z1, Z0
	VPMULLD.BCST constants<>+8(SB), Z0, Z0
	VPADDD.BCST  constants<>+12(SB), Z0, Z0
	VPANDD.BCST  constants<>+0(SB), Z1, Z1
	VPBROADCASTD constants<>+4(SB), Z14
	VPSLLVD      Z2, Z14, Z2
	VPSUBD       Z14, Z2, Z2
	VMOVDQU32    (const_baseTable*64)(SI), Z3
	VMOVDQU32    (const_riseTable*64)(SI), Z4
	MOVQ         s+48(FP), R8
	VMOVUPD      scaling_factor(R8), Z5
	VMOVUPD      (scaling_factor+64)(R8), Z6
	VMOVUPD      scaling_first(R8), Z7
	VMOVUPD      (scaling_first+64)(R8), Z8
	MOVQ         out+0(FP), DI
	MOVQ         rows_base+8(FP), SI
	MOVQ         rows_len+16(FP), R15
	MOVL         start+32(FP), R12
	XORL         CX, CX
	CMPW         decimal+64(FP), $0
	JNE          divided

whole:
	WIDE_VALUES
	WIDE_STORE
	REPEAT(whole)

divided:
	WIDE_VALUES
	VDIVPD scaling_scale(R8), Z12, Z12
	VDIVPD (scaling_scale+64)(R8), Z13, Z13
	WIDE_STORE
	REPEAT(divided)

done:
	MOVQ CX, ret+72(FP)
	VZEROUPPER
	RET
