package page

import (
	"fmt"
	"math"
	"strconv"
)

// thousands writes 25000 as 25,000.
func thousands(n uint64) string {
	if n < 1000 {
		return strconv.FormatUint(n, 10)
	}
	return fmt.Sprintf("%s,%03d", thousands(n/1000), n%1000)
}

// figure writes a measurement with about three significant digits, and a whole number as it is.
func figure(v float64) string {
	switch {
	case v < 0:
		return "-" + figure(-v)
	case v >= 100 || v == math.Trunc(v):
		return thousands(uint64(math.Round(v)))
	case v >= 1:
		return strconv.FormatFloat(v, 'f', 1, 64)
	default:
		return strconv.FormatFloat(v, 'f', 3, 64)
	}
}

func mebibytes(bytes uint64) float64 { return float64(bytes) / (1 << 20) }
