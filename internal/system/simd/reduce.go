package simd

// TwoSum returns a + b, and what rounding has taken from that.
func TwoSum(a, b float64) (sum, lost float64) {
	sum = a + b
	added := sum - a
	return sum, (a - (sum - added)) + (b - added)
}

// Sum adds values. The exact total is very nearly sum + lost, if sum is finite.
func Sum(values []float64) (sum, lost float64) {
	// Each lane has a sum of its own, also in plain Go.
	done := len(values) &^ (lanes - 1)
	if done > 0 {
		var sums, losses [lanes]float64
		if wide(done) > 0 {
			sumWide(&values[0], done, &sums, &losses)
		} else {
			for i, value := range values[:done] {
				total, more := TwoSum(sums[i%lanes], value)
				sums[i%lanes], losses[i%lanes] = total, losses[i%lanes]+more
			}
		}
		for lane := range lanes {
			total, more := TwoSum(sum, sums[lane])
			sum, lost = total, lost+more+losses[lane]
		}
	}
	for _, value := range values[done:] {
		total, more := TwoSum(sum, value)
		sum, lost = total, lost+more
	}
	return sum, lost
}

// Extremes returns the least and the greatest of some values, and whether none is NaN. Otherwise they mean nothing.
// A zero may have either sign.
func Extremes(values []float64) (least, most float64, ordinary bool) {
	done := wide(len(values))
	least, most, ordinary = values[0], values[0], true
	if done > 0 {
		least, most, ordinary = extremesWide(&values[0], done)
	}
	for _, value := range values[done:] {
		if value < least {
			least = value
		}
		if value > most {
			most = value
		}
		if value != value {
			ordinary = false
		}
	}
	return least, most, ordinary
}

// Products is the sums of the distances x and y of some pairs from one point, and of their products.
type Products struct{ X, Y, XX, YY, XY float64 }

// SumProducts measures pairs from a point.
func SumProducts(xs, ys []float64, fromX, fromY float64) Products {
	var sums [5][lanes]float64
	done, ys := wide(len(xs)), ys[:len(xs)]
	if done > 0 {
		productsWide(&xs[0], &ys[0], done, fromX, fromY, &sums)
	}
	for i := done; i < len(xs); i++ {
		x, y, lane := xs[i]-fromX, ys[i]-fromY, i%lanes
		// The conversions keep a compiler from fusing a product with its sum.
		sums[0][lane], sums[1][lane] = sums[0][lane]+x, sums[1][lane]+y
		sums[2][lane], sums[3][lane], sums[4][lane] = sums[2][lane]+float64(x*x), sums[3][lane]+float64(y*y), sums[4][lane]+float64(x*y)
	}
	total := func(i int) float64 { return (sums[i][0] + sums[i][1]) + (sums[i][2] + sums[i][3]) }
	return Products{total(0), total(1), total(2), total(3), total(4)}
}
