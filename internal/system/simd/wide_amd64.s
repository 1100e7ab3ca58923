#include "go_asm.h"
#include "textflag.h"

// In most loops DI is the result, SI and DX are the operands with their strides in R8 and R9, and CX counts down.

#define NEXT(loop) \
	ADDQ R8, SI \
	ADDQ R9, DX \
	ADDQ $32, DI \
	SUBQ $4, CX \
	JNZ  loop

// RETURN_IF_CLEAR returns whether no lane of Y15 has its top bit set.
#define RETURN_IF_CLEAR(result) \
	VTESTPD Y15, Y15 \
	SETEQ   result \
	VZEROUPPER \
	RET

#define BROADCAST(word, x, y) \
	MOVQ         word, AX \
	VMOVQ        AX, x \
	VPBROADCASTQ x, y

// The predicates of VCMPPD.
#define EQUAL     $0
#define LESS      $1
#define AT_MOST   $2
#define UNORDERED $3
#define UNEQUAL   $4

#define LOAD_BOTH \
	VMOVUPD (SI), Y0 \
	VMOVUPD (DX), Y1

// STORE_FINITE notes in Y15 if Y2 less itself is not the zero in Y14.
#define STORE_FINITE \
	VMOVUPD Y2, (DI) \
	VSUBPD  Y2, Y2, Y3 \
	VCMPPD  UNEQUAL, Y14, Y3, Y3 \
	VORPD   Y3, Y15, Y15

#define NOTE_UNDERFLOW \
	VCMPPD EQUAL, Y14, Y2, Y3 \
	VCMPPD UNEQUAL, Y14, Y0, Y0 \
	VCMPPD UNEQUAL, Y14, Y1, Y1 \
	VANDPD Y0, Y3, Y3 \
	VANDPD Y1, Y3, Y3 \
	VORPD  Y3, Y15, Y15

#define NOTE_NAN(a, b) \
	VCMPPD UNORDERED, a, b, Y3 \
	VORPD  Y3, Y15, Y15

TEXT ·applyWide(SB), NOSPLIT, $0-57
	MOVQ   op+0(FP), AX
	MOVQ   dst+8(FP), DI
	MOVQ   n+16(FP), CX
	MOVQ   a+24(FP), SI
	MOVQ   aStride+32(FP), R8
	MOVQ   b+40(FP), DX
	MOVQ   bStride+48(FP), R9
	VXORPD Y14, Y14, Y14
	VXORPD Y15, Y15, Y15
	CMPQ   AX, $const_Subtract
	JEQ    subtract
	CMPQ   AX, $const_Multiply
	JEQ    multiply
	CMPQ   AX, $const_Divide
	JEQ    divide
	CMPQ   AX, $const_Least
	JEQ    least
	CMPQ   AX, $const_Greatest
	JEQ    greatest

add:
	LOAD_BOTH
	VADDPD Y1, Y0, Y2
	STORE_FINITE
	NEXT(add)
	JMP    done

subtract:
	LOAD_BOTH
	VSUBPD Y1, Y0, Y2
	STORE_FINITE
	NEXT(subtract)
	JMP    done

multiply:
	LOAD_BOTH
	VMULPD Y1, Y0, Y2
	STORE_FINITE
	NOTE_UNDERFLOW
	NEXT(multiply)
	JMP    done

divide:
	LOAD_BOTH
	VDIVPD Y1, Y0, Y2
	STORE_FINITE
	NOTE_UNDERFLOW
	NEXT(divide)
	JMP    done

least:
	LOAD_BOTH
	VMINPD Y0, Y1, Y2
	STORE_FINITE
	NOTE_NAN(Y0, Y1)
	NEXT(least)
	JMP    done

greatest:
	LOAD_BOTH
	VMAXPD Y0, Y1, Y2
	STORE_FINITE
	NOTE_NAN(Y0, Y1)
	NEXT(greatest)

done:
	RETURN_IF_CLEAR(ret+56(FP))

#define STORE_MAPPED(loop) \
	VMOVUPD Y2, (DI) \
	NOTE_NAN(Y2, Y2) \
	NEXT(loop) \
	JMP     done

TEXT ·mapWide(SB), NOSPLIT, $0-33
	BROADCAST($0x8000000000000000, X14, Y14)
	MOVQ   op+0(FP), AX
	MOVQ   dst+8(FP), DI
	MOVQ   n+16(FP), CX
	MOVQ   a+24(FP), SI
	MOVQ   $32, R8
	VXORPD Y15, Y15, Y15
	CMPQ   AX, $const_Floor
	JEQ    floor
	CMPQ   AX, $const_Ceil
	JEQ    ceil
	CMPQ   AX, $const_Trunc
	JEQ    trunc
	CMPQ   AX, $const_Abs
	JEQ    abs
	CMPQ   AX, $const_Negate
	JEQ    negate
	CMPQ   AX, $const_Sqrt
	JEQ    sqrt

