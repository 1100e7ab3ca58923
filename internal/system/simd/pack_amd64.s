#include "go_asm.h"
#include "textflag.h"

// An integer within 2^51 of zero that is added to these bits, those of 1.5 * 2^52, is also added to their value.
#define SHIFTER $0x4338000000000000

#define SPREAD(constant, x, y) \
	MOVQ         constant, AX \
	VMOVQ        AX, x \
	VPBROADCASTQ x, y

// LINE sets Y10 to the first four of AX + i*BX, and Y11 to four times BX.
#define LINE \
	VMOVQ        AX, X10 \
	ADDQ         BX, AX \
	VPINSRQ      $1, AX, X10, X10 \
	VMOVQ        BX, X11 \
	VPBROADCASTQ X11, Y11 \
	VPADDQ       Y11, Y11, Y11 \
	VPADDQ       X11, X10, X0 \
	VINSERTI128  $1, X0, Y10, Y10 \
	VPADDQ       Y11, Y11, Y11

#define LOWER(from, into) \
	VPCMPGTQ  from, into, Y7 \
	VBLENDVPD Y7, from, into, into

#define RAISE(from, into) \
	VPCMPGTQ  into, from, Y7 \
	VBLENDVPD Y7, from, into, into

// OFF_LINE loads four numbers' distances from the line, and moves along it.
#define OFF_LINE(from, into) \
	VMOVDQU from, into \
	VPSUBQ  Y10, into, into \
	VPADDQ  Y11, Y10, Y10

// func boundsWide(numbers *int64, n int, step int64) (low, high int64)
TEXT ·boundsWide(SB), NOSPLIT, $0-40
	MOVQ         numbers+0(FP), SI
	MOVQ         n+8(FP), CX
	MOVQ         step+16(FP), BX
	XORQ         AX, AX
	LINE
	VPBROADCASTQ (SI), Y2
	VMOVDQA      Y2, Y3
	VMOVDQA      Y2, Y4
	VMOVDQA      Y2, Y5

loop:
	OFF_LINE((SI), Y0)
	OFF_LINE(32(SI), Y1)
	LOWER(Y0, Y2)
	RAISE(Y0, Y3)
	LOWER(Y1, Y4)
	RAISE(Y1, Y5)
	ADDQ   $64, SI
	SUBQ   $8, CX
	JNZ    loop
	LOWER(Y4, Y2)
	RAISE(Y5, Y3)
	VPERMQ $0x4e, Y2, Y4
	VPERMQ $0x4e, Y3, Y5
	LOWER(Y4, Y2)
	RAISE(Y5, Y3)
	VPERMQ $0xb1, Y2, Y4
	VPERMQ $0xb1, Y3, Y5
	LOWER(Y4, Y2)
	RAISE(Y5, Y3)
	VMOVQ  X2, low+24(FP)
	VMOVQ  X3, high+32(FP)
	VZEROUPPER
	RET

// func packWide(dst *byte, numbers *int64, n int, base, step int64, width uint)
TEXT ·packWide(SB), NOSPLIT, $0-48
	XORQ    AX, AX
	MOVQ    width+40(FP), BX
	MOVQ    BX, DX
	LINE
	VMOVDQA Y10, Y9

	// The second four numbers follow the first in 128 bits. X12 shifts them left into the low half, and X13 right into the high one.
	SPREAD($64, X13, Y13)
	VPBLENDD $0x03, X11, X13, X12
	VPSUBQ   X11, X13, X0
	VPBLENDD $0x0c, X0, X13, X13
	MOVQ     base+24(FP), AX
	MOVQ     step+32(FP), BX
	LINE
	MOVQ     dst+0(FP), DI
	MOVQ     numbers+8(FP), SI
	MOVQ     n+16(FP), CX

loop:
	OFF_LINE((SI), Y0)
	OFF_LINE(32(SI), Y1)
	VPSLLVQ      Y9, Y0, Y0
	VPSLLVQ      Y9, Y1, Y1
	VPUNPCKLQDQ  Y1, Y0, Y2
	VPUNPCKHQDQ  Y1, Y0, Y3
	VPOR         Y2, Y3, Y0
	VEXTRACTI128 $1, Y0, X1
	VPOR         X0, X1, X0
	VPUNPCKHQDQ  X0, X0, X1
	VMOVQ        X0, X0
	VPSLLVQ      X12, X1, X2
	VPSRLVQ      X13, X1, X1
	VPOR         X0, X2, X0
	VPOR         X0, X1, X0
	VMOVDQU      X0, (DI)
	ADDQ         DX, DI
	ADDQ         $64, SI
	SUBQ         $8, CX
	JNZ          loop
	VZEROUPPER
	RET

