#include "textflag.h"

TEXT ·lines(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ bytes+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

next:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JCS        next
	RET

TEXT ·addresses(SB), NOSPLIT, $0-24
	MOVQ list_base+0(FP), AX
	MOVQ list_len+8(FP), BX
	JMP  test

next:
	MOVQ       (AX), CX
	PREFETCHT0 (CX)
	ADDQ       $8, AX

test:
	DECQ BX
	JGE  next
	RET