round:
	VROUNDPD $0, (SI), Y2
	STORE_MAPPED(round)

floor:
	VROUNDPD $1, (SI), Y2
	STORE_MAPPED(floor)

ceil:
	VROUNDPD $2, (SI), Y2
	STORE_MAPPED(ceil)

trunc:
	VROUNDPD $3, (SI), Y2
	STORE_MAPPED(trunc)

abs:
	VANDNPD (SI), Y14, Y2
	STORE_MAPPED(abs)

negate:
	VXORPD (SI), Y14, Y2
	STORE_MAPPED(negate)

sqrt:
	VSQRTPD (SI), Y2
	STORE_MAPPED(sqrt)

done:
	RETURN_IF_CLEAR(ret+32(FP))

// SPREAD_OUTCOMES takes the outcomes in BX. A flag is then that of equality, in Y12, turned over
// by Y11 where a is less, and by Y13 where it is greater.
#define SPREAD_OUTCOMES \
	MOVQ         BX, R10 \
	SHRQ         $1, R10 \
	XORQ         R10, BX \
	ANDQ         $1, R10 \
	BROADCAST(R10, X12, Y12) \
	MOVQ         BX, R10 \
	ANDQ         $1, R10 \
	BROADCAST(R10, X11, Y11) \
	SHRQ         $1, BX \
	ANDQ         $1, BX \
	BROADCAST(BX, X13, Y13)

// STORE_OUTCOME takes where a is less in Y2, and where it is greater in Y4.
#define STORE_OUTCOME \
	VPAND   Y11, Y2, Y2 \
	VPAND   Y13, Y4, Y4 \
	VPXOR   Y12, Y2, Y2 \
	VPXOR   Y4, Y2, Y2 \
	VMOVDQU Y2, (DI)

TEXT ·compareFloatsWide(SB), NOSPLIT, $0-49
	MOVQ    flags+0(FP), DI
	MOVQ    n+8(FP), CX
	MOVQ    a+16(FP), SI
	MOVQ    $32, R8
	MOVQ    b+24(FP), DX
	MOVQ    bStride+32(FP), R9
	MOVBQZX accepted+40(FP), BX
	SPREAD_OUTCOMES
	VXORPD  Y15, Y15, Y15

loop:
	LOAD_BOTH
	VCMPPD LESS, Y1, Y0, Y2
	VCMPPD LESS, Y0, Y1, Y4
	STORE_OUTCOME
	NOTE_NAN(Y0, Y1)
	NEXT(loop)
	RETURN_IF_CLEAR(ret+48(FP))

TEXT ·compareIntsWide(SB), NOSPLIT, $0-41
	MOVQ    flags+0(FP), DI
	MOVQ    n+8(FP), CX
	MOVQ    a+16(FP), SI
	MOVQ    $32, R8
	MOVQ    b+24(FP), DX
	MOVQ    bStride+32(FP), R9
	MOVBQZX accepted+40(FP), BX
	SPREAD_OUTCOMES

loop:
	LOAD_BOTH
	VPCMPGTQ Y0, Y1, Y2
	VPCMPGTQ Y1, Y0, Y4
	STORE_OUTCOME
	NEXT(loop)
	VZEROUPPER
	RET

TEXT ·betweenWide(SB), NOSPLIT, $0-41
	MOVQ         flags+0(FP), DI
	MOVQ         n+8(FP), CX
	MOVQ         values+16(FP), SI
	MOVQ         $32, R8
	VBROADCASTSD low+24(FP), Y12
	VBROADCASTSD high+32(FP), Y13
	VXORPD       Y15, Y15, Y15

loop:
	VMOVUPD (SI), Y0
	VCMPPD  AT_MOST, Y0, Y12, Y1
	VCMPPD  AT_MOST, Y13, Y0, Y2
	VANDPD  Y1, Y2, Y2
	VPSRLQ  $63, Y2, Y2
	VMOVDQU Y2, (DI)
	NOTE_NAN(Y0, Y0)
	NEXT(loop)
	RETURN_IF_CLEAR(ret+40(FP))

TEXT ·allNormalWide(SB), NOSPLIT, $0-17
	MOVQ   values+0(FP), SI
	MOVQ   n+8(FP), CX
	MOVQ   $32, R8
	BROADCAST($0x8000000000000000, X12, Y12)
	BROADCAST($0x0010000000000000, X13, Y13)
	VXORPD Y14, Y14, Y14
	VXORPD Y15, Y15, Y15

