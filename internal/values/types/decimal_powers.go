package types

import (
	"math"
	"math/big"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
)

const (
	// guardDigits are carried beyond a result's scale, so that it rounds correctly.
	guardDigits = 20
	// maxExponent bounds the natural logarithm of a power.
	maxExponent = 6000
)

// SqrtScale returns the scale of SQL's sqrt(d).
func (d Decimal) SqrtScale() int {
	weight, _ := d.leadingGroup()
	return inexactScale(weight*groupDigits/2+1, d, d)
}

// Sqrt returns d's square root, rounded to the given scale.
func (d Decimal) Sqrt(scale int) (Decimal, error) {
	if _, err := Sqrt(float64(d.Sign())); err != nil || !d.IsFinite() {
		return d, err
	}
	working := max(scale+1, d.Scale())
	square := d.coefficientAt(2 * working)
	return newLargeDecimal(square.Sqrt(square), working).Round(scale, HalfAwayFromZero)
}

// Sqrt is SQL's sqrt for floats.
func Sqrt(x float64) (float64, error) {
	if x < 0 {
		return 0, sqlstate.Errorf(pgerrcode.InvalidArgumentForPowerFunction, "cannot take square root of a negative number")
	}
	return math.Sqrt(x), nil
}

// CheckLogarithm returns an error unless x has a logarithm.
func CheckLogarithm(x float64) error {
	switch {
	case x == 0:
		return sqlstate.Errorf(pgerrcode.InvalidArgumentForLogarithm, "cannot take logarithm of zero")
	case x < 0:
		return sqlstate.Errorf(pgerrcode.InvalidArgumentForLogarithm, "cannot take logarithm of a negative number")
	}
	return nil
}

// CheckPower returns an error unless base has a real power of exponent.
func CheckPower(base, exponent float64) error {
	switch {
	case base == 0 && exponent < 0:
		return sqlstate.Errorf(pgerrcode.InvalidArgumentForPowerFunction, "zero raised to a negative power is undefined")
	case base < 0 && math.Floor(exponent) < exponent:
		return sqlstate.Errorf(pgerrcode.InvalidArgumentForPowerFunction, "a negative number raised to a non-integer power yields a complex result")
	}
	return nil
}

// Exp returns e to the power of d.
func (d Decimal) Exp() (Decimal, error) {
	if !d.IsFinite() {
		return DecimalFromFloat(math.Exp(d.Float()), Float8), nil
	}
	return exponential(d.Float(), inexactScale(decimalExponent(d.Float()), d, d), d.bigFloat)
}

// Ln returns d's natural logarithm.
func (d Decimal) Ln() (Decimal, error) {
	if err := CheckLogarithm(float64(d.Sign())); err != nil || !d.IsFinite() {
		return d, err
	}
	scale := inexactScale(d.lnExponent(), d, d)
	return roundBigFloat(d.bigLn(precisionFor(scale)), scale)
}

// Log returns d's logarithm to the given base.
func (d Decimal) Log(base Decimal) (Decimal, error) {
	if err := CheckLogarithm(float64(min(d.Sign(), base.Sign()))); err != nil {
		return Decimal{}, err
	}
	if !d.IsFinite() || !base.IsFinite() {
		return DecimalFromFloat(math.Log(d.Float())/math.Log(base.Float()), Float8), nil
	}
	if base.Compare(NewDecimal(1, 0)) == 0 {
		return Decimal{}, DivisionByZero()
	}
	scale := inexactScale(d.lnExponent()-base.lnExponent(), d, base)
	precision := precisionFor(scale + min(base.Scale(), maxInexactScale))
	logarithm := d.bigLn(precision)
	return roundBigFloat(logarithm.Quo(logarithm, base.bigLn(precision)), scale)
}

