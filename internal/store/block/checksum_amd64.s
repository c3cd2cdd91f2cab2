#include "textflag.h"

// func shortChecksum(p []byte, state uint32) uint32
TEXT ·shortChecksum(SB), NOSPLIT, $0-36
	MOVQ  p_base+0(FP), SI
	MOVQ  p_len+8(FP), DX
	MOVL  state+24(FP), AX
	MOVQ  DX, CX
	NEGQ  CX
	ANDQ  $7, CX          // the zero bytes
	LEAQ  (CX*8), BX
	SHLXQ BX, (SI), BX
	CRC32Q BX, AX
	ADDQ  SI, DX
	SUBQ  CX, SI
	JMP   next

word:
	CRC32Q (SI), AX

next:
	ADDQ $8, SI
	CMPQ SI, DX
	JB   word
	NOTL AX
	MOVL AX, ret+32(FP)
	RET