loop:
	VANDNPD (SI), Y12, Y0
	VCMPPD  LESS, Y13, Y0, Y1
	VCMPPD  LESS, Y0, Y14, Y2
	VANDPD  Y1, Y2, Y2
	VORPD   Y2, Y15, Y15
	NEXT(loop)
	RETURN_IF_CLEAR(ret+16(FP))

TEXT ·chooseWide(SB), NOSPLIT, $0-56
	MOVQ dst+0(FP), DI
	MOVQ n+8(FP), CX
	MOVQ flags+16(FP), BX
	MOVQ a+24(FP), SI
	MOVQ aStride+32(FP), R8
	MOVQ b+40(FP), DX
	MOVQ bStride+48(FP), R9

loop:
	LOAD_BOTH
	VMOVDQU   (BX), Y2
	VPSLLQ    $63, Y2, Y2
	VBLENDVPD Y2, Y0, Y1, Y2
	VMOVDQU   Y2, (DI)
	ADDQ      $32, BX
	NEXT(loop)
	VZEROUPPER
	RET

// Each step stores four positions, of which the next step overwrites those that were not set.
TEXT ·positionsWide(SB), NOSPLIT, $0-40
	MOVQ         dst+0(FP), DI
	MOVQ         n+8(FP), CX
	MOVQ         flags+16(FP), SI
	MOVQ         table+24(FP), DX
	MOVQ         $4, AX
	VMOVQ        AX, X2
	VPBROADCASTD X2, X2
	VPXOR        X1, X1, X1
	XORQ         BX, BX

loop:
	VMOVDQU   (SI), Y0
	VPSLLQ    $63, Y0, Y0
	VMOVMSKPD Y0, AX
	SHLQ      $4, AX
	VPADDD    (DX)(AX*1), X1, X0
	VMOVDQU   X0, (DI)(BX*4)
	POPCNTQ   AX, AX
	ADDQ      AX, BX
	VPADDD    X2, X1, X1
	ADDQ      $32, SI
	SUBQ      $4, CX
	JNZ       loop
	MOVQ      BX, ret+32(FP)
	VZEROUPPER
	RET

TEXT ·countWide(SB), NOSPLIT, $0-24
	MOVQ  flags+0(FP), SI
	MOVQ  n+8(FP), CX
	BROADCAST($1, X2, Y2)
	VPXOR Y0, Y0, Y0

loop:
	VPAND        (SI), Y2, Y1
	VPADDQ       Y1, Y0, Y0
	ADDQ         $32, SI
	SUBQ         $4, CX
	JNZ          loop
	VEXTRACTI128 $1, Y0, X1
	VPADDQ       X1, X0, X0
	VPSRLDQ      $8, X0, X1
	VPADDQ       X1, X0, X0
	VMOVQ        X0, ret+16(FP)
	VZEROUPPER
	RET

// sameWide returns how many words come before the first step in which some differ.
TEXT ·sameWide(SB), NOSPLIT, $0-32
	MOVQ a+0(FP), SI
	MOVQ b+8(FP), DX
	MOVQ n+16(FP), CX
	XORQ BX, BX

loop:
	VMOVDQU (SI)(BX*8), Y0
	VPXOR   (DX)(BX*8), Y0, Y0
	VPTEST  Y0, Y0
	JNZ     done
	ADDQ    $4, BX
	CMPQ    BX, CX
	JLT     loop

done:
	MOVQ BX, ret+24(FP)
	VZEROUPPER
	RET

TEXT ·sumWide(SB), NOSPLIT, $0-32
	MOVQ   values+0(FP), SI
	MOVQ   n+8(FP), CX
	VXORPD Y0, Y0, Y0
	VXORPD Y1, Y1, Y1

loop:
	VMOVUPD (SI), Y2
	VADDPD  Y2, Y0, Y3
	VSUBPD  Y0, Y3, Y4
	VSUBPD  Y4, Y3, Y5
	VSUBPD  Y5, Y0, Y5
	VSUBPD  Y4, Y2, Y2
	VADDPD  Y2, Y5, Y2
	VADDPD  Y2, Y1, Y1
	VMOVAPD Y3, Y0
	ADDQ    $32, SI
	SUBQ    $4, CX
	JNZ     loop
	MOVQ    sums+16(FP), AX
	VMOVUPD Y0, (AX)
	MOVQ    losses+24(FP), AX
	VMOVUPD Y1, (AX)
	VZEROUPPER
	RET