// func unfoldWide(numbers *int64, high *uint8, n int, base, step int64, width uint)
TEXT ·unfoldWide(SB), NOSPLIT, $0-48
	MOVQ         base+24(FP), AX
	MOVQ         step+32(FP), BX
	LINE
	SPREAD($1, X8, Y8)
	VPBROADCASTQ width+40(FP), Y9
	MOVQ         numbers+0(FP), DI
	MOVQ         high+8(FP), SI
	MOVQ         n+16(FP), CX
	XORQ         AX, AX

loop:
	VPMOVZXBQ (SI)(AX*1), Y0
	VPSLLVQ   Y9, Y0, Y0
	VPOR      (DI)(AX*8), Y0, Y0
	VPAND     Y8, Y0, Y1
	VPCMPEQQ  Y8, Y1, Y1
	VPSRLQ    $1, Y0, Y0
	VPXOR     Y1, Y0, Y0
	VPADDQ    Y10, Y0, Y0
	VPADDQ    Y11, Y10, Y10
	VMOVDQU   Y0, (DI)(AX*8)
	ADDQ      $4, AX
	CMPQ      AX, CX
	JNE       loop
	VZEROUPPER
	RET

// func unscaleWide(dst *float64, integers *int64, n int, divisor float64)
TEXT ·unscaleWide(SB), NOSPLIT, $0-32
	SPREAD(SHIFTER, X8, Y8)
	VBROADCASTSD divisor+24(FP), Y9
	MOVQ         dst+0(FP), DI
	MOVQ         integers+8(FP), SI
	MOVQ         n+16(FP), CX
	XORQ         AX, AX

loop:
	VPADDQ  (SI)(AX*8), Y8, Y0
	VSUBPD  Y8, Y0, Y0
	VDIVPD  Y9, Y0, Y0
	VMOVUPD Y0, (DI)(AX*8)
	ADDQ    $4, AX
	CMPQ    AX, CX
	JNE     loop
	VZEROUPPER
	RET

// func scaleWide(integers *int64, values *float64, n int, factor float64) int
TEXT ·scaleWide(SB), NOSPLIT, $0-40
	SPREAD(SHIFTER, X8, Y8)
	SPREAD($0x7fffffffffffffff, X10, Y10)
	SPREAD($0x4320000000000000, X11, Y11) // 2^51
	VBROADCASTSD factor+24(FP), Y9
	MOVQ         integers+0(FP), DI
	MOVQ         values+8(FP), SI
	MOVQ         n+16(FP), CX
	XORQ         AX, AX

loop:
	VMOVUPD   (SI)(AX*8), Y0
	VMULPD    Y9, Y0, Y1
	VANDPD    Y10, Y1, Y2
	VCMPPD    $0x11, Y11, Y2, Y2
	VADDPD    Y8, Y1, Y1
	VSUBPD    Y8, Y1, Y3
	VDIVPD    Y9, Y3, Y3
	VPCMPEQQ  Y0, Y3, Y3
	VANDPD    Y2, Y3, Y3
	VMOVMSKPD Y3, DX
	CMPL      DX, $15
	JNE       done
	VPSUBQ    Y8, Y1, Y1
	VMOVDQU   Y1, (DI)(AX*8)
	ADDQ      $4, AX
	CMPQ      AX, CX
	JNE       loop

done:
	MOVQ AX, ret+32(FP)
	VZEROUPPER
	RET

// func ticksWide(ticks, times *int64, n int, origin int64, unit, reciprocal float64) int
TEXT ·ticksWide(SB), NOSPLIT, $0-56
	SPREAD(SHIFTER, X8, Y8)
	VPSRLQ       $51, Y8, Y12
	VPBROADCASTQ origin+24(FP), Y9
	VBROADCASTSD unit+32(FP), Y10
	VBROADCASTSD reciprocal+40(FP), Y11
	MOVQ         ticks+0(FP), DI
	MOVQ         times+8(FP), SI
	MOVQ         n+16(FP), CX
	VPSUBQ       Y9, Y8, Y9
	XORQ         AX, AX