// Power returns d to the power of exponent.
func (d Decimal) Power(exponent Decimal) (Decimal, error) {
	power := exponent.Float()
	if err := CheckPower(d.Float(), power); err != nil {
		return Decimal{}, err
	}
	if !d.IsFinite() || !exponent.IsFinite() {
		return DecimalFromFloat(math.Pow(d.Float(), power), Float8), nil
	}
	scale, estimate := inexactScale(0, d, d), 0.0
	if d.Sign() != 0 {
		estimate, _ = d.Abs().bigLn(precisionFor(0)).Float64()
		estimate *= power
	}
	// A small whole power is exact before it is rounded.
	if whole := int(power); float64(whole) == power && 0 <= whole && whole <= maxDecimalScale/max(d.Scale(), 1) && estimate < maxExponent {
		n := d.coefficient()
		return newLargeDecimal(n.Exp(n, big.NewInt(int64(whole)), nil), whole*d.Scale()).Round(scale, HalfAwayFromZero)
	}
	if d.Sign() == 0 {
		return NewDecimal(0, minSignificantDigits), nil
	}
	if power != math.Floor(power) {
		scale = inexactScale(decimalExponent(estimate), d, exponent)
	}
	result, err := exponential(estimate, scale, func(precision uint) *big.Float {
		logarithm := d.Abs().bigLn(precision)
		return logarithm.Mul(logarithm, exponent.bigFloat(precision))
	})
	if d.Sign() < 0 && math.Mod(power, 2) != 0 {
		result = result.Negate()
	}
	return result, err
}

// decimalExponent returns about how many digits e^x has before its point.
func decimalExponent(x float64) int { return int(max(min(x, maxExponent), -maxExponent) / math.Ln10) }

// lnExponent returns about how many digits ln(d) has before its point.
func (d Decimal) lnExponent() int {
	if x := d.Float(); x < 0.9 || x > 1.1 {
		logarithm, _ := d.bigLn(precisionFor(0)).Float64()
		return int(math.Log10(math.Abs(logarithm)))
	}
	excess, _ := d.Subtract(NewDecimal(1, 0))
	if excess.Sign() == 0 {
		return 0
	}
	return len(excess.appendDigits(nil)) - 1 - excess.Scale()
}

// exponential returns e^x. estimate is close to x.
func exponential(estimate float64, scale int, x func(precision uint) *big.Float) (Decimal, error) {
	switch {
	case estimate >= maxExponent:
		return Decimal{}, OutOfRange(Numeric)
	case estimate <= -maxExponent:
		return NewDecimal(0, scale), nil
	}
	return roundBigFloat(bigExp(x(precisionFor(scale+max(decimalExponent(estimate), 0)))), scale)
}

func precisionFor(digits int) uint { return uint(digits+guardDigits) * 4 }

func (d Decimal) bigFloat(precision uint) *big.Float {
	return new(big.Float).SetPrec(precision).SetRat(new(big.Rat).SetFrac(d.coefficient(), largePowerOfTen(d.Scale())))
}

func roundBigFloat(x *big.Float, scale int) (Decimal, error) {
	exact, _ := x.Rat(nil)
	scaled := new(big.Int).Mul(exact.Num(), largePowerOfTen(scale))
	return checkedDecimal(divideLarge(scaled, exact.Denom(), HalfAwayFromZero), scale)
}

// bigExp sums the Taylor series for x / 2^halvings, and squares that back up.
func bigExp(x *big.Float) *big.Float {
	halvings := max(x.MantExp(nil)+8, 0)
	precision := x.Prec() + uint(halvings)
	small := new(big.Float).SetMantExp(x, -halvings)
	sum, term := big.NewFloat(1).SetPrec(precision), big.NewFloat(1).SetPrec(precision)
	for n := 1.0; term.Sign() != 0 && term.MantExp(nil) > -int(precision); n++ {
		sum.Add(sum, term.Quo(term.Mul(term, small), big.NewFloat(n)))
	}
	for range halvings {
		sum.Mul(sum, sum)
	}
	return sum
}

// bigLn refines a float's estimate of a positive d's logarithm by Newton's method,
// which doubles the correct bits with each step.
func (d Decimal) bigLn(precision uint) *big.Float {
	x, mantissa := d.bigFloat(precision), new(big.Float)
	exponent := x.MantExp(mantissa)
	fraction, _ := mantissa.Float64()
	logarithm := big.NewFloat(math.Log(fraction) + float64(exponent)*math.Ln2).SetPrec(precision)
	for correct := uint(30); correct < precision; correct *= 2 {
		step := bigExp(new(big.Float).Neg(logarithm))
		logarithm.Add(logarithm, step.Sub(step.Mul(step, x), big.NewFloat(1)))
	}
	return logarithm
}