#define REDUCE(op, y, x) \
	VEXTRACTF128 $1, y, X3 \
	op           X3, x, x \
	VPSRLDQ      $8, x, X3 \
	op           X3, x, x

TEXT ·extremesWide(SB), NOSPLIT, $0-33
	MOVQ    values+0(FP), SI
	MOVQ    n+8(FP), CX
	VMOVUPD (SI), Y0
	VMOVAPD Y0, Y1
	VXORPD  Y15, Y15, Y15

loop:
	VMOVUPD (SI), Y2
	VMINPD  Y2, Y0, Y0
	VMAXPD  Y2, Y1, Y1
	NOTE_NAN(Y2, Y2)
	ADDQ    $32, SI
	SUBQ    $4, CX
	JNZ     loop
	REDUCE(VMINPD, Y0, X0)
	REDUCE(VMAXPD, Y1, X1)
	VMOVSD  X0, least+16(FP)
	VMOVSD  X1, most+24(FP)
	RETURN_IF_CLEAR(ordinary+32(FP))

TEXT ·productsWide(SB), NOSPLIT, $0-48
	MOVQ         xs+0(FP), SI
	MOVQ         ys+8(FP), DX
	MOVQ         n+16(FP), CX
	VBROADCASTSD fromX+24(FP), Y8
	VBROADCASTSD fromY+32(FP), Y9
	VXORPD       Y10, Y10, Y10
	VXORPD       Y11, Y11, Y11
	VXORPD       Y12, Y12, Y12
	VXORPD       Y13, Y13, Y13
	VXORPD       Y14, Y14, Y14

loop:
	LOAD_BOTH
	VSUBPD  Y8, Y0, Y0
	VSUBPD  Y9, Y1, Y1
	VADDPD  Y0, Y10, Y10
	VADDPD  Y1, Y11, Y11
	VMULPD  Y0, Y0, Y2
	VMULPD  Y1, Y1, Y3
	VMULPD  Y0, Y1, Y4
	VADDPD  Y2, Y12, Y12
	VADDPD  Y3, Y13, Y13
	VADDPD  Y4, Y14, Y14
	ADDQ    $32, SI
	ADDQ    $32, DX
	SUBQ    $4, CX
	JNZ     loop
	MOVQ    sums+40(FP), AX
	VMOVUPD Y10, (AX)
	VMOVUPD Y11, 32(AX)
	VMOVUPD Y12, 64(AX)
	VMOVUPD Y13, 96(AX)
	VMOVUPD Y14, 128(AX)
	VZEROUPPER
	RET

#define PAIR(i, into) \
	VBROADCASTSD (8*i+8)(BX), into \
	VBROADCASTSD (8*i)(BX), Y15 \
	VFMADD213PD  Y15, Y3, into

// There is no signed shift of 64 bits, so the exponent is found with a bias of 1023, which the bits of 1 have.
TEXT ·logWide(SB), NOSPLIT, $0-48
	MOVQ         dst+0(FP), DI
	MOVQ         n+8(FP), CX
	MOVQ         xs+16(FP), SI
	MOVQ         $32, R8
	MOVQ         series+24(FP), BX
	VBROADCASTSD low+40(FP), Y9
	BROADCAST($0x3ff0000000000000, X10, Y10)
	BROADCAST($(0x3ff0000000000000-const_rootHalfBits), X11, Y11)
	BROADCAST($0x4330000000000000, X12, Y12)
	BROADCAST($(0x4330000000000000+1023), X13, Y13)
	BROADCAST($0x3fe0000000000000, X14, Y14)

loop:
	VMOVDQU (SI), Y1
	VPADDQ  Y11, Y1, Y0
	VPSRLQ  $52, Y0, Y0
	VPSLLQ  $52, Y0, Y2
	VPSUBQ  Y2, Y1, Y1
	VPADDQ  Y10, Y1, Y1
	VPOR    Y12, Y0, Y0
	VSUBPD  Y13, Y0, Y0 // k
	VSUBPD  Y10, Y1, Y1 // f
	VADDPD  Y10, Y10, Y2
	VADDPD  Y2, Y1, Y2
	VDIVPD  Y2, Y1, Y2  // s
	VMULPD  Y2, Y2, Y3
	VMULPD  Y3, Y3, Y6
	VMULPD  Y6, Y6, Y7
	PAIR(4, Y4)
	PAIR(6, Y5)
	VFMADD231PD Y6, Y5, Y4
	PAIR(8, Y5)
	VFMADD231PD Y7, Y5, Y4
	PAIR(2, Y5)
	PAIR(0, Y8)
	VFMADD231PD Y6, Y5, Y8
	VFMADD213PD Y8, Y7, Y4 // the series
	VMULPD  Y14, Y1, Y5
	VMULPD  Y1, Y5, Y5     // half the square
	VFMADD213PD Y5, Y3, Y4
	VMULPD  Y9, Y0, Y6
	VFMADD213PD Y6, Y2, Y4
	VSUBPD  Y4, Y5, Y4
	VSUBPD  Y4, Y1, Y4
	VBROADCASTSD high+32(FP), Y8
	VFMADD213PD Y4, Y8, Y0
	VMOVUPD Y0, (DI)
	NEXT(loop)
	VZEROUPPER
	RET