loop:
	// A time that is too early or too late changes the top 13 bits.
	VPADDQ    (SI)(AX*8), Y9, Y0
	VPSRLQ    $51, Y0, Y2
	VPCMPEQQ  Y12, Y2, Y2
	VSUBPD    Y8, Y0, Y0
	VMULPD    Y11, Y0, Y1
	VADDPD    Y8, Y1, Y1
	VSUBPD    Y8, Y1, Y3
	VMULPD    Y10, Y3, Y3
	VCMPPD    $0, Y0, Y3, Y3
	VANDPD    Y2, Y3, Y3
	VMOVMSKPD Y3, DX
	CMPL      DX, $15
	JNE       done
	VPSUBQ    Y8, Y1, Y1
	VMOVDQU   Y1, (DI)(AX*8)
	ADDQ      $4, AX
	CMPQ      AX, CX
	JNE       loop

done:
	MOVQ AX, ret+48(FP)
	VZEROUPPER
	RET

#define FOLD(op, x, y) \
	VEXTRACTI128 $1, y, X0 \
	op           X0, x, x \
	VPSHUFD      $0x4e, x, X0 \
	op           X0, x, x

#define FOLD_WORDS(op, x, y) \
	FOLD(op, x, y) \
	VPSHUFD $0xb1, x, X0 \
	op      X0, x, x

// func momentsWide(m *Moments, packed *byte, n int, bit, width uint32, base, step int32)
TEXT ·momentsWide(SB), NOSPLIT, $0-40
	MOVQ      $0x0706050403020100, AX
	VMOVQ     AX, X0
	VPMOVZXBD X0, Y1

	// Eight numbers take width bytes, so in each step the same shuffle, Y8, and shifts, Y9, put them in their lanes.
	MOVL         width+28(FP), DX
	VMOVD        DX, X2
	VPBROADCASTD X2, Y2
	VPMULLD      Y1, Y2, Y9
	VBROADCASTSS bit+24(FP), Y3
	VPADDD       Y3, Y9, Y9
	VPSRLD       $3, Y9, Y8
	VPSLLD       $3, Y8, Y3
	VPSUBD       Y3, Y9, Y9
	SPREAD($0x0101010101010101, X3, Y3)
	VPMULLD      Y3, Y8, Y8
	VPBROADCASTD X0, Y3
	VPADDD       Y3, Y8, Y8
	VPCMPEQD     Y3, Y3, Y3
	VPSLLVD      Y2, Y3, Y12
	VPXOR        Y3, Y12, Y12
	VBROADCASTSS step+36(FP), Y11
	VPMULLD      Y1, Y11, Y10
	VBROADCASTSS base+32(FP), Y2
	VPADDD       Y2, Y10, Y10
	VPSLLD       $3, Y11, Y11

	// A lane of Y13 is negative while it has a number. Y14 is -8.
	MOVQ         n+16(FP), CX
	VMOVD        CX, X2
	VPBROADCASTD X2, Y2
	VPSUBD       Y2, Y1, Y13
	VPSLLD       $3, Y3, Y14
	MOVQ         packed+8(FP), SI
	VPXOR        Y4, Y4, Y4
	VPXOR        Y5, Y5, Y5
	VPXOR        Y6, Y6, Y6
	VPXOR        Y7, Y7, Y7

loop:
	VBROADCASTI128 (SI), Y0
	VPSHUFB        Y8, Y0, Y0
	VPSRLVD        Y9, Y0, Y0
	VPAND          Y12, Y0, Y0
	VPADDD         Y10, Y0, Y0
	VPSRAD         $31, Y13, Y1
	VPAND          Y1, Y0, Y0
	VPADDD         Y0, Y4, Y4
	VPMINSD        Y0, Y6, Y6
	VPMAXSD        Y0, Y7, Y7
	VPSRLQ         $32, Y0, Y1
	VPMULDQ        Y0, Y0, Y0
	VPMULDQ        Y1, Y1, Y1
	VPADDQ         Y1, Y0, Y0
	VPADDQ         Y0, Y5, Y5
	VPADDD         Y11, Y10, Y10
	VPSUBD         Y14, Y13, Y13
	ADDQ           DX, SI
	SUBQ           $8, CX
	JGT            loop
	FOLD_WORDS(VPADDD, X4, Y4)
	FOLD(VPADDQ, X5, Y5)
	FOLD_WORDS(VPMINSD, X6, Y6)
	FOLD_WORDS(VPMAXSD, X7, Y7)
	MOVQ           m+0(FP), DI
	VPMOVSXDQ      X4, X4
	VMOVQ          X4, Moments_Sum(DI)
	VMOVQ          X5, Moments_Squares(DI)
	VMOVD          X6, Moments_Least(DI)
	VMOVD          X7, Moments_Most(DI)
	VZEROUPPER
	RET