TEXT ·unpackWide(SB), NOSPLIT, $128-72

// Eight numbers take width bytes, so in each step they start at the same offsets and bits. PLACE takes one
// number's bit in BX and its place on the line in DX, keeps those on the stack, and moves on to the next.
#define PLACE(i, offset) \
	MOVQ BX, offset \
	SHRQ $3, offset \
	MOVQ BX, CX \
	ANDQ $7, CX \
	MOVQ CX, (8*i)(SP) \
	MOVQ DX, (64+8*i)(SP) \
	ADDQ width+32(FP), BX \
	ADDQ step+48(FP), DX

#define DISTANCES(a, b, c, d, shifts) \
	VPBROADCASTQ (SI)(a*1), Y0 \
	VPBROADCASTQ (SI)(b*1), Y1 \
	VPBROADCASTQ (SI)(c*1), Y2 \
	VPBROADCASTQ (SI)(d*1), Y3 \
	VPBLENDD     $0x0c, Y1, Y0, Y0 \
	VPBLENDD     $0xc0, Y3, Y2, Y2 \
	VPBLENDD     $0xf0, Y2, Y0, Y0 \
	VPSRLVQ      shifts, Y0, Y0 \
	VPAND        Y12, Y0, Y0

#define MULTIPLIED(line) \
	VPMULUDQ Y14, Y0, Y0 \
	VPADDQ   line, Y0, Y0

// An integer that is added to the bits of 1.5 * 2^52, in Y7, is also added to its value.
#define DIVIDED(line) \
	VPADDQ line, Y0, Y0 \
	VPADDQ Y7, Y0, Y0 \
	VSUBPD Y7, Y0, Y0 \
	VDIVPD Y14, Y0, Y0

#define SHIFTED(line) \
	VPADDQ  line, Y0, Y0 \
	VPSLLVQ Y14, Y0, Y0

#define UNPACK(finish, loop) \
	DISTANCES(AX, R8, R9, R10, Y8) \
	finish(Y10) \
	VMOVDQU Y0, (DI) \
	DISTANCES(R11, R12, R13, R15, Y9) \
	finish(Y11) \
	VMOVDQU Y0, 32(DI) \
	VPADDQ  Y13, Y10, Y10 \
	VPADDQ  Y13, Y11, Y11 \
	ADDQ    BX, SI \
	ADDQ    $64, DI \
	SUBQ    $8, CX \
	JNZ     loop \
	VZEROUPPER \
	RET

	BROADCAST($0x4338000000000000, X7, Y7)
	MOVQ         bit+24(FP), BX
	MOVQ         base+40(FP), DX
	PLACE(0, AX)
	PLACE(1, R8)
	PLACE(2, R9)
	PLACE(3, R10)
	PLACE(4, R11)
	PLACE(5, R12)
	PLACE(6, R13)
	PLACE(7, R15)
	VMOVDQU      (SP), Y8
	VMOVDQU      32(SP), Y9
	VMOVDQU      64(SP), Y10
	VMOVDQU      96(SP), Y11
	VPBROADCASTQ width+32(FP), Y0
	VPCMPEQQ     Y1, Y1, Y1
	VPSLLVQ      Y0, Y1, Y12
	VPXOR        Y1, Y12, Y12
	VPBROADCASTQ step+48(FP), Y13
	VPSLLQ       $3, Y13, Y13
	VPBROADCASTQ argument+64(FP), Y14
	MOVQ         dst+0(FP), DI
	MOVQ         n+8(FP), CX
	MOVQ         packed+16(FP), SI
	MOVQ         width+32(FP), BX
	MOVQ         mode+56(FP), DX
	CMPQ         DX, $const_unpackDivided
	JEQ          divided
	CMPQ         DX, $const_unpackShifted
	JEQ          shifted

multiplied:
	UNPACK(MULTIPLIED, multiplied)

divided:
	UNPACK(DIVIDED, divided)

shifted:
	UNPACK(SHIFTED, shifted)
